package inbound

import (
	"slices"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// dropSuperseded removes each late renewal and periodic summary that a later one replaces, so that they do not add up in a backlog.
// Any other input ends a series, since a renewal dates the leave that follows it, and admits the join that precedes it.
func dropSuperseded(inputs []Input, now clock.Time) []Input {
	if len(inputs) < 2 || !inputs[0].isLate(now) {
		return inputs
	}
	var later laterInputs
	for index := len(inputs) - 1; index >= 0; index-- {
		if later.recordInput(inputs[index]) {
			inputs[index].Body = nil
		}
	}
	return slices.DeleteFunc(inputs, func(input Input) bool { return input.Body == nil })
}

func (input Input) isLate(now clock.Time) bool {
	return input.ArrivedAt != 0 && now.Sub(input.ArrivedAt) >= replication.LateWait
}

// laterInputs describes the inputs that remain of a series, from its end backwards.
type laterInputs struct {
	// full and partial are the earliest remaining renewals, or nil.
	full, partial *pb.Renewal
	// summarizedRoomIDs has the summaries that precede the next renewal. A renewal applies to the state of the last summary, so that one must stay.
	summarizedRoomIDs []string
}

// recordInput takes the input before the recorded ones, and reports whether they supersede it.
func (l *laterInputs) recordInput(input Input) (isSuperseded bool) {
	switch body := input.Body.(type) {
	case *pb.ReplicationMessage_Renewal:
		return l.recordRenewal(&l.full, body.Renewal)
	case *pb.ReplicationMessage_PartialRenewal:
		return l.recordRenewal(&l.partial, body.PartialRenewal)
	case Summary:
		if body.NeedsAnswer || body.IsAnswer || len(body.RefusedOrigins)+len(body.ForwardedRenewals) > 0 {
			break
		}
		if slices.Contains(l.summarizedRoomIDs, input.Message.RoomId) {
			return true
		}
		l.summarizedRoomIDs = append(l.summarizedRoomIDs, input.Message.RoomId)
		return false
	}
	*l = laterInputs{}
	return false
}

func (l *laterInputs) recordRenewal(next **pb.Renewal, renewal *pb.Renewal) (isSuperseded bool) {
	if *next != nil && (renewal.SignedRenewal == nil || (*next).SignedRenewal != nil) {
		return true
	}
	*next, l.summarizedRoomIDs = renewal, nil
	return false
}
