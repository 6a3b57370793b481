package client

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// updateQueue is the part of a Call that orders its Updates as the application has asked for them. The call's mutex guards it.
type updateQueue struct {
	queueOwner *Call
	// updates are unfinished, oldest first. Only the first is in flight.
	updates []*operation
	// updateRefusal is set if the server has refused an Update since the last one was queued.
	updateRefusal error
	// awaitsListenerEntry is set while the own roster entry is a sender from before an acknowledged Update to a listener.
	awaitsListenerEntry bool
}

// queueUpdate must be followed by advance.
func (q *updateQueue) queueUpdate(update *operation) error {
	if c := q.queueOwner; c.endErr != nil || c.leave != nil {
		return cmp.Or(c.endErr, ErrLeft)
	}
	// Otherwise an application that retries during an outage would delay its next Update by a round trip for each attempt.
	if len(q.updates) > 1 {
		q.updates = append(q.updates[:1], slices.DeleteFunc(q.updates[1:], update.supersedes)...)
	}
	q.updates, q.updateRefusal = append(q.updates, update), nil
	q.queueOwner.notifyWaiters()
	return nil
}

// supersedes reports whether the caller of earlier has stopped waiting, and o overwrites all that it changes.
func (o *operation) supersedes(earlier *operation) bool {
	select {
	case <-earlier.cancellation:
		return o.hand == earlier.hand && !o.keepsData
	default:
		return false
	}
}

// willBeSender reports what the entry will state once the queued Updates are acknowledged.
func (q *updateQueue) willBeSender() bool {
	for _, update := range slices.Backward(q.updates) {
		if update.entry != nil {
			return update.entry.IsSender
		}
	}
	return q.queueOwner.entry.IsSender
}

// hasPendingListenerUpdate reports whether the own roster entry is about to become a listener, if only briefly.
func (q *updateQueue) hasPendingListenerUpdate() bool {
	return q.awaitsListenerEntry || slices.ContainsFunc(q.updates, func(update *operation) bool { return update.entry != nil && !update.entry.IsSender })
}

// resolveEntry returns the entry that the first Update states.
func (q *updateQueue) resolveEntry() *pb.Update {
	update := q.updates[0]
	if update.keepsData {
		update.entry.ApplicationData = q.queueOwner.entry.ApplicationData
	}
	return cmp.Or(update.entry, q.queueOwner.entry)
}

func (q *updateQueue) buildUpdate() *pb.Update {
	update, entry := q.updates[0], q.resolveEntry()
	message := &pb.Update{IsSender: entry.IsSender, ApplicationData: entry.ApplicationData, Hand: update.hand}
	if update.isSent && update.hand == pb.HandChange_HAND_CHANGE_RAISE {
		message.IsRepetition, message.PreviousEventId = true, q.queueOwner.updateEventID
	}
	update.isSent = true
	return message
}

func (q *updateQueue) finishUpdate(receipt Receipt, err error) {
	update := q.updates[0]
	update.isDone, update.receipt, update.err = true, receipt, err
	if c := q.queueOwner; err == nil {
		c.entry, c.updateEventID = q.resolveEntry(), bytes.Clone(receipt.EventID)
		q.awaitsListenerEntry = !c.entry.IsSender && c.membership.ring.IsSender()
	}
	q.updates, q.updateRefusal = slices.Delete(q.updates, 0, 1), cmp.Or(err, q.updateRefusal)
}
