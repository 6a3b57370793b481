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
		"a concurrent floor":               {requests: []StageRequest{request(1, 38, give.Writes...), take}, sentAtS: 60},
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
