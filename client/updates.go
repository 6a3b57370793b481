package client

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// updateQueue is the part of a Call that orders its Updates as the application has asked for them. The call's mutex guards it.
type updateQueue struct {
	// updates are unfinished, oldest first. Only the first is in flight.
	updates []*operation
	// updateRefusal is set if the server has refused an Update since the last one was queued.
	updateRefusal error
	// awaitsListenerEntry is set while the own roster entry is a sender from before an acknowledged Update to a listener.
	awaitsListenerEntry bool
}

// queueUpdate must be followed by advance.
func (c *Call) queueUpdate(update *operation) error {
	if c.endErr != nil || c.leave != nil {
		return cmp.Or(c.endErr, ErrLeft)
	}
	c.updates, c.updateRefusal = append(c.updates, update), nil
	c.notifyWaiters()
	return nil
}

// willBeSender reports what the entry will state once the queued Updates are acknowledged.
func (c *Call) willBeSender() bool {
	for _, update := range slices.Backward(c.updates) {
		if update.entry != nil {
			return update.entry.IsSender
		}
	}
	return c.entry.IsSender
}

// hasPendingListenerUpdate reports whether the own roster entry is about to become a listener, if only briefly.
func (c *Call) hasPendingListenerUpdate() bool {
	return c.awaitsListenerEntry || slices.ContainsFunc(c.updates, func(update *operation) bool { return update.entry != nil && !update.entry.IsSender })
}

// resolveEntry returns the entry that the first Update states.
func (c *Call) resolveEntry() *pb.Update {
	update := c.updates[0]
	if update.keepsData {
		update.entry.ApplicationData = c.entry.ApplicationData
	}
	return cmp.Or(update.entry, c.entry)
}

func (c *Call) buildUpdate() *pb.Update {
	update, entry := c.updates[0], c.resolveEntry()
	message := &pb.Update{IsSender: entry.IsSender, ApplicationData: entry.ApplicationData, Hand: update.hand}
	if update.isSent && update.hand == pb.HandChange_HAND_CHANGE_RAISE {
		message.IsRepetition, message.PreviousEventId = true, c.updateEventID
	}
	update.isSent = true
	return message
}

func (c *Call) finishUpdate(receipt Receipt, err error) {
	update := c.updates[0]
	update.isDone, update.receipt, update.err = true, receipt, err
	if err == nil {
		c.entry, c.updateEventID = c.resolveEntry(), bytes.Clone(receipt.EventID)
		c.awaitsListenerEntry = !c.entry.IsSender && c.membership.ring.IsSender()
	}
	c.updates, c.updateRefusal = slices.Delete(c.updates, 0, 1), cmp.Or(err, c.updateRefusal)
}
