package replication

import (
	"encoding/binary"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxCallPositionCount keeps CallPositions within about 5 KiB.
const maxCallPositionCount = 512

// EncodeCallPositions returns CallRemoval.call_positions, which is nil for more than maxCallPositionCount streams.
func (r *Room) EncodeCallPositions() *pb.CallPositions {
	positions := &pb.CallPositions{}
	for _, writer := range r.Origins {
		for _, position := range writer.Streams {
			if position.Stream.Class != event.ClassCall {
				continue
			}
			if len(positions.Streams) == maxCallPositionCount {
				return nil
			}
			positions.Streams = append(positions.Streams, &pb.CallPosition{
				IncarnationPrefix: binary.BigEndian.Uint32(position.Stream.Incarnation[:]), Sequence: max(position.Applied, position.Highest),
			})
		}
	}
	return positions
}

// PrecedesJoin reports whether the CallRemoval in removal was decided before join. Either may be nil. The positions prove, whatever
// the clocks say, that the removal could not have ended that membership. The dates only exclude further, concurrent removals.
func PrecedesJoin(removal *pb.Event, join *pb.FirstJoin) bool {
	positions := removal.GetCallRemoval().GetCallPositions()
	if positions == nil || len(join.GetIncarnation()) != len(event.Incarnation{}) || removal.CreatedAtMs >= join.DecidedAtMs {
		return false
	}
	return !slices.ContainsFunc(positions.Streams, func(known *pb.CallPosition) bool {
		return known.IncarnationPrefix == binary.BigEndian.Uint32(join.Incarnation) && known.Sequence >= join.Sequence
	})
}
