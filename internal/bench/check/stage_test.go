package check

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestStageRules(t *testing.T) {
	const speaker = "@speaker:b"
	request := func(server, second int, writes ...StageWrite) StageRequest {
		at := time.Duration(second) * time.Second
		return StageRequest{Server: server, RequestedAt: at - time.Millisecond, FinishedAt: at, Receipt: &pb.Receipt{IsMirrored: true}, Writes: writes}
	}
	give, take := request(0, 20, StageWrite{Fact: HasFloor, Value: true, UserID: speaker}), request(0, 40, StageWrite{Fact: HasFloor})
	open, silence := request(0, 20, StageWrite{Fact: HasLevel, Value: true}), request(0, 40, StageWrite{Fact: IsSilenced, Value: true, UserID: speaker})
	failedTake := take
	failedTake.Receipt = nil
	fault := func(kind FaultKind, server int) []Fault {
		return []Fault{{Kind: kind, Servers: []int{server}, Start: 35 * time.Second, End: 100 * time.Second}}
	}
	for name, test := range map[string]struct {
		requests  []StageRequest
		faults    []Fault
		sentAtS   float64
		isRefused bool
		expected  Rule
	}{
		"never had the floor":              {sentAtS: 1, expected: RuleDecryptedWithoutRight},
		"before the floor":                 {requests: []StageRequest{give}, sentAtS: 19, expected: RuleDecryptedWithoutRight},
		"with the floor":                   {requests: []StageRequest{give}, sentAtS: 60},
		"refused with the floor":           {requests: []StageRequest{give}, sentAtS: 60, isRefused: true, expected: RuleSpeakerRefused},
		"within the limit":                 {requests: []StageRequest{give, take}, sentAtS: 49.9},
		"after the limit":                  {requests: []StageRequest{give, take}, sentAtS: 50, expected: RuleDecryptedWithoutRight},
		"the speaker's server is paused":   {requests: []StageRequest{give, take}, faults: fault(Pause, 1), sentAtS: 50, expected: RuleDecryptedWithoutRight},
		"the receiver's server is cut off": {requests: []StageRequest{give, take}, faults: fault(Partition, 2), sentAtS: 60},
		"the revocation failed":            {requests: []StageRequest{give, failedTake}, sentAtS: 60},
		"a concurrent floor":               {requests: []StageRequest{request(1, 39, give.Writes...), take}, sentAtS: 60},
		"a peer's floor of 2 s before":     {requests: []StageRequest{request(1, 38, give.Writes...), take}, sentAtS: 60, expected: RuleDecryptedWithoutRight},
		"an earlier floor of a peer":       {requests: []StageRequest{request(1, 20, give.Writes...), take}, sentAtS: 60, expected: RuleDecryptedWithoutRight},
		"another user got the floor":       {requests: []StageRequest{give, request(0, 40, StageWrite{Fact: HasFloor, ExceptUserID: "@other:a"})}, sentAtS: 60, expected: RuleDecryptedWithoutRight},
		"silenced":                         {requests: []StageRequest{open, silence}, sentAtS: 60, expected: RuleDecryptedWithoutRight},
		"refused with the level":           {requests: []StageRequest{open}, sentAtS: 60, isRefused: true, expected: RuleSpeakerRefused},
	} {
		t.Run(name, func(t *testing.T) {
			timeline, err := NewTimeline(TimelineOptions{ServerCount: 3, Faults: test.faults})
			if err != nil {
				t.Fatal(err)
			}
			stage, sentAt := NewStage(timeline), time.Duration(test.sentAtS*float64(time.Second))
			for _, recorded := range test.requests {
				stage.RecordRequest(recorded)
			}
			stage.RecordFrame(StageFrame{SenderUserID: speaker, ReceiverServer: 2, SentAt: sentAt, ReceivedAt: sentAt, IsDecrypted: !test.isRefused})
			var actual Rule
			for rule := range stage.Finish().ViolationsByRule {
				actual = rule
			}
			if actual != test.expected {
				t.Errorf("the violated rule is %q, expected %q", actual, test.expected)
			}
		})
	}
}

func TestDirectAdmissionEndsTenSecondsAfterTheRuleDoes(t *testing.T) {
	setRule := func(server int, at time.Duration, isDirect bool) StageRequest {
		return StageRequest{Server: server, RequestedAt: at - time.Millisecond, FinishedAt: at, Receipt: &pb.Receipt{IsMirrored: true}, Writes: []StageWrite{{Fact: AdmitsDirectly, Value: isDirect}}}
	}
	direct, knock := setRule(0, 20*time.Second, true), setRule(0, 40*time.Second, false)
	failedKnock := knock
	failedKnock.Receipt = nil
	for name, test := range map[string]struct {
		requests    []StageRequest
		faults      []Fault
		requestedAt time.Duration
		expected    bool
	}{
		"before the rule":       {requests: []StageRequest{direct, knock}, requestedAt: 18 * time.Second},
		"within the limit":      {requests: []StageRequest{direct, knock}, requestedAt: 49 * time.Second, expected: true},
		"after the limit":       {requests: []StageRequest{direct, knock}, requestedAt: 50 * time.Second},
		"the return failed":     {requests: []StageRequest{direct, failedKnock}, requestedAt: time.Minute, expected: true},
		"a concurrent rule":     {requests: []StageRequest{setRule(1, 39*time.Second, true), knock}, requestedAt: time.Minute, expected: true},
		"the server is cut off": {requests: []StageRequest{direct, knock}, faults: []Fault{{Kind: Partition, Servers: []int{1}, Start: 35 * time.Second, End: 100 * time.Second}}, requestedAt: time.Minute, expected: true},
	} {
		timeline, err := NewTimeline(TimelineOptions{ServerCount: 3, Faults: test.faults})
		if err != nil {
			t.Fatal(err)
		}
		stage := NewStage(timeline)
		for _, recorded := range test.requests {
			stage.RecordRequest(recorded)
		}
		if actual := stage.MayAdmitDirectly("@=guest-1:b", 1, test.requestedAt, test.requestedAt+time.Second); actual != test.expected {
			t.Errorf("%s: MayAdmitDirectly returned %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestAdmissionIsLostTenSecondsAfterALaterEnding(t *testing.T) {
	const guestID, enteredAt = "@=guest-1:b", 20 * time.Second
	receipt := &pb.Receipt{IsMirrored: true}
	for name, test := range map[string]struct {
		targetID            string
		receipt             *pb.Receipt
		endedAt, rejoinedAt time.Duration
		expected            bool
	}{
		"its removal":             {guestID, receipt, 21 * time.Second, 31 * time.Second, true},
		"an ending for all":       {"", receipt, 21 * time.Second, 31 * time.Second, true},
		"within the limit":        {guestID, receipt, 21 * time.Second, 30 * time.Second, false},
		"before the entry":        {guestID, receipt, 19 * time.Second, time.Minute, false},
		"another guest's removal": {"@=guest-2:b", receipt, 21 * time.Second, time.Minute, false},
		"the request failed":      {guestID, nil, 21 * time.Second, time.Minute, false},
	} {
		timeline, err := NewTimeline(TimelineOptions{ServerCount: 3})
		if err != nil {
			t.Fatal(err)
		}
		stage := NewStage(timeline)
		stage.RecordRequest(StageRequest{RequestedAt: test.endedAt - time.Millisecond, FinishedAt: test.endedAt, Receipt: test.receipt, Writes: []StageWrite{{Fact: HasAdmission, UserID: test.targetID}}})
		if actual := stage.HasLostAdmission(guestID, 1, enteredAt, test.rejoinedAt, test.rejoinedAt+time.Second); actual != test.expected {
			t.Errorf("%s: HasLostAdmission returned %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestReceiversMustAgreeOnTheResultOfConcurrentRequests(t *testing.T) {
	for sentAt, expected := range map[time.Duration][]Rule{49 * time.Second: nil, 50 * time.Second: {RuleReceiversDisagree}} {
		timeline, err := NewTimeline(TimelineOptions{ServerCount: 3})
		if err != nil {
			t.Fatal(err)
		}
		stage := NewStage(timeline)
		for server, hasFloor := range []bool{true, false} {
			writes := []StageWrite{{Fact: HasFloor, Value: hasFloor, UserID: "speaker"}}
			stage.RecordRequest(StageRequest{Server: server, RequestedAt: 39 * time.Second, FinishedAt: 40 * time.Second, Receipt: &pb.Receipt{}, Writes: writes})
			stage.RecordFrame(StageFrame{SenderUserID: "speaker", ReceiverServer: server, SentAt: sentAt, ReceivedAt: sentAt, IsDecrypted: hasFloor})
		}
		expectRules(t, stage.Finish(), expected...)
	}
}
