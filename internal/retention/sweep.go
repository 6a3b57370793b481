// Package retention deletes membership records that have expired or whose user is erased. A membership record, which the
// manual calls a stay, is the call events of one membership: its join, its updates and its leave.
//
// A Worker runs cycles of three steps. The sweep scans the store, or for an erasure its index by user, outside the core's event loop, and asks the core
// to delete the membership records that it finds. The compaction removes them from the mirrored log, and the purge from the
// store's files. docs/operator-guide.md has the operator's view, and journal/decisions/roster/retention.md the design.
package retention

import (
	"context"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	pageSize = 256 << 10
	// maxPlanSize bounds the membership records in memory. A room with more is scanned again.
	maxPlanSize = 200_000
	// batchSize bounds the membership records that the core deletes in one iteration of its event loop.
	batchSize = 256
)

// MembershipRecord is the stored events of one membership.
type MembershipRecord struct {
	ID               event.MembershipID
	UserID, DeviceID string
	Events           []store.EventKey
	// HasJoin and HasLeave say what Events includes.
	HasJoin, HasLeave bool
	// IsGrant is set if Events has a grant for UserID and its copies, in place of a membership's events.
	IsGrant bool
	// WasLive is set if the membership had not ended before Events was read. If it has ended since, Events may
	// lack its last events.
	WasLive bool
	// IsErased is set if an erasure covers the membership record. Otherwise all its events have expired.
	IsErased bool

	isRecent, isForked bool
}

// Batch is membership records of one origin in one room.
type Batch struct {
	RoomID, Origin string
	Records        []*MembershipRecord
	// IsAtomic is set if the membership records share sequence numbers, so that all must be deleted or none.
	IsAtomic bool
	// DisplacedEvents belong to other membership records, share those sequence numbers, and have copies under others.
	DisplacedEvents []store.EventKey
}

// UserHash names a user in an erasure.
type UserHash = store.UserHash

// HashUserID returns the UserHash of userID.
func HashUserID(userID string) UserHash { return store.HashUserID(userID) }

// IsCovered reports whether erasure, which is that of the event's subject or nil, covers a call event.
func IsCovered(candidate *event.Event, erasure *pb.Erasure) bool {
	return erasure != nil && max(candidate.Body.CreatedAtMs, candidate.Body.ErasedBeforeMs) < erasure.BeforeMs
}

// sweep is one pass over every room.
type sweep struct {
	store  *store.Store
	engine Engine
	now    time.Time
	// elapsedNow decides which restrictions have ended.
	elapsedNow elapsed.Time
	// expiredBeforeMs is zero unless this pass applies the retention period.
	expiredBeforeMs int64
	// arrivedBefore is expiredBeforeMs for the times of arrival.
	arrivedBefore elapsed.Time
	// maxConfirmedAtMs is the latest ConfirmedAtMs that counts, so that a mirror's wrong clock cannot end retention.
	maxConfirmedAtMs int64
	// erasures is by origin.
	erasures map[string]map[UserHash]*pb.Erasure

	deletedCount int
	// unfinished has the erasures that cover a membership record which this sweep could not delete.
	unfinished map[*pb.Erasure]bool
	// restrictionEnds has the erasures that cover a restriction which has not ended, with the earliest such end.
	restrictionEnds map[*pb.Erasure]elapsed.Time
}

// scanRooms visits each room of findNextRoom whose hash is greater than after, until visit returns false.
func scanRooms(source *store.Store, findNextRoom func(after []byte) (*store.RoomHash, error), after []byte, visit func(store.RoomHash, []*stream.Position) (bool, error)) error {
	for {
		room, err := findNextRoom(after)
		if room == nil {
			return err
		}
		positions, err := source.ListPositions(*room)
		if err != nil {
			return err
		}
		if hasMore, err := visit(*room, positions); !hasMore || err != nil {
			return err
		}
		after = room[:]
	}
}

// groupCallStreams returns the call streams of positions by origin.
func groupCallStreams(positions []*stream.Position) map[string][]event.Stream {
	streams := map[string][]event.Stream{}
	for _, position := range positions {
		if position.Stream.Class == event.ClassCall {
			streams[position.Stream.Origin] = append(streams[position.Stream.Origin], position.Stream)
		}
	}
	return streams
}

// scanStreams visits the stored events of each stream in order. A false from visit ends that stream.
func scanStreams(ctx context.Context, source *store.Store, room store.RoomHash, streams []event.Stream, visit func(*event.Event) bool) error {
	for _, scanned := range streams {
		for after, hasMore := uint64(0), true; hasMore; {
			page, _, err := source.ReadStream(room, scanned, after, pageSize)
			hasMore = len(page) > 0
			for index := 0; index < len(page) && hasMore && err == nil; index++ {
				var decoded *event.Event
				decoded, err = event.Decode(page[index])
				if err == nil {
					after, hasMore = decoded.Body.Sequence, visit(decoded)
				}
			}
			if err != nil {
				return err
			}
			if err := ctx.Err(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *sweep) run(ctx context.Context) error {
	if s.expiredBeforeMs == 0 {
		for _, erasures := range s.erasures {
			for _, erasure := range erasures {
				if err := s.eraseUser(ctx, erasure); err != nil {
					return err
				}
			}
		}
		return nil
	}
	return scanRooms(s.store, s.store.FindNextRoom, nil, func(room store.RoomHash, positions []*stream.Position) (bool, error) {
		for origin, streams := range groupCallStreams(positions) {
			scan := func(visit func(*event.Event) bool) error { return scanStreams(ctx, s.store, room, streams, visit) }
			if err := s.sweepOrigin(ctx, room, origin, streams, scan); err != nil {
				return false, err
			}
		}
		return true, nil
	})
}

// findErasure returns the erasure that covers candidate, or nil.
func (s *sweep) findErasure(candidate *event.Event) *pb.Erasure {
	subject := event.GetSubject(candidate.Body)
	erasures := s.erasures[event.GetServerName(subject)]
	if erasures == nil {
		return nil
	}
	if erasure := erasures[HashUserID(subject)]; IsCovered(candidate, erasure) {
		return erasure
	}
	return nil
}

// getPeriodStartMs returns the time from which the retention period of a call event counts.
func (s *sweep) getPeriodStartMs(candidate *event.Event) int64 {
	if candidate.Body.ConfirmedAtMs > s.maxConfirmedAtMs {
		return candidate.Body.CreatedAtMs
	}
	return max(candidate.Body.CreatedAtMs, candidate.Body.ConfirmedAtMs)
}

// isExpired reports whether the period of candidate has ended. An unconfirmed date counts only for an event that an earlier
// release has stored without an arrival, and only as it did there: not if followsRecent, which means that an earlier event
// of the stream has not expired. Such an event expires one period after the migration at the latest.
func (s *sweep) isExpired(candidate *event.Event, followsRecent bool) bool {
	isDateExpired := s.expiredBeforeMs != 0 && s.getPeriodStartMs(candidate) < s.expiredBeforeMs
	if s.expiredBeforeMs == 0 || candidate.Body.IsDateConfirmed {
		return isDateExpired
	}
	arrivedAt, err := s.store.ReadArrival(candidate.ID)
	if arrivedAt != 0 || err != nil { // A read error has failed the store.
		return err == nil && arrivedAt < s.arrivedBefore
	}
	return elapsed.Epoch < s.arrivedBefore || isDateExpired && !followsRecent
}

// eventScan is scanStreams for one origin's call events in a room, or for a part of them. The part must have all or none of the events
// with one sequence number, and every event of each membership record that the sweep deletes.
type eventScan func(visit func(*event.Event) bool) error

func (s *sweep) sweepOrigin(ctx context.Context, room store.RoomHash, origin string, streams []event.Stream, scan eventScan) (err error) {
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = s.sweepPart(ctx, room, origin, streams, scan)
	}
	return err
}

// sweepPart deletes up to maxPlanSize membership records, and reports whether there may be more.
func (s *sweep) sweepPart(ctx context.Context, room store.RoomHash, origin string, streams []event.Stream, scan eventScan) (hasMore bool, err error) {
	template, recordsByID := Batch{Origin: origin}, map[event.MembershipID]*MembershipRecord{}
	hasRecentEvent := map[event.Stream]bool{}
	addRecord := func(deleted *event.Event) {
		if recordsByID[deleted.MembershipID] == nil {
			template.RoomID = deleted.RoomID
			recordsByID[deleted.MembershipID] = &MembershipRecord{ID: deleted.MembershipID, UserID: event.GetSubject(deleted.Body), IsErased: s.findErasure(deleted) != nil, IsGrant: deleted.Body.GetCallGrant() != nil}
			template.Records = append(template.Records, recordsByID[deleted.MembershipID])
		}
	}
	var restrictions []*event.Event
	err = scan(func(scanned *event.Event) bool {
		isExpired := s.isExpired(scanned, hasRecentEvent[scanned.Stream])
		hasRecentEvent[scanned.Stream] = hasRecentEvent[scanned.Stream] || !isExpired
		switch {
		case !isExpired && s.findErasure(scanned) == nil:
		case s.isUnexpiredRestriction(scanned):
			restrictions = append(restrictions, scanned)
		default:
			addRecord(scanned)
		}
		// An expired event may follow any other, because a clock can be set back, and a copy keeps its original's date.
		return len(recordsByID) < maxPlanSize
	})
	if err == nil {
		restrictions, err = s.selectEndedRestrictions(ctx, restrictions)
	}
	for _, ended := range restrictions {
		addRecord(ended)
	}
	if err != nil || len(recordsByID) == 0 {
		return false, err
	}
	forks, err := s.collectEvents(room, scan, recordsByID)
	if err != nil {
		return false, err
	}
	previousCount := s.deletedCount
	var plain, forked []*MembershipRecord
	for _, membership := range template.Records {
		switch {
		case membership.isRecent:
		case membership.isForked:
			forked = append(forked, membership)
		default:
			plain = append(plain, membership)
		}
	}
	for template.Records = range slices.Chunk(plain, batchSize) {
		if err := s.deleteBatch(ctx, template); err != nil {
			return false, err
		}
	}
	template.Records, template.IsAtomic = forked, true
	if len(forked) > 0 {
		err = s.deleteForked(ctx, room, streams, template, forks)
	}
	return len(recordsByID) >= maxPlanSize && s.deletedCount > previousCount, err
}

// collectEvents fills in the events of the membership records. It scans again, because a leave must never
// be deleted while one of its entries remains. It returns each group of events that share a sequence number,
// if one of them belongs to recordsByID.
func (s *sweep) collectEvents(room store.RoomHash, scan eventScan, recordsByID map[event.MembershipID]*MembershipRecord) (forks [][]forkedEvent, err error) {
	stored, err := s.store.ReadRoomWithoutGraph(room)
	if err != nil {
		return nil, err
	}
	for _, live := range stored.LiveEntries {
		if membership := recordsByID[live.MembershipID]; membership != nil {
			membership.WasLive = true
		}
	}
	var group []forkedEvent
	endGroup := func() {
		if slices.ContainsFunc(group, func(next forkedEvent) bool { return next.membershipID != group[0].membershipID }) &&
			slices.ContainsFunc(group, func(next forkedEvent) bool { return recordsByID[next.membershipID] != nil }) {
			forks = append(forks, slices.Clone(group))
		}
		group = group[:0]
	}
	err = scan(func(scanned *event.Event) bool {
		key, membership := store.GetEventKey(scanned), recordsByID[scanned.MembershipID]
		if len(group) > 0 && (key.Stream != group[0].key.Stream || key.Sequence != group[0].key.Sequence) {
			endGroup()
		}
		group = append(group, forkedEvent{key, scanned.MembershipID})
		if membership == nil {
			return true
		}
		membership.Events, membership.isRecent = append(membership.Events, key), membership.isRecent || !membership.IsErased && !s.isExpired(scanned, false)
		if leave := scanned.Body.GetCallLeave(); leave != nil {
			membership.HasLeave, membership.DeviceID = true, leave.DeviceId
		} else if entry := scanned.Body.GetCallEntry(); entry != nil && entry.Revision == 0 {
			membership.HasJoin = true
		}
		return true
	})
	endGroup()
	for _, next := range slices.Concat(forks...) {
		if membership := recordsByID[next.membershipID]; membership != nil {
			membership.isForked = true
		}
	}
	return forks, err
}

func (s *sweep) deleteBatch(ctx context.Context, batch Batch) error {
	kept, err := s.engine.DeleteRecords(ctx, batch)
	if err == nil {
		s.deletedCount += len(batch.Records) - len(kept)
		s.recordKept(kept)
	}
	return err
}

func (s *sweep) recordKept(kept []*MembershipRecord) {
	for _, membership := range kept {
		if membership.IsErased {
			s.unfinished[s.erasures[event.GetServerName(membership.UserID)][HashUserID(membership.UserID)]] = true
		}
	}
}
