package node

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestNodeOfAnEarlierReleaseIsAddedOnlyWithoutRoomsOfTheLatestVersion(t *testing.T) {
	for _, roomVersion := range []uint32{event.RoomVersion, event.LatestRoomVersion} {
		t.Run(fmt.Sprint("version ", roomVersion), func(t *testing.T) {
			runWithGroup(t, 3, func(_ *testGroup, leader *machine, _ []*machine) {
				view, n := leader.getLeadership().Store, leader.node
				batch, body := view.NewBatch(), &pb.Event{Content: &pb.Event_Create{Create: &pb.RoomCreate{RoomVersion: roomVersion}}}
				batch.PutEvent(store.RoomHash{}, &event.Event{Body: body, Signed: &pb.SignedEvent{}})
				requireNoError(t, errors.Join(view.Apply(batch), view.Sync()))
				const address = "earlier:1"
				requireNoError(t, n.call(context.Background(), func() error {
					p := n.ensurePeer(address)
					p.report, p.groupID, p.heardAt = &pb.NodeReport{NodeId: 99}, n.log.state.GroupId, n.now
					return nil
				}))
				time.Sleep(time.Second)
				requireNoError(t, n.call(context.Background(), func() error {
					if actual, expected := n.findMember(address) != nil, roomVersion == event.RoomVersion; actual != expected {
						t.Errorf("the node is a member: %t, expected %t", actual, expected)
					}
					return nil
				}))
			})
		})
	}
}
