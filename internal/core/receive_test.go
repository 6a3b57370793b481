package core

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type closedLink struct{ federation.Link }

func (closedLink) GetPeerName() string { return "b" }
func (closedLink) IsClosed() bool      { return true }

// P3: the next link is silent until HandleMessages returns, and its peer adds the members of a silent server without evidence.
func TestBacklogOfAClosedLinkDoesNotDelayItsSuccessor(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		e := f.servers["a"].engine
		must(0, e.update(func() error { e.options.BeforeIteration = func() { time.Sleep(10 * time.Millisecond) }; return nil }))
		frame := replication.EncodeFrame(&pb.ReplicationMessage{Body: &pb.ReplicationMessage_RosterReport{RosterReport: &pb.RosterReport{}}})
		if err := e.HandleMessages(closedLink{}, federation.LaneEvents, slices.Repeat([]federation.Message{{Payload: frame}}, 100)); !errors.Is(err, errLinkClosed) {
			t.Errorf("HandleMessages returned %v, expected errLinkClosed", err)
		}
	})
}
