package core

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/account"
	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/retention"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	"github.com/rollcall/rollcall/internal/wire"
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
	roomIDs := createPublicRooms(t, e, joinCount/callSize+1)
	initialLoopTime, startedAt := readLoopTime(e), time.Now()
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
	return readLoopTime(e) - initialLoopTime, time.Since(startedAt)
}

func createPublicRooms(t testing.TB, e *Engine, roomCount int) []string {
	roomIDs := make([]string, roomCount)
	var creators errgroup.Group
	creators.SetLimit(64)
	for index := range roomIDs {
		creators.Go(func() (err error) {
			roomIDs[index], _, err = e.CreateRoom(t.Context(), fmt.Sprintf("@owner%d:a", index), "", pb.JoinRule_JOIN_RULE_PUBLIC, 0)
			return err
		})
	}
	must(0, creators.Wait())
	return roomIDs
}

// readLoopTime locks the event loop to its thread, and returns that thread's CPU time.
func readLoopTime(e *Engine) time.Duration {
	var used unix.Timespec
	must(0, e.stage(func() error { runtime.LockOSThread(); return unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) }))
	return time.Duration(used.Nano())
}

// startStandaloneEngine returns a ready engine with a store on the disk.
func startStandaloneEngine(t testing.TB) *Engine { return startEngineWithClock(t, clock.NewRuntime()) }

func startEngineWithClock(t testing.TB, runtimeClock clock.Clock) *Engine {
	opened := must(store.Open(store.Options{Directory: t.TempDir()}))
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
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

// BenchmarkRequestsOnALargeServer times requests whose cost must not depend on the number of loaded rooms.
func BenchmarkRequestsOnALargeServer(b *testing.B) {
	const roomCount = 18_000
	e := startStandaloneEngine(b)
	roomIDs := createPublicRooms(b, e, roomCount)
	b.Run("GetStatus", func(b *testing.B) {
		for b.Loop() {
			if loadedCount := e.GetStatus().LoadedRoomCount; loadedCount != roomCount {
				b.Fatalf("%d rooms are loaded, expected %d", loadedCount, roomCount)
			}
		}
	})
	b.Run("WatchOneRoom", func(b *testing.B) {
		errReceived := errors.New("the first response has arrived")
		for b.Loop() {
			if err := e.WatchRosters(b.Context(), &pb.WatchRostersRequest{RoomIds: roomIDs[:1]}, func(*pb.WatchRostersResponse) error { return errReceived }); !errors.Is(err, errReceived) {
				b.Fatal(err)
			}
		}
	})
}

// BenchmarkStage drives a real engine and store, without edge, peers or mirrors. Every member of the call has raised its hand.
// "list" includes the encoding and decoding of the response. Run it with -benchtime 20x, so that no lease fires.
func BenchmarkStage(b *testing.B) {
	const chair = "@chair:a"
	for _, handCount := range []int{2_000, 20_000} {
		b.Run(fmt.Sprint("hands=", handCount), func(b *testing.B) {
			e := startStandaloneEngine(b)
			roomID, _, err := e.CreateRoom(b.Context(), chair, "", pb.JoinRule_JOIN_RULE_PUBLIC, 0)
			must(0, err)
			must(e.SetRoomSetting(b.Context(), roomID, chair, "send_level", "50"))
			joinAndRaiseHands(b, e, roomID, handCount)
			stage := requests.StageRequests{Service: e.Service}
			b.Run("list", func(b *testing.B) {
				for b.Loop() {
					decoded := &pb.ListHandsResponse{}
					must(0, proto.Unmarshal(must(proto.Marshal(must(stage.ListHands(b.Context(), chair, &pb.ListHandsRequest{RoomId: roomID})))), decoded))
					if len(decoded.Entries) != handCount {
						b.Fatalf("%d hands are listed, expected %d", len(decoded.Entries), handCount)
					}
				}
			})
			b.Run("give-next", func(b *testing.B) {
				for b.Loop() {
					must(stage.GiveFloor(b.Context(), chair, &pb.GiveFloorRequest{RoomId: roomID}))
				}
			})
		})
	}
}

func joinAndRaiseHands(t testing.TB, e *Engine, roomID string, memberCount int) {
	const batchSize = 100
	var receiptCount atomic.Int64
	link := e.AttachEdge(nil, func(batch *pb.CoreBatch) {
		for _, output := range batch.Outputs {
			if reply := output.GetMessage().GetReply(); reply.GetReceipt() != nil {
				receiptCount.Add(1)
			} else if reply != nil {
				t.Errorf("a request got %v, expected a receipt", reply)
			}
		}
	})
	sendRequests := func(first int, newRequest func() *pb.ClientMessage) {
		nowUs := int64(e.options.Clock.Now())
		batch, expectedCount := &pb.EdgeBatch{CreatedAtUs: nowUs}, receiptCount.Load()+batchSize
		for session := uint64(first + 1); session <= uint64(first+batchSize); session++ {
			request := newRequest()
			if request.GetJoin() != nil {
				open := &pb.SessionOpen{UserId: fmt.Sprintf("@user%d:a", session), DeviceId: "phone", Name: "Resident", EnforcesStage: true}
				batch.Inputs = append(batch.Inputs, &pb.SessionInput{Session: session, WrittenAtUs: nowUs, Body: &pb.SessionInput_Open{Open: open}})
			}
			batch.Inputs = append(batch.Inputs, &pb.SessionInput{Session: session, WrittenAtUs: nowUs, Body: &pb.SessionInput_Request{Request: request}})
		}
		must(0, link.ApplyBatch(batch, func(at clock.Time) clock.Time { return at }))
		for receiptCount.Load() < expectedCount && !t.Failed() {
			time.Sleep(100 * time.Microsecond)
		}
	}
	for first := 0; first < memberCount; first += batchSize {
		sendRequests(first, func() *pb.ClientMessage {
			join := &pb.Join{RoomId: roomID, PublicKey: make([]byte, 32), IdentityKey: make([]byte, 32), IdentitySignature: make([]byte, 64), AgeMs: 1}
			rand.Read(join.PublicKey)
			return &pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Join{Join: join}}
		})
		sendRequests(first, func() *pb.ClientMessage {
			return &pb.ClientMessage{RequestId: 2, Body: &pb.ClientMessage_Update{Update: &pb.Update{Hand: pb.HandChange_HAND_CHANGE_RAISE}}}
		})
	}
}

var (
	hasOwnLog         = flag.Bool("has-own-log", false, "BenchmarkErasure also has the records in the server's own log")
	storedRecordCount = flag.Int("stored-record-count", 1_000_000, "membership records in the store of BenchmarkErasure")
)

const recordsPerUser, recordsPerRoom = 5, 100

func drawBytes(size int) []byte {
	drawn := make([]byte, size)
	rand.Read(drawn)
	return drawn
}

// storeMembershipRecords writes the rows that recordCount ended memberships of local users leave behind. The signatures are random.
// log may be nil.
func storeMembershipRecords(opened *store.Store, log *mirror.Mirror, recordCount int) {
	userCount, own := recordCount/recordsPerUser, event.Stream{Class: event.ClassCall, Origin: "a", Incarnation: NewIncarnation()}
	var lastIndex uint64
	for start := 0; start < recordCount; start += recordsPerRoom {
		roomID := fmt.Sprintf("!%042dA:a", start)
		room, batch, position := store.HashRoomID(roomID), opened.NewBatch(), &stream.Position{Stream: own}
		record := &pb.LogRecord{}
		storeEvent := func(body *pb.Event) *event.Event {
			position.Complete++
			body.RoomId, body.Origin, body.Incarnation, body.Sequence, body.CreatedAtMs, body.IsDateConfirmed = roomID, "a", own.Incarnation[:], position.Complete, 1, true
			body.ControlParents, body.PreviousEvent = [][]byte{make([]byte, 32)}, drawBytes(32)
			stored := must(event.Decode(&pb.SignedEvent{Body: wire.Encode(body), Signature: drawBytes(64)}))
			batch.PutEvent(room, stored)
			record.Events = append(record.Events, stored.Signed)
			return stored
		}
		for index := start; index < start+recordsPerRoom; index++ {
			userID, key := fmt.Sprintf("@user%d:a", index%userCount), drawBytes(32)
			entry := &pb.CallEntry{DeviceId: "phone", PublicKey: key, IdentityKey: drawBytes(32), IdentitySignature: drawBytes(64)}
			entry.TtlMs, entry.LeaseDelayMs = uint32(limits.EntryTTL.Milliseconds()), uint32(limits.LeaseDelay.Milliseconds())
			joined, lastJoinKey := storeEvent(&pb.Event{Sender: userID, Content: &pb.Event_CallEntry{CallEntry: entry}}), admission.ComputeLastJoinKey(roomID, userID, "phone")
			batch.PutLiveEntry(room, joined)
			batch.PutExpiry(&pb.Expiry{DeviceKey: lastJoinKey[:], LastJoin: &pb.JoinRecord{MembershipId: joined.MembershipID[:], DecidedAtUs: int64(index)}})
			batch.PutLeave(room, storeEvent(&pb.Event{Sender: userID, Content: &pb.Event_CallLeave{CallLeave: &pb.CallLeave{DeviceId: "phone", PublicKey: key, Reason: pb.LeaveReason_LEAVE_REASON_HANG_UP}}}))
		}
		position.Highest, position.Hashed = position.Complete, position.Complete
		batch.PutPosition(room, position)
		if log != nil {
			lastIndex = log.Append(batch, wire.Encode(record))
		}
		must(0, opened.Apply(batch))
	}
	must(0, opened.Sync())
	if log != nil {
		log.MarkDurable(lastIndex)
	}
}

// BenchmarkErasure exports and erases a user with five membership records, up to the end of the purge. It has a real engine and
// store. Without -has-own-log it has no mirrored log, like a server that stores other servers' records.
// Run it with -benchtime 3x.
func BenchmarkErasure(b *testing.B) {
	e := startStandaloneEngine(b)
	opened := e.options.Store
	worker := &retention.Worker{
		ServerName: "a", Store: opened, Engine: e, ElapsedClock: e.loop.ElapsedClock, Clock: e.options.Clock, Logger: slog.New(slog.DiscardHandler),
		CompactLog: func(context.Context, [][]byte, func([]byte) ([]byte, error)) error { return nil },
	}
	var log *mirror.Mirror
	if *hasOwnLog {
		log = must(mirror.New(mirror.Options{
			ServerName: "a", Secret: drawBytes(32), Incarnation: NewIncarnation(), Store: opened, Directory: e.options.Directory, Clock: e.options.Clock,
			Require: e.options.RequireLink, Replay: e.Replay, AddDepth: account.AddLogDepth, Logger: worker.Logger,
		}))
		worker.CompactLog = log.Compact
	}
	storeMembershipRecords(opened, log, *storedRecordCount)
	ctx, cancel := context.WithCancel(b.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = worker.Run(ctx) })
	running.Go(func() { _ = opened.RunPurges(ctx, e.options.Clock, nil) })
	countEvents := func(userIDs []string) (count int) {
		for page, isFirst := (retention.UserEventPage{}), true; isFirst || page.NextToken != nil; isFirst = false {
			page = must(retention.ListUserEvents(ctx, opened, userIDs, page.NextToken))
			count += len(page.Events)
		}
		return count
	}
	time.Sleep(10 * time.Second) // The compactions of the writes end.
	for index := 0; b.Loop(); index++ {
		userIDs, startedAt := []string{fmt.Sprintf("@user%d:a", 1+index*997)}, time.Now()
		if count := countEvents(userIDs); count != 2*recordsPerUser {
			b.Fatalf("the export has %d events, expected %d", count, 2*recordsPerUser)
		}
		exportDuration := time.Since(startedAt)
		must(e.EraseUser(ctx, userIDs, 0))
		for len(must(e.GetErasure(ctx, userIDs)).UnconfirmedServers) > 0 {
			time.Sleep(10 * time.Millisecond)
		}
		b.Logf("the export took %v, and the erasure with its export %v", exportDuration, time.Since(startedAt))
		b.StopTimer()
		if count := countEvents(userIDs); count != 0 {
			b.Fatalf("%d events remain after the erasure, expected none", count)
		}
		b.StartTimer()
	}
}
