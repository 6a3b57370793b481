package core

import (
	"crypto/rand"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// BenchmarkRejoins drives a real engine and store, without edge, peers or mirrors. The leases of all devices fire, and each then
// resumes and rejoins. The metrics are the CPU time of the event loop and the bytes allocated, for each device. Run it with -benchtime 47000x.
func BenchmarkRejoins(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	storm := newRejoinStorm(b, b.N)
	measure := func(name string, run func()) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		initialLoopTime, startedAt := readLoopTime(storm.engine), time.Now()
		run()
		b.ReportMetric(float64(time.Since(startedAt))/float64(b.N), "ns/op")
		b.ReportMetric(float64(readLoopTime(storm.engine)-initialLoopTime)/float64(b.N), "loop-ns/"+name)
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/float64(b.N), "B/"+name)
	}
	measure("expiry", storm.fireLeases)
	storm.advanceClock(limits.LeaseDelay)
	measure("rejoin", storm.rejoinDevices)
}

func TestOutageReadsNoFactsOnTheEventLoop(t *testing.T) {
	for name, outageDuration := range map[string]time.Duration{"short outage": 0, "long outage": 2 * expiredRowLifetime} {
		t.Run(name, func(t *testing.T) {
			storm := newRejoinStorm(t, 100)
			storm.fireLeases()
			storm.advanceClock(outageDuration)
			storm.rejoinDevices()
			if missCount := storm.engine.options.Store.GetRowCache().GetMissCount(); missCount > 0 {
				t.Errorf("the event loop has read %d rows, expected none", missCount)
			}
		})
	}
}

func TestFiredLeaseKeepsItsRoomLoaded(t *testing.T) {
	storm := newRejoinStorm(t, 1)
	storm.fireLeases()
	storm.advanceClock(rooms.IdleTimeout - limits.LeaseDelay/2)
	must(0, storm.engine.update(func() error { storm.engine.rooms.UnloadIdleRooms(); return nil }))
	if loadedCount := storm.engine.GetStatus().LoadedRoomCount; loadedCount != 1 {
		t.Errorf("%d rooms are loaded, expected 1", loadedCount)
	}
}

// advancingClock can run ahead of its Clock.
type advancingClock struct {
	clock.Clock
	offset atomic.Int64
}

func (c *advancingClock) Now() clock.Time { return c.Clock.Now().Add(time.Duration(c.offset.Load())) }

// rejoinStorm has devices in calls of about five. Session i+1 belongs to device i modulo their number.
type rejoinStorm struct {
	t      testing.TB
	engine *Engine
	clock  *advancingClock
	link   *EdgeLink
	joins  []*pb.Join
	// mutex guards the rejoin contexts of joins.
	mutex                  sync.Mutex
	receiptCount, endCount atomic.Int64
}

func newRejoinStorm(t testing.TB, deviceCount int) *rejoinStorm {
	const callSize = 5
	s := &rejoinStorm{t: t, clock: &advancingClock{Clock: clock.NewRuntime()}}
	s.engine = startEngineWithClock(t, s.clock)
	s.link = s.engine.AttachEdge(nil, s.observeBatch)
	s.advanceClock(2 * limits.GracePeriod)
	roomIDs := createPublicRooms(t, s.engine, deviceCount/callSize+1)
	for index := range deviceCount {
		join := &pb.Join{
			RoomId: roomIDs[index*7919%len(roomIDs)], PublicKey: make([]byte, 32), IdentityKey: make([]byte, 32), IdentitySignature: make([]byte, 64),
			IsSender: true, AgeMs: 1, DecidedAtUs: time.Now().UnixMicro(),
		}
		rand.Read(join.PublicKey)
		s.joins = append(s.joins, join)
	}
	s.sendJoins(1, true, &s.receiptCount, func(*pb.Join) {})
	closes := &pb.EdgeBatch{}
	for index := range deviceCount {
		closes.Inputs = append(closes.Inputs, &pb.SessionInput{Session: uint64(index + 1), Body: &pb.SessionInput_Close{Close: &pb.SessionClose{}}})
	}
	must(0, s.link.ApplyBatch(closes, func(at clock.Time) clock.Time { return at }))
	return s
}

func (s *rejoinStorm) observeBatch(batch *pb.CoreBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, output := range batch.Outputs {
		switch message := output.GetMessage(); {
		case output.GetAttachment() != nil:
			s.joins[int(output.Session-1)%len(s.joins)].RejoinContext = output.GetAttachment().RejoinContext
		case message.GetReply().GetReceipt() != nil:
			s.receiptCount.Add(1)
		case message.GetMembershipEnded().GetReason() == pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED:
			s.endCount.Add(1)
		case message != nil:
			s.t.Errorf("a device got %v, expected a receipt or an expiry", message)
		}
	}
}

// advanceClock takes steps that the engine does not count as a stall.
func (s *rejoinStorm) advanceClock(duration time.Duration) {
	const stepDuration = 250 * time.Millisecond
	for range duration / stepDuration {
		s.clock.offset.Add(int64(stepDuration))
		must(0, s.engine.update(s.engine.runTimers))
		must(0, s.engine.await(s.t.Context(), func() error { return nil }))
	}
}

func (s *rejoinStorm) fireLeases() {
	for s.engine.GetStatus().DeviceCount > 0 {
		s.advanceClock(time.Second)
	}
}

func (s *rejoinStorm) rejoinDevices() {
	firstSession := len(s.joins) + 1
	s.sendJoins(firstSession, true, &s.endCount, func(join *pb.Join) {
		join.IsResume, join.LeaseAgeMs, join.AgeMs = true, uint32(2*limits.LeaseDelay.Milliseconds()), uint32(time.Duration(s.clock.offset.Load()).Milliseconds())
	})
	s.sendJoins(firstSession, false, &s.receiptCount, func(join *pb.Join) {
		join.IsResume, join.IsRejoin, join.LeaseAgeMs, join.PreviousPublicKey, join.PublicKey = false, true, 0, join.PublicKey, make([]byte, 32)
		rand.Read(join.PublicKey)
	})
}

// sendJoins sends each Join after change, and returns when answerCount has grown by their number.
func (s *rejoinStorm) sendJoins(firstSession int, opensSessions bool, answerCount *atomic.Int64, change func(*pb.Join)) {
	const batchSize = 200
	expectedCount := answerCount.Load() + int64(len(s.joins))
	for start := 0; start < len(s.joins); start += batchSize {
		nowUs, batch := int64(s.clock.Now()), &pb.EdgeBatch{}
		s.mutex.Lock()
		for index := start; index < min(start+batchSize, len(s.joins)); index++ {
			session := uint64(firstSession + index)
			if opensSessions {
				open := &pb.SessionOpen{UserId: fmt.Sprintf("@user%d:a", index), DeviceId: "phone"}
				batch.Inputs = append(batch.Inputs, &pb.SessionInput{Session: session, WrittenAtUs: nowUs, Body: &pb.SessionInput_Open{Open: open}})
			}
			change(s.joins[index])
			request := &pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Join{Join: proto.CloneOf(s.joins[index])}}
			batch.Inputs = append(batch.Inputs, &pb.SessionInput{Session: session, WrittenAtUs: nowUs, Body: &pb.SessionInput_Request{Request: request}})
		}
		s.mutex.Unlock()
		batch.CreatedAtUs = nowUs
		must(0, s.link.ApplyBatch(batch, func(at clock.Time) clock.Time { return at }))
	}
	for answerCount.Load() < expectedCount {
		if time.Sleep(time.Millisecond); s.t.Failed() {
			s.t.FailNow()
		}
	}
}
