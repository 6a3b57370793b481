package core

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// BenchmarkFirstJoins drives a real engine and store, without edge, peers or mirrors. Each join is an attendee's. loop-ns/op is
// the CPU time of the event loop, which bounds a server's join rate. Run it with -benchtime 28000x.
func BenchmarkFirstJoins(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	loopTime, wallTime := runFirstJoins(b, startStandaloneEngine(b), b.N)
	b.ReportMetric(float64(loopTime)/float64(b.N), "loop-ns/op")
	b.ReportMetric(float64(wallTime)/float64(b.N), "ns/op")
}

func TestJoinStormReadsNoFactsOnTheEventLoop(t *testing.T) {
	e := startStandaloneEngine(t)
	runFirstJoins(t, e, 200)
	if missCount := e.options.Store.GetRowCache().GetMissCount(); missCount > 0 {
		t.Errorf("the event loop has read %d rows, expected none", missCount)
	}
}

func runFirstJoins(t testing.TB, e *Engine, joinCount int) (loopTime, wallTime time.Duration) {
	const callSize, batchSize = 7, 50
	var receiptCount atomic.Int64
	link := e.AttachEdge(nil, func(batch *pb.CoreBatch) {
		for _, output := range batch.Outputs {
			if reply := output.GetMessage().GetReply(); reply.GetReceipt() != nil {
				receiptCount.Add(1)
			} else if reply != nil || output.GetMessage().GetMembershipEnded() != nil {
				t.Errorf("a join got %v, expected a receipt", output)
			}
		}
	})
	roomIDs := make([]string, joinCount/callSize+1)
	var creators errgroup.Group
	creators.SetLimit(64)
	for index := range roomIDs {
		creators.Go(func() (err error) {
			roomIDs[index], _, err = e.CreateRoom(t.Context(), fmt.Sprintf("@owner%d:a", index), "", pb.JoinRule_JOIN_RULE_PUBLIC, 0)
			return err
		})
	}
	must(0, creators.Wait())
	readLoopTime := func() time.Duration {
		var used unix.Timespec
		must(0, e.stage(func() error { runtime.LockOSThread(); return unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) }))
		return time.Duration(used.Nano())
	}
	initialLoopTime, startedAt := readLoopTime(), time.Now()
	for start := 0; start < joinCount; start += batchSize {
		nowUs := int64(e.options.Clock.Now())
		batch := &pb.EdgeBatch{CreatedAtUs: nowUs}
		for index := start; index < min(start+batchSize, joinCount); index++ {
			join := &pb.Join{
				RoomId: roomIDs[index*7919%len(roomIDs)], PublicKey: make([]byte, 32), IdentityKey: make([]byte, 32), IdentitySignature: make([]byte, 64),
				IsSender: true, AgeMs: 1, DecidedAtUs: time.Now().UnixMicro(),
			}
			rand.Read(join.PublicKey)
			open := &pb.SessionOpen{UserId: fmt.Sprintf("@user%d:a", index), DeviceId: "phone"}
			request := &pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Join{Join: join}}
			batch.Inputs = append(batch.Inputs,
				&pb.SessionInput{Session: uint64(index + 1), WrittenAtUs: nowUs, Body: &pb.SessionInput_Open{Open: open}},
				&pb.SessionInput{Session: uint64(index + 1), WrittenAtUs: nowUs, Body: &pb.SessionInput_Request{Request: request}})
		}
		must(0, link.ApplyBatch(batch, func(at clock.Time) clock.Time { return at }))
	}
	for receiptCount.Load() < int64(joinCount) && !t.Failed() {
		time.Sleep(time.Millisecond)
	}
	return readLoopTime() - initialLoopTime, time.Since(startedAt)
}

// startStandaloneEngine returns a ready engine with a store on the disk.
func startStandaloneEngine(t testing.TB) *Engine {
	opened := must(store.Open(store.Options{Directory: t.TempDir()}))
	key, runtimeClock := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), clock.NewRuntime()
	servers := must(directory.Create(key, directory.Server{Name: "a", Address: "a:1", CurrentKey: key.Public().(ed25519.PublicKey)}))
	e := must(New(Options{
		ServerName: "a", Incarnation: NewIncarnation(), StartedAt: runtimeClock.Now(), Directory: directory.NewHolder(servers, nil), Store: opened, Mirror: absentMirror{},
		Limits: Limits{MaxCallSize: 20_000, MaxDeviceCount: 1 << 20, MaxDevicesPerUser: 8, MaxRoomsPerUser: 8},
		Clock:  runtimeClock, Logger: slog.New(slog.DiscardHandler), Metrics: NewMetrics(nil),
		ElapsedClock:  elapsed.NewSource(elapsed.NewUnknownBoot()).StartClock(elapsed.Checkpoint{}, runtimeClock.Now()),
		GetSigningKey: func() ed25519.PrivateKey { return key },
		RequireLink:   func(string) func() { return func() {} },
	}))
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- e.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		must(0, <-stopped)
		must(0, opened.Close())
	})
	for e.MarkRecovered(); e.CheckReady() != nil; {
		time.Sleep(10 * time.Millisecond)
	}
	return e
}
