package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// fetchTimeout is how long a peer that listed missing records may take to serve a chunk before another peer is
	// asked, and before a server that has no other evidence of a loss stops waiting for it.
	fetchTimeout = 10 * time.Second
	// chunkTimeout is how long such a peer may take before the operator is told that it is silent. A full chunk takes
	// 134 s at 0.25 Mbit/s, and the mirrors may share that link.
	chunkTimeout = 5 * time.Minute
)

// sourceState is the owner's side of a link to a peer that may hold records which the owner lacks.
type sourceState struct {
	// hasAnswered is set by an inventory that this server can read, or by countUnreadableInventories.
	hasAnswered bool
	// isUnreadable is set if the first inventory had segments, and none was sealed with this server's key.
	isUnreadable bool
	// listedCopy is from the latest inventory.
	listedCopy heardCopy
	// segments has the authentic earlier segments of the inventory, in replay order, less a prefix
	// that is known to be in the store.
	segments []listedSegment
	// requested is the latest fetch. fetchedAt is when it was sent, or zero once it is answered.
	requested []missingRange
	fetchedAt clock.Time
	// result answers that fetch, and waits for the recovery goroutine.
	result *pb.MirrorFetchResult
	// isFaulty is set when the peer has answered a fetch with no records or invalid ones. It is not asked again on
	// this link.
	isFaulty bool
	// hasServedRecords is set by an authentic record that the store lacked.
	hasServedRecords bool
	probe            probeState
}

type listedSegment struct {
	header      segmentHeader
	recordCount uint64
}

func (m *Mirror) handleInventory(s *session, inventory *pb.MirrorInventory) error {
	counts := recordCounts{}
	var segments []listedSegment
	var headerError error
	for _, segment := range inventory.GetSegments() {
		incarnation, err := decodeIncarnation(segment.GetIncarnation())
		if err != nil {
			return err
		}
		counts[incarnation] = segment.GetRecordCount()
		if header, err := m.openHeader(incarnation, segment.GetSealedHeader()); err != nil {
			headerError = err
		} else {
			segments = append(segments, listedSegment{header, segment.GetRecordCount()})
		}
	}
	if headerError != nil {
		m.options.Logger.Error("a mirror holds segments that this server cannot read; was the key file replaced?", "peer", s.name, "error", headerError)
	}
	isReadable := headerError == nil || len(segments) > 0
	slices.SortFunc(segments, func(a, b listedSegment) int { return a.header.compare(b.header) })

	m.mutex.Lock()
	defer m.mutex.Unlock()
	segments = slices.DeleteFunc(segments, func(segment listedSegment) bool { return segment.header.incarnation == m.log.current.Incarnation })
	if claimed := counts[m.log.current.Incarnation]; claimed > m.log.durableCount {
		return fmt.Errorf("it lists %d records of the current segment, which has %d", claimed, m.log.durableCount)
	}
	if s.push.sent == nil {
		m.startPushes(s, counts)
		m.startPurgeQueries(s)
		m.copyVersions[s.name] = inventory.GetDirectoryVersion()
		s.source.hasAnswered, s.source.isUnreadable, s.source.segments = isReadable, !isReadable, segments
		m.countUnreadableInventories()
		if lost := slices.DeleteFunc(slices.Clone(segments), m.log.hasSegment); len(lost) > 0 {
			m.lostSegments[s.name] = lost
		}
	}
	s.source.listedCopy = heardCopy{copyFlags{inventory.GetIsComplete(), inventory.GetMayBeOld()}, inventory.GetDirectoryVersion()}
	m.hasLostRecords = m.hasLostRecords || !m.isDrained(s)
	m.hasSeenCompleteCopy = m.hasSeenCompleteCopy || inventory.GetIsComplete() && isReadable && slices.Contains(m.chosen, s.name)
	m.recoverySignal.raise()
	return nil
}

// countUnreadableInventories counts each as an answer, unless the key file may be the wrong one: the database is
// missing, and no record has been read with that key. The caller must hold m.mutex.
func (m *Mirror) countUnreadableInventories() {
	if m.needsRestore && len(m.log.earlier) == 0 {
		return
	}
	for _, s := range m.sessions {
		s.source.hasAnswered = s.source.hasAnswered || s.source.isUnreadable
	}
}

func (m *Mirror) handleFetchResult(s *session, result *pb.MirrorFetchResult) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	probe, expectsChunk := &s.source.probe, s.source.fetchedAt != 0 && s.source.result == nil
	switch {
	case probe.isSent && !probe.isAnswered && (!expectsChunk || probe.isMatch(result)):
		probe.isAnswered, probe.result = true, result
	case !expectsChunk:
		return errors.New("no fetch is outstanding")
	default:
		s.source.result = result
	}
	m.recoverySignal.raise()
	return nil
}

// isDrained reports whether the store has every record that s listed. The caller must hold m.mutex.
func (m *Mirror) isDrained(s *session) bool {
	source := &s.source
	for len(source.segments) > 0 && m.log.hasSegment(source.segments[0]) {
		source.segments = source.segments[1:]
	}
	return source.hasAnswered && len(source.segments) == 0
}

// recovery is the state of the one goroutine that fetches and replays. It runs for as long as the
// server does, because a mirror may answer late.
type recovery struct {
	*Mirror
	// progressedAt is when a fetch last brought a new record, or else when fetching became possible.
	progressedAt  clock.Time
	replayedCount uint64
	// staged has the records of each segment that store.FetchedRecords has.
	staged map[event.Incarnation]missingRange
}

// advance replays the results that have arrived, fetches more, and ends recovery when it can.
func (r *recovery) advance() error {
	if err := r.checkProbes(); err != nil {
		return err
	}
	for {
		source, result := r.takeResult()
		if source == nil {
			break
		}
		if err := r.replayResult(source, result); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	// A link's handshake installs the peer's directory if that is newer, and it may choose other mirrors.
	r.followDirectory()
	r.countUnreadableInventories()
	r.recordHeardCopies()
	// A database that was restored from a backup has earlier segments, so it can start without any mirror.
	lacksSource := r.needsRestore && len(r.chosen) == 0 && len(r.log.earlier) == 0
	r.fetchMissing(nil)
	canFinish := !r.isRecovered() && r.canFinish()
	r.releaseFormerMirrors()
	r.mutex.Unlock()
	if lacksSource {
		return ErrNoMirror
	}
	if canFinish {
		return r.finish()
	}
	if r.isRecovered() {
		return cmp.Or(r.checkLateEvidence(), r.advanceStaging())
	}
	return nil
}

func (r *recovery) takeResult() (*session, *pb.MirrorFetchResult) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.sessions {
		if result := s.source.result; result != nil {
			s.source.result, s.source.fetchedAt = nil, 0
			return s, result
		}
	}
	return nil, nil
}

// haveMirrorsAnswered reports whether every mirror has sent its inventory. The caller must hold r.mutex.
func (r *recovery) haveMirrorsAnswered() bool {
	return !slices.ContainsFunc(r.chosen, func(name string) bool { return r.sessions[name] == nil || !r.sessions[name].source.hasAnswered })
}

// canFinish reports whether recovery may end, by the rules in README.md. The caller must hold r.mutex.
func (r *recovery) canFinish() bool {
	haveAllAnswered := r.haveMirrorsAnswered()
	if !haveAllAnswered && !r.isPastTimeout {
		return false
	}
	if r.options.Clock.Now().Sub(r.progressedAt) < fetchTimeout {
		for name, s := range r.sessions {
			if s.source.hasAnswered && !s.source.isFaulty && !r.isDrained(s) && !r.options.LateReplays.isDeferred(name, r.options.Clock.Now()) {
				return false
			}
		}
	}
	_, neededCount := r.listAwaitedServers()
	return neededCount == 0 && (!r.needsRestore || !r.isRestoreEmpty() && !r.isAwaitingCompleteCopies())
}

func (r *recovery) finish() error {
	// Only this goroutine changes needsRestore.
	isRestore := r.needsRestore
	if isRestore {
		batch := r.options.Store.NewBatch()
		batch.SetRestoreTime(r.options.Clock.WallTime())
		r.recordPossibleLoss(batch)
		if err := cmp.Or(r.options.Store.Apply(batch), r.options.Store.FinishRestore()); err != nil {
			return err
		}
	}
	r.options.Logger.Info("recovery from mirrors ended", "record_count", r.replayedCount, "is_restore", isRestore)
	r.mutex.Lock()
	r.needsRestore, r.hasHeardAllHolders = false, isRestore
	if isRestore {
		r.skipDepths()
	} else {
		clear(r.abandoned) // The operator may have assumed that the disk is not old.
	}
	r.mutex.Unlock()
	close(r.recovered)
	r.stateSignal.raise()
	r.pushSignal.raise()
	r.syncSignal.raise()
	return nil
}
