package mirror

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const loadInterval = 100 * time.Millisecond

// runLoad commits a record of getSize() bytes on a in each loadInterval, and returns how many of their quorum receipts were not mirrored.
func (f *testFederation) runLoad(duration time.Duration, getSize func() int) (unmirroredCount int64) {
	s := f.servers["a"]
	var receipts sync.WaitGroup
	var count atomic.Int64
	for range duration / loadInterval {
		batch := s.store.NewBatch()
		index := s.Append(batch, make([]byte, getSize()))
		requireNoError(f.t, s.store.Apply(batch))
		requireNoError(f.t, s.store.Sync())
		s.MarkDurable(index)
		receipts.Add(1)
		s.NotifyMirrored(index, true, func(isMirrored bool, _ []string) {
			if !isMirrored {
				count.Add(1)
			}
			receipts.Done()
		})
		time.Sleep(loadInterval)
	}
	receipts.Wait()
	return count.Load()
}

// limitPushRate makes each of the named mirrors receive bytesPerSecond.
func (f *testFederation) limitPushRate(bytesPerSecond map[string]int) {
	intercept := func(from, to string, _ federation.Lane, payload []byte) []byte {
		if rate := bytesPerSecond[to]; from == "a" && rate > 0 {
			time.Sleep(time.Duration(len(payload)) * time.Second / time.Duration(rate))
		}
		return payload
	}
	f.intercept.Store(&intercept)
}

func TestReconnectedMirrorCatchesUpUnderLoad(t *testing.T) {
	runFederation(t, 2, func(f *testFederation) {
		f.commitMirrored("a", "first")
		f.disconnect("a", "b")
		f.commit("a", makePayloads("outage", 100, 100<<10)...)
		f.connect("a", "b")
		if count := f.runLoad(3*time.Second, func() int { return 500 << 10 }); count > 0 {
			t.Errorf("%d receipts were not mirrored, expected none", count)
		}
	})
}

func TestPushesWithoutAnAcknowledgementFillTheWindowOrTheQueue(t *testing.T) {
	for isQueueEmpty, expectedSize := range map[bool]int64{true: pushWindowSize, false: maxQueuedPushSize} {
		runFederation(t, 2, func(f *testFederation) {
			f.commitMirrored("a", "first")
			f.links[[2]string{"a", "b"}].isQueueEmpty.Store(isQueueEmpty)
			var pushedSize atomic.Int64
			f.interceptMessages(func(_, _ string, _ federation.Lane, message *pb.MirrorMessage) bool {
				pushedSize.Add(int64(proto.Size(message.GetPush())))
				return false
			})
			f.commit("a", makePayloads("burst", 100, 200<<10)...)
			if size := pushedSize.Load(); size < expectedSize || size > expectedSize+pushChunkSize {
				t.Errorf("%d bytes were pushed with isQueueEmpty %t, expected %d", size, isQueueEmpty, expectedSize)
			}
		})
	}
}

func TestPacedLoadKeepsItsReceiptsMirrored(t *testing.T) {
	runFederation(t, 4, func(f *testFederation) {
		f.commitMirrored("a", "first")
		f.limitPushRate(map[string]int{"b": 1500 << 10, "c": 1500 << 10})
		count := f.runLoad(6*time.Second, func() int {
			if f.servers["a"].IsBehind() {
				return 50 << 10
			}
			return 400 << 10
		})
		if count > 0 {
			t.Errorf("%d receipts were not mirrored, expected none", count)
		}
		if time.Sleep(time.Second); f.servers["a"].IsBehind() {
			t.Error("IsBehind is true after the load, expected false")
		}
	})
}

func TestMirrorsThatNoPacingHelpsAreNotBehind(t *testing.T) {
	for name, bytesPerSecond := range map[string]map[string]int{
		"outside the write quorum": {"b": 1 << 20},
		"below the paced rate":     {"b": minPacingRate / 2, "c": minPacingRate / 2, "d": minPacingRate / 2},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, 4, func(f *testFederation) {
				f.commitMirrored("a", "first")
				f.limitPushRate(bytesPerSecond)
				f.runLoad(3*time.Second, func() int {
					if f.servers["a"].IsBehind() {
						t.Fatal("IsBehind is true, expected false")
					}
					return 200 << 10
				})
			})
		})
	}
}
