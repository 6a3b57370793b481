package mirror

import (
	"fmt"
	"slices"
	"sync"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// fetchChunkSize is large enough for a restore to be bound by the disk instead of the round trip.
const fetchChunkSize = 4 << 20

// heldLog is this server's copy of a peer's log. It describes what is applied, not what is synced.
type heldLog struct {
	segments map[event.Incarnation]store.LogSegment
	size     uint64
	// isComplete is a stored flag. It means that at some time the owner had pushed its whole log to this copy.
	isComplete bool
	// isConfirmed is set if the owner has completed the copy since this server started. Unlike isComplete, it
	// cannot come from a disk that was rolled back.
	isConfirmed bool
	// isUnproven is a stored flag. It means that this server has rebooted, or was rolled back, since the owner last completed the copy.
	isUnproven bool
	// directoryVersion is stored with isComplete, and is that of the last complete push.
	directoryVersion uint64
}

func newHeldLog(summary store.LogSummary) *heldLog {
	held := &heldLog{segments: map[event.Incarnation]store.LogSegment{}, isComplete: summary.IsComplete, isUnproven: summary.IsUnproven, directoryVersion: summary.DirectoryVersion}
	for _, segment := range summary.Segments {
		held.segments[segment.Incarnation] = segment
		held.size += segment.Size
	}
	return held
}

// holderState is the mirror's side of a link to an owner.
type holderState struct {
	// writeMutex serialises the changes that the link's two lanes make to the held log. An honest
	// owner uses one lane at a time, so nobody waits for it. It is taken before Mirror.mutex.
	writeMutex sync.Mutex

	appliedCount, acknowledgedCount uint64
	refusal                         string
	isRefusalSent                   bool
	// announced has the flags of the latest inventory, and is nil before the first.
	announced *copyFlags
	// isInventoryStale is set if that inventory was not sent, because one of its segments has been deleted.
	isInventoryStale bool
	// These are the flags that the copy had at this link's first inventory. Later values
	// are not announced: if the owner has refilled the copy from its own disk, the copy cannot show whether that
	// disk lost records.
	wasComplete, wasConfirmed, wasUnproven bool
}

// copyFlags are the fields of MirrorInventory whose change causes another inventory.
type copyFlags struct{ isComplete, mayBeOld bool }

func (m *Mirror) handlePush(s *session, push *pb.MirrorPush) error {
	s.holder.writeMutex.Lock()
	defer s.holder.writeMutex.Unlock()
	batch := m.options.Store.NewBatch()
	m.mutex.Lock()
	held := m.held[s.name]
	if held == nil {
		held = newHeldLog(store.LogSummary{})
	}
	extended, err := extendSegments(batch, s.name, held, push.GetRuns())
	superseded := deleteSegments(batch, s.name, held, extended, push.GetSupersededIncarnations())
	size, segmentCount := held.size, len(held.segments)-len(superseded)
	for _, segment := range superseded {
		size -= segment.Size
	}
	for incarnation, segment := range extended {
		previous, isPresent := held.segments[incarnation]
		size += segment.Size - previous.Size
		if !isPresent {
			segmentCount++
		}
	}
	switch {
	case s.holder.refusal != "":
		err = nil // pushes that were in flight behind the refused one do not continue their segments
	case err == nil && size > m.options.Quota:
		s.holder.refusal = fmt.Sprintf("the log would take %d bytes, and the quota is %d", size, m.options.Quota)
	case err == nil && segmentCount > maxSegmentCount:
		s.holder.refusal = fmt.Sprintf("the log would have %d segments, and the limit is %d", segmentCount, maxSegmentCount)
	}
	isRefused := s.holder.refusal != ""
	if push.GetIsComplete() && (!held.isConfirmed || held.directoryVersion != push.GetDirectoryVersion()) {
		batch.MarkCopyComplete(s.name, push.GetDirectoryVersion())
	}
	m.mutex.Unlock()
	defer m.syncSignal.raise()
	if err != nil || isRefused {
		return err
	}

	if err := m.options.Store.Apply(batch); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.held[s.name], held.size = held, size
	for incarnation, segment := range extended {
		held.segments[incarnation] = segment
	}
	for incarnation := range superseded {
		delete(held.segments, incarnation)
	}
	if push.GetIsComplete() {
		held.isComplete, held.isConfirmed, held.isUnproven, held.directoryVersion = true, true, false, push.GetDirectoryVersion()
	}
	s.holder.appliedCount++
	return nil
}

// extendSegments writes runs to batch, and returns the segments of held as they will be.
func extendSegments(batch *store.Batch, owner string, held *heldLog, runs []*pb.MirrorRun) (map[event.Incarnation]store.LogSegment, error) {
	extended := map[event.Incarnation]store.LogSegment{}
	for _, run := range runs {
		incarnation, err := decodeIncarnation(run.GetIncarnation())
		if err != nil {
			return nil, err
		}
		segment := held.segments[incarnation]
		_, isRepeated := extended[incarnation]
		switch {
		case isRepeated || len(run.GetRecords()) == 0:
			return nil, fmt.Errorf("the run of segment %x is repeated or empty", incarnation)
		case run.GetFirstIndex() != segment.RecordCount:
			return nil, fmt.Errorf("the run of segment %x begins at %d, expected %d", incarnation, run.GetFirstIndex(), segment.RecordCount)
		case segment.RecordCount == 0 && len(run.GetRecords()[0]) > maxHeaderSize:
			return nil, fmt.Errorf("the header of segment %x has %d bytes, and the limit is %d", incarnation, len(run.GetRecords()[0]), maxHeaderSize)
		}
		segment.Incarnation = incarnation
		batch.AppendLogRecords(owner, &segment, run.GetRecords()...)
		extended[incarnation] = segment
	}
	return extended, nil
}

// deleteSegments writes the deletion of the named segments of held to batch, unless they are being extended, and returns them.
func deleteSegments(batch *store.Batch, owner string, held *heldLog, extended map[event.Incarnation]store.LogSegment, incarnations [][]byte) map[event.Incarnation]store.LogSegment {
	deleted := map[event.Incarnation]store.LogSegment{}
	for _, encoded := range incarnations {
		incarnation, err := decodeIncarnation(encoded)
		segment, isHeld := held.segments[incarnation]
		if _, isExtended := extended[incarnation]; err == nil && isHeld && !isExtended {
			batch.DeleteLogSegment(owner, incarnation)
			deleted[incarnation] = segment
		}
	}
	return deleted
}

func (m *Mirror) handleRelease(s *session) error {
	s.holder.writeMutex.Lock()
	defer s.holder.writeMutex.Unlock()
	m.mutex.Lock()
	_, isHeld := m.held[s.name]
	delete(m.held, s.name)
	s.holder.refusal, s.holder.isRefusalSent = "", false
	m.mutex.Unlock()
	if !isHeld {
		return nil
	}
	m.options.Logger.Info("deleting the mirrored log of a peer at its request", "peer", s.name)
	batch := m.options.Store.NewBatch()
	batch.DeleteLog(s.name)
	return m.options.Store.Apply(batch)
}

func (m *Mirror) handleFetch(s *session, fetch *pb.MirrorFetch) error {
	ranges := make([]recordRange, len(fetch.GetRanges()))
	for index, requested := range fetch.GetRanges() {
		incarnation, err := decodeIncarnation(requested.GetIncarnation())
		if err != nil {
			return err
		}
		ranges[index] = recordRange{incarnation, requested.GetFirstIndex(), requested.GetEndIndex()}
	}
	runs, _, err := m.readChunk(s.name, ranges, fetchChunkSize)
	if err != nil {
		return err
	}
	lane := federation.LaneMirrorBacklog
	if fetch.GetIsUrgent() {
		lane = federation.LaneMirror
	}
	s.send(lane, &pb.MirrorMessage{Body: &pb.MirrorMessage_FetchResult{FetchResult: &pb.MirrorFetchResult{Runs: runs}}})
	return nil
}

// statement is an inventory or an acknowledgement that describes applied writes. It may be sent only after those
// writes are synced.
type statement struct {
	session *session
	message *pb.MirrorMessage
}

// sendStatements sends inventories and acknowledgements. All that are due share one fsync.
func (m *Mirror) sendStatements() error {
	statements, needsSync := m.composeStatements()
	// The marker then shows a rollback of the copies, even if this server's own log has had no record since the snapshot.
	if slices.ContainsFunc(statements, func(next statement) bool { return next.message.GetAcknowledgement() != nil }) {
		m.acknowledgementCount++
		batch := m.options.Store.NewBatch()
		batch.PutAcknowledgementCount(m.acknowledgementCount)
		if err := m.options.Store.Apply(batch); err != nil {
			return err
		}
	}
	if needsSync {
		if err := m.options.Store.Sync(); err != nil {
			return err
		}
		logMarkerError(m.options.Logger, m.options.Marker.SetAcknowledgementCount(m.acknowledgementCount))
	}
	for _, next := range statements {
		if err := m.addHeaders(next.session.name, next.message.GetInventory()); err == nil {
			next.session.send(federation.LaneMirror, next.message)
		} else if !m.rescheduleStaleInventory(next.session, next.message.GetInventory()) {
			next.session.link.Close(err)
		}
	}
	return nil
}

func (m *Mirror) composeStatements() (statements []statement, needsSync bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, s := range m.sessions {
		state, held := &s.holder, m.held[s.name]
		if state.announced == nil && held != nil {
			state.wasComplete, state.wasConfirmed, state.wasUnproven = held.isComplete, held.isConfirmed, held.isUnproven
		}
		flags := copyFlags{isComplete: state.wasConfirmed || state.wasComplete && m.hasCheckedDisk()}
		flags.mayBeOld = held != nil && (state.wasUnproven || !flags.isComplete && (m.needsRestore || !state.wasComplete))
		if state.announced == nil || *state.announced != flags || state.isInventoryStale {
			state.announced, state.isInventoryStale = &flags, false
			inventory := &pb.MirrorInventory{IsComplete: flags.isComplete, MayBeOld: flags.mayBeOld}
			if held != nil {
				needsSync, inventory.DirectoryVersion = true, held.directoryVersion
				for incarnation, segment := range held.segments {
					inventory.Segments = append(inventory.Segments, &pb.MirrorSegment{Incarnation: incarnation[:], RecordCount: segment.RecordCount})
				}
			}
			statements = append(statements, statement{s, &pb.MirrorMessage{Body: &pb.MirrorMessage_Inventory{Inventory: inventory}}})
		}
		if state.appliedCount > state.acknowledgedCount || state.refusal != "" && !state.isRefusalSent {
			state.acknowledgedCount, state.isRefusalSent, needsSync = state.appliedCount, state.refusal != "", true
			acknowledgement := &pb.MirrorAcknowledgement{PushCount: state.appliedCount, Refusal: state.refusal, Quota: m.options.Quota}
			if held != nil {
				acknowledgement.HeldSize = held.size
			}
			statements = append(statements, statement{s, &pb.MirrorMessage{Body: &pb.MirrorMessage_Acknowledgement{Acknowledgement: acknowledgement}}})
		}
	}
	return statements, needsSync
}

func (m *Mirror) addHeaders(owner string, inventory *pb.MirrorInventory) (err error) {
	for _, segment := range inventory.GetSegments() {
		segment.SealedHeader, err = m.readHeader(owner, event.Incarnation(segment.GetIncarnation()))
		if err != nil {
			return err
		}
	}
	return nil
}

// rescheduleStaleInventory reports whether the owner has deleted a segment of inventory since it was composed, and then
// schedules another one.
func (m *Mirror) rescheduleStaleInventory(s *session, inventory *pb.MirrorInventory) bool {
	s.holder.writeMutex.Lock()
	defer s.holder.writeMutex.Unlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	held := m.held[s.name]
	for _, segment := range inventory.GetSegments() {
		if held == nil || held.segments[event.Incarnation(segment.GetIncarnation())].RecordCount == 0 {
			s.holder.isInventoryStale = true
			m.syncSignal.raise()
			return true
		}
	}
	return false
}

// markHeldLogsIncomplete clears isComplete of each copy that its owner has not completed since this server
// started. It is called when this server's disk lacks records of its own log: that disk was rolled back, so it
// probably lacks records of the other logs too.
func (m *Mirror) markHeldLogsIncomplete(batch *store.Batch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, s := range m.sessions {
		if s.holder.wasComplete {
			s.holder.wasComplete = false
			m.syncSignal.raise()
		}
	}
	for owner, held := range m.held {
		if held.isComplete && !held.isConfirmed {
			held.isComplete, held.directoryVersion = false, 0
			batch.SetLogComplete(owner, false)
			m.syncSignal.raise()
		}
	}
}

// heldLogs has the copies of other servers' logs, by owner.
type heldLogs map[string]*heldLog

// markUnproven runs at a start whose disk may be a snapshot. Only the owner of a copy can then show that the copy
// is not old: this server's own log may have had no record since the snapshot.
func (logs heldLogs) markUnproven(destination *store.Store) error {
	if len(logs) == 0 {
		return nil
	}
	batch := destination.NewBatch()
	for owner, held := range logs {
		if held.isComplete {
			held.isUnproven = true
			batch.MarkCopyUnproven(owner, held.directoryVersion)
		}
	}
	return destination.Apply(batch) // The sync that precedes the next marker or inventory covers the batch.
}
