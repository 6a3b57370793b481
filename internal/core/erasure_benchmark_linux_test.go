package core

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/account"
	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/retention"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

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
