package core

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestDroppedJoinEndsAMembershipOnlyAfterTheWholeBacklog(t *testing.T) {
	for name, finalRule := range map[string]pb.JoinRule{"reversed lock": pb.JoinRule_JOIN_RULE_PUBLIC, "lasting lock": pb.JoinRule_JOIN_RULE_INVITE} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
				roomID := f.shareRoom("a", "b")
				f.cut("a", "b")
				must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
				for range 2 * replication.MaxAnswerSize / largeRemovalSize { // The events arrive in several pages.
					must(0, a.engine.update(func() error {
						removal := &pb.CallRemoval{MembershipPrefixes: make([]uint64, limits.MaxCallSize)}
						_, err := a.engine.rooms.Loaded[roomID].CommitEvent(&pb.Event{Sender: "@owner:a", Content: &pb.Event_CallRemoval{CallRemoval: removal}})
						return err
					}))
				}
				must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", finalRule))
				time.Sleep(2 * limits.MaxDatingError) // The join follows the receipts of those removals.
				b.join("invitee", roomID)
				time.Sleep(time.Second)
				f.connect("a", "b")
				time.Sleep(5 * time.Second)
				var expected []string
				if finalRule == pb.JoinRule_JOIN_RULE_PUBLIC {
					expected = []string{"@invitee:b"}
				}
				f.expectRoster(roomID, abc[:2], expected...)
				if actual := inspectRoom(b, roomID, func(r *rooms.Room) int { return r.Own.Entries.CountEntries() }); actual != len(expected) {
					t.Errorf("server b has %d live memberships, expected %d", actual, len(expected))
				}
			})
		})
	}
}
