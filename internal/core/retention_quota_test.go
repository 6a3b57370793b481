package core

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/account"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestErasuresOfOnePeerAreBoundedAcrossARestart(t *testing.T) {
	if testing.Short() {
		t.Skip("it stores 100,000 erasures")
	}
	runFederation(t, []string{"a", "b", "c"}, func(f *testFederation) {
		a := f.servers["a"]
		requestErasures := func(origin string, firstIndex, count int, beforeMs int64) {
			must(0, a.engine.update(func() error {
				for index := range count {
					userHash := binary.BigEndian.AppendUint64(make([]byte, 24), uint64(firstIndex+index))
					a.engine.erasures.HandleRequest(a.engine.ensurePeer(origin).Peer, &pb.Erasure{UserHash: userHash, BeforeMs: beforeMs})
				}
				return nil
			}))
		}
		const quota = account.MaxErasureCountPerOrigin
		requestErasures("b", 0, quota-10, 1)
		time.Sleep(time.Second)
		a.crash()
		a.start()
		requestErasures("b", quota, 100, 1) // These precede the end of the replay.
		time.Sleep(time.Second)
		requestErasures("b", 2*quota, 100, 1)
		requestErasures("b", 0, 1, 2)
		requestErasures("c", 0, 1, 1)
		time.Sleep(time.Second)
		counts, sums := map[string]int{}, map[string]int64{}
		for _, erasure := range must(a.engine.options.Store.ListErasures()) {
			counts[erasure.Origin]++
			sums[erasure.Origin] += erasure.BeforeMs
		}
		if counts["b"] != quota || sums["b"] != quota+1 || counts["c"] != 1 {
			t.Errorf("stored %v erasures with the sums of before_ms %v, expected %d of b, one of them extended, and one of c", counts, sums, quota)
		}
	})
}
