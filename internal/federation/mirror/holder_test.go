package mirror

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestDeletionOfASegmentDuringTheSyncOfAnInventoryKeepsTheLink(t *testing.T) {
	runFederation(t, 2, func(f *testFederation) {
		f.commitMirrored("a", "first run")
		superseded := f.servers["a"].options.Incarnation
		f.crash("a")
		f.start("a")
		f.waitRecovered("a")
		f.commitMirrored("a", "second run")
		time.Sleep(time.Second)
		var inventory atomic.Pointer[pb.MirrorInventory]
		f.interceptMessages(func(from, _ string, _ federation.Lane, message *pb.MirrorMessage) bool {
			if from == "b" && message.GetInventory() != nil {
				inventory.Store(message.GetInventory())
			}
			return message.GetAcknowledgement() == nil // Server a has not sent the push below.
		})
		b := f.servers["b"]
		b.isSyncSlow.Store(true)
		b.Mirror.mutex.Lock()
		owner := b.sessions["a"]
		owner.holder.wasComplete, owner.holder.wasConfirmed = false, false // A change of is_complete causes an inventory.
		b.Mirror.mutex.Unlock()
		b.syncSignal.raise()
		time.Sleep(100 * time.Millisecond)
		requireNoError(f.t, b.handlePush(owner, &pb.MirrorPush{SupersededIncarnations: [][]byte{superseded[:]}}))
		time.Sleep(5 * time.Second)
		b.isSyncSlow.Store(false)
		f.disconnect("a", "b")
		if sent := inventory.Load(); len(sent.GetSegments()) != 1 || sent.GetIsComplete() {
			f.t.Errorf("the last inventory is %v, expected an incomplete one with 1 segment", sent)
		}
	})
}
