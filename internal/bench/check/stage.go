package check

import (
	"fmt"
	"slices"
	"sync"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// stageLimit is how long after a loss of the right to send a member may still be decrypted (P9).
const stageLimit = 10 * time.Second

// The rules of a Stage.
const (
	RuleDecryptedWithoutRight Rule = "P9.decrypted_without_right"
	RuleReceiversDisagree     Rule = "P9.receivers_disagree"
	RuleSpeakerRefused        Rule = "P9.speaker_refused"
)

// StageFact is one condition of a user's right to send, or of a guest's right to enter.
type StageFact int

// A user may send if it HasFloor, or if it HasLevel and not IsSilenced. Each fact is false at first.
const (
	HasLevel StageFact = iota
	HasFloor
	IsSilenced
	// AdmitsDirectly is true while the guest_rule is "direct".
	AdmitsDirectly
	// HasAdmission is written only as false, by each request that ends a guest's admission.
	HasAdmission
)

// StageWrite is one effect of a moderator's request.
type StageWrite struct {
	Fact  StageFact
	Value bool
	// UserID is empty for all users but ExceptUserID.
	UserID, ExceptUserID string
}

// StageRequest is a moderator's request that has finished.
type StageRequest struct {
	Server                  int
	RequestedAt, FinishedAt time.Duration
	// Receipt is also that of a restriction that is not saved yet. It is nil after any other error, and the request's writes may then have taken effect.
	Receipt *pb.Receipt
	Writes  []StageWrite
}

// StageFrame is a frame that an attached device has decrypted, or has refused because of its sender's role.
type StageFrame struct {
	SenderUserID, ReceiverUserID string
	ReceiverServer               int
	SentAt, ReceivedAt           time.Duration
	IsDecrypted                  bool
}

// Stage checks P9 in one room with a stage. It judges at Finish, when it has every request. It is safe for concurrent use.
type Stage struct {
	timeline *Timeline
	mutex    sync.Mutex // guards the fields below
	requests []StageRequest
	frames   []StageFrame
}

// NewStage returns the checker of a room whose servers and devices all know, from time 0 on, that nobody may send.
func NewStage(timeline *Timeline) *Stage { return &Stage{timeline: timeline} }

// RecordRequest must be called for every request that can change a fact.
func (s *Stage) RecordRequest(request StageRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requests = append(s.requests, request)
}

// RecordFrame records one result at one receiver.
func (s *Stage) RecordFrame(frame StageFrame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.frames = append(s.frames, frame)
}

// MayAdmitDirectly reports whether server may have had the guest_rule "direct" during a join of guestID, from requestedAt to
// servedAt. Every request that began by servedAt must be recorded.
func (s *Stage) MayAdmitDirectly(guestID string, server int, requestedAt, servedAt time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isCertain(AdmitsDirectly, false, StageFrame{SenderUserID: guestID, ReceiverServer: server, SentAt: requestedAt, ReceivedAt: servedAt})
}

// HasLostAdmission reports whether a request that began after enteredAt has ended the admission of guestID, and server must have had
// that during a join from requestedAt to servedAt.
func (s *Stage) HasLostAdmission(guestID string, server int, enteredAt, requestedAt, servedAt time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.requests, func(request StageRequest) bool {
		return request.RequestedAt > enteredAt && request.hasWrite(HasAdmission, false, guestID) && s.isDurable(&request, servedAt) && s.hasReached(&request, server, requestedAt)
	})
}

// Finish judges the frames. A check is a frame whose sender's right was certain, or on which its receivers must agree.
func (s *Stage) Finish() *Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := &Report{Violations: map[Promise]int64{}, ViolationsByRule: map[Rule]int64{}, Checks: map[Promise]int64{}}
	type sentFrame struct {
		senderUserID string
		sentAt       time.Duration
	}
	firstResults := map[sentFrame]StageFrame{}
	for _, frame := range s.frames {
		isCertain := func(fact StageFact, value bool) bool { return s.isCertain(fact, value, frame) }
		var rule Rule
		switch {
		case isCertain(HasFloor, false) && (isCertain(HasLevel, false) || isCertain(IsSilenced, true)):
			if frame.IsDecrypted {
				rule = RuleDecryptedWithoutRight
			}
		case isCertain(HasFloor, true) || isCertain(HasLevel, true) && isCertain(IsSilenced, false):
			if !frame.IsDecrypted {
				rule = RuleSpeakerRefused
			}
		case !s.isQuiet(frame):
			continue
		default:
			// Concurrent or unanswered requests may have either result, but all servers must have the same (P3).
			key := sentFrame{frame.SenderUserID, frame.SentAt}
			if first, isFound := firstResults[key]; !isFound {
				firstResults[key] = frame
				continue
			} else if first.IsDecrypted != frame.IsDecrypted && s.timeline.getPath(first.ReceiverServer, frame.ReceiverServer).settled.contains(frame.SentAt) {
				rule = RuleReceiversDisagree
			}
		}
		if report.Checks[P9]++; rule == "" {
			continue
		}
		report.Violations[P9]++
		if report.ViolationsByRule[rule]++; report.ViolationsByRule[rule] <= maxExamplesPerRule {
			report.Examples = append(report.Examples, s.describeViolation(rule, frame))
		}
	}
	return report
}

// isQuiet reports whether the receiver's server must have every request that concerns the sender of frame.
func (s *Stage) isQuiet(frame StageFrame) bool {
	return !slices.ContainsFunc(s.requests, func(request StageRequest) bool {
		isRelevant := slices.ContainsFunc(request.Writes, func(write StageWrite) bool { return write.appliesTo(frame.SenderUserID) })
		return isRelevant && request.RequestedAt <= frame.ReceivedAt && !s.hasReached(&request, frame.ReceiverServer, frame.SentAt)
	})
}

func (w StageWrite) appliesTo(userID string) bool {
	return w.UserID == userID || w.UserID == "" && w.ExceptUserID != userID
}

// hasWrite reports whether the request sets fact to value for userID.
func (r *StageRequest) hasWrite(fact StageFact, value bool, userID string) bool {
	return slices.ContainsFunc(r.Writes, func(write StageWrite) bool {
		return write.Fact == fact && write.Value == value && write.appliesTo(userID)
	})
}

// isCertain reports whether the receiver of frame must have value for its sender's fact. Each write of the other value, the initial
// one included, must have been replaced by a request that the receiver's server has heard.
func (s *Stage) isCertain(fact StageFact, value bool, frame StageFrame) bool {
	var heard []*StageRequest
	for index := range s.requests {
		request := &s.requests[index]
		if request.hasWrite(fact, value, frame.SenderUserID) && s.isDurable(request, frame.ReceivedAt) && s.hasReached(request, frame.ReceiverServer, frame.SentAt) {
			heard = append(heard, request)
		}
	}
	for index := range s.requests {
		opposite := &s.requests[index]
		if opposite.RequestedAt <= frame.ReceivedAt && opposite.hasWrite(fact, !value, frame.SenderUserID) &&
			!slices.ContainsFunc(heard, func(later *StageRequest) bool { return s.isReplaced(opposite, later) }) {
			return false
		}
	}
	return len(heard) > 0 || !value
}

// isDurable reports whether request is acknowledged, and no disk loss by now may have destroyed its every copy.
func (s *Stage) isDurable(request *StageRequest, now time.Duration) bool {
	return request.Receipt != nil &&
		!s.timeline.mayHaveLostEvent(request.Server, request.FinishedAt, countStatedCopies(request.Receipt, s.timeline.servers[request.Server].writeQuorum), now)
}

// hasReached reports whether server must have the effects of request, if it had any.
func (s *Stage) hasReached(request *StageRequest, server int, at time.Duration) bool {
	return request.FinishedAt+stageLimit <= at && s.timeline.getPath(request.Server, server).settled.contains(at)
}

// isReplaced reports whether the server of later knew earlier, so that the two are not concurrent.
func (s *Stage) isReplaced(earlier, later *StageRequest) bool {
	isSameDisk := earlier.Server == later.Server && len(s.timeline.listDiskLosses(earlier.Server, earlier.RequestedAt, later.FinishedAt)) == 0
	// A write reaches a connected server within their round trip.
	isDelivered := earlier.FinishedAt+connectedRoundTripMax <= later.RequestedAt && s.timeline.getPath(earlier.Server, later.Server).settled.covers(earlier.RequestedAt, later.RequestedAt)
	return earlier.Receipt != nil && (isSameDisk && earlier.FinishedAt < later.RequestedAt || isDelivered) || s.hasReached(earlier, later.Server, later.RequestedAt)
}

func (s *Stage) describeViolation(rule Rule, frame StageFrame) Example {
	example := Example{Promise: P9, Rule: rule, AtS: frame.SentAt.Seconds(), Message: fmt.Sprintf("%s on server %d got the result is_decrypted=%t for the frame that %s sent at %v",
		frame.ReceiverUserID, frame.ReceiverServer, frame.IsDecrypted, frame.SenderUserID, seconds(frame.SentAt))}
	for _, request := range s.requests {
		if request.RequestedAt <= frame.ReceivedAt {
			example.Timeline = append(example.Timeline, fmt.Sprintf("%v to %v: server %d, is_acknowledged=%t: %+v", seconds(request.RequestedAt), seconds(request.FinishedAt), request.Server, request.Receipt != nil, request.Writes))
		}
	}
	return example
}
