package inbound

import (
	"fmt"

	"github.com/rollcall/rollcall/internal/core/replication"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// GrantMessage follows the Events of a pb.GrantMessage. ReceivedPrefixes has their ID prefixes.
type GrantMessage struct {
	*pb.GrantMessage
	ReceivedPrefixes map[uint64]bool
}

func (r *receiver) handleGrants(message *pb.GrantMessage) error {
	offeredCount, requestedCount, eventCount := len(message.OfferedPrefixes), len(message.RequestedPrefixes), len(message.Events)
	if offeredCount > replication.MaxOfferedGrantCount || max(requestedCount, eventCount) > replication.MaxRequestedGrantCount {
		return fmt.Errorf("a grant message has %d offered_prefixes, %d requested_prefixes and %d events, expected at most %d of the first and %d of each other",
			offeredCount, requestedCount, eventCount, replication.MaxOfferedGrantCount, replication.MaxRequestedGrantCount)
	}
	r.Quota.ChargeWork((offeredCount + requestedCount) / watermarksPerWorkUnit)
	events, err := r.verifyEvents(message.Events)
	if err != nil {
		return err
	}
	input := GrantMessage{message, make(map[uint64]bool, len(events))}
	for _, received := range events {
		if received.Body.GetCallGrant() == nil {
			return fmt.Errorf("event %s of a grant message is not a grant", received.ID)
		}
		input.ReceivedPrefixes[received.ID.GetPrefix()] = true
	}
	if err := r.addEvents(events, false); err != nil {
		return err
	}
	if requestedCount > 0 {
		return r.addRequest(input)
	}
	return r.addInput(input)
}
