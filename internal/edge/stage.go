package edge

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Rosters omit hands, so a raised hand causes a write to its owner and to the moderators, and no other in a large call. Each device
// gets a pb.StageState with its next write.

// handQueue is a room's raised hands. The room's mutex guards it.
type handQueue struct {
	// hands is sorted like roster.CompareHands.
	hands []hand
	// version is StageState.queue_version.
	version uint32
	// moderators caches their outboxes, if hasModerators is set.
	moderators    []*outbox
	hasModerators bool
}

type hand struct {
	raisedAtUs int64
	prefix     uint64
}

// stageState is a pb.StageState.
type stageState struct{ handCount, handPosition, queueVersion uint32 }

// unknownStageState differs from the state of every queue.
var unknownStageState = stageState{handPosition: 1}

func (q *handQueue) findIndex(sought hand) int {
	index, _ := slices.BinarySearchFunc(q.hands, sought, func(a, b hand) int {
		return cmp.Or(cmp.Compare(a.raisedAtUs, b.raisedAtUs), cmp.Compare(a.prefix, b.prefix))
	})
	return index
}

// moveHand precedes the change of a member's hand_raised_at_us to raisedAtUs.
func (q *handQueue) moveHand(owner *member, raisedAtUs int64, news *changeSummary) {
	if owner.handRaisedAtUs == raisedAtUs {
		return
	}
	if previous := (hand{owner.handRaisedAtUs, owner.prefix}); previous.raisedAtUs != 0 {
		index := q.findIndex(previous)
		q.hands, q.version = slices.Delete(q.hands, index, index+1), q.version^uint32(previous.prefix+uint64(previous.raisedAtUs))
	}
	if next := (hand{raisedAtUs, owner.prefix}); raisedAtUs != 0 {
		q.hands, q.version = slices.Insert(q.hands, q.findIndex(next), next), q.version^uint32(next.prefix+uint64(raisedAtUs))
	}
	owner.handRaisedAtUs, news.hasHandChange = raisedAtUs, true
}

// applyStage takes the role and the hand of entry.
func (m *member) applyStage(r *room, entry *pb.RoomEntry, now clock.Time, news *changeSummary) {
	if own := r.outboxesByPrefix[m.prefix]; own != nil && (m.stageRole != entry.StageRole || m.handRaisedAtUs != entry.Content.HandRaisedAtUs) {
		own.writeBy(r.reserveUrgentTime(now), budget.Update, now)
	}
	// Receivers refuse a former speaker (P9), and would drop the first frames of a new one.
	if m.encoded != nil && event.MaySend(m.stageRole) != event.MaySend(entry.StageRole) {
		news.isCritical, news.isSummaryCritical = true, true
	}
	r.hands.moveHand(m, entry.Content.HandRaisedAtUs, news)
	m.stageRole = entry.StageRole
}

// scheduleWrites follows a change of the queue.
func (q *handQueue) scheduleWrites(r *room, now clock.Time) {
	recipients := r.outboxes
	if len(r.byHandle) > maxSmallCallSize {
		if !q.hasModerators {
			q.hasModerators, q.moderators = true, nil
			for _, own := range r.outboxes {
				if listed := own.findMember(); listed != nil && r.isModerator(listed.userID) {
					q.moderators = append(q.moderators, own)
				}
			}
		}
		recipients = q.moderators
	}
	for _, own := range recipients {
		own.writeBy(r.reserveUrgentTime(now), budget.Update, now)
	}
}

func (r *room) isModerator(userID string) bool {
	_, isListed := slices.BinarySearch(r.moderators.GetUserIds(), userID)
	return isListed
}

// appendStageState appends the state of the queue, unless the device has it.
func (o *outbox) appendStageState(frame *frameBuffer) {
	q := &o.room.hands
	state := stageState{handCount: uint32(len(q.hands)), queueVersion: q.version}
	if owner := o.member; owner.handRaisedAtUs != 0 {
		state.handPosition = uint32(q.findIndex(hand{owner.handRaisedAtUs, owner.prefix}) + 1)
	}
	if state != o.writtenStage && o.session.device.EnforcesStage {
		o.writtenStage = state
		body := &pb.StageState{HandCount: state.handCount, HandPosition: state.handPosition, QueueVersion: state.queueVersion}
		frame.Messages = appendMessage(frame.Messages, &pb.ServerMessage{Body: &pb.ServerMessage_StageState{StageState: body}})
	}
}
