package engine

import (
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// refreshEntries commits a signed event for every local entry once per lease delay, as sticky events
// would need. Each entry has its own tick of the period.
func (e *Engine) refreshEntries() {
	const tickCount = uint64(limits.LeaseDelay / tickInterval)
	if !e.readiness.isReady {
		return
	}
	tick := uint64(e.now.Sub(0)/tickInterval) % tickCount
	for id, m := range e.memberships {
		if id.GetPrefix()%tickCount == tick {
			content := proto.CloneOf(m.entry.Content)
			content.Revision++
			_, _ = e.commitEvent(m.room, &pb.Event{Sender: m.entry.UserID, Content: &pb.Event_CallEntry{CallEntry: content}})
		}
	}
}
