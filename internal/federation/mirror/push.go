package mirror

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// minPushInterval is the least time between two pushes to a mirror that is up to date. A push costs the mirror
	// an fsync, so a busy server's commits share one. The interval delays only acknowledgements, and does not
	// apply during a refill.
	minPushInterval = 10 * time.Millisecond
	pushChunkSize   = 256 << 10
	// pushWindowSize and maxUnacknowledgedPushCount bound what is in flight to one mirror. They cover its fsync, so that the link does not idle.
	pushWindowSize             = 16 << 20
	maxUnacknowledgedPushCount = 1024
	// maxQueuedPushSize bounds the part of them that waits in the link's queue, and so delays acknowledgements and fetches.
	maxQueuedPushSize = 2 << 20
	// maxLiveLag is the most records that a reconnected mirror may lack and still get them on LaneMirror instead
	// of the slower LaneMirrorBacklog.
	maxLiveLag = 1024
	// maxLiveRefillSize is the largest log that an empty mirror may get on LaneMirror, where it delays keys and history.
	maxLiveRefillSize = 4 << 10
)

// pushState is the owner's side of a link to a mirror. The mirror is sent the log in replay order. Pushes use
// LaneMirrorBacklog until it lacks at most maxLiveLag records or has been sent everything, which sets isLive, and LaneMirror from then on.
type pushState struct {
	// sent is what the peer has once every push arrives. It is nil until the peer's inventory.
	sent recordCounts
	// sentVersion is the ownLog.earlierVersion of the latest push that completed the copy, or -1.
	sentVersion int
	// sentDirectoryVersion is the directory of that push.
	sentDirectoryVersion uint64
	isLive               bool
	// isRefill is set if the peer's copy was empty, and the log larger than maxLiveRefillSize.
	isRefill bool
	// nextPushAt is the earliest time of the next push.
	nextPushAt clock.Time
	// inFlight has the unacknowledged pushes, oldest first. They all took the same lane.
	inFlight          []sentPush
	inFlightSize      int
	inFlightLane      federation.Lane
	acknowledgedCount uint64
	// acknowledgedAt is when acknowledgedCount last grew.
	acknowledgedAt clock.Time
	// followsRelease is set while the last message on inFlightLane is a release.
	followsRelease bool
	// isCurrent is set once the peer has acknowledged a complete copy.
	isCurrent bool
	// stopReason is set when the peer refuses pushes, or a record cannot be sent.
	stopReason string
	// heldSize and quota are from the latest acknowledgement.
	heldSize, quota uint64
	// acknowledgedSizes has the bytes acknowledged in each tick of the last second, the present one first.
	acknowledgedSizes [time.Second / tickInterval]int
}

type sentPush struct {
	ranges     []recordRange
	size       int
	isComplete bool
	// endIndex, directoryVersion and superseded apply if isComplete is set. endIndex is one more than the index of the last record
	// of this run that the mirror has after the push. superseded lists the segments that the push tells it to
	// delete.
	endIndex, directoryVersion uint64
	superseded                 []event.Incarnation
}

// runPushes sends new records to each mirror whose next push is due. Records that become durable
// before then share that push.
func (m *Mirror) runPushes(ctx context.Context) error {
	// One timer serves all mirrors, because a new nextPushAt is later than every existing one.
	var isTimerSet atomic.Bool
	handleTimer := func() {
		isTimerSet.Store(false)
		m.pushSignal.raise()
	}
	stopTimer := func() {}
	defer func() { stopTimer() }()
	return m.pushSignal.serve(ctx, func() error {
		now := m.options.Clock.Now()
		due, nextDelay := m.appendDueMirrors(make([]*session, 0, MirrorCount), now)
		if nextDelay > 0 && !isTimerSet.Load() {
			isTimerSet.Store(true)
			stopTimer = clock.AfterFunc(m.options.Clock, nextDelay, handleTimer)
		}
		for _, s := range due {
			if err := m.pushChunk(s, now); err != nil {
				return err
			}
		}
		return nil
	})
}

// appendDueMirrors appends the reachable mirrors that may be sent a push now. nextDelay is the time
// until the first of the other reachable ones may, or zero if there is none.
func (m *Mirror) appendDueMirrors(due []*session, now clock.Time) (_ []*session, nextDelay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range m.targets {
		if !m.isReachable(name) {
			continue
		}
		s := m.sessions[name]
		if delay := s.push.nextPushAt.Sub(now); delay <= 0 {
			due = append(due, s)
		} else if nextDelay == 0 || delay < nextDelay {
			nextDelay = delay
		}
	}
	return due, nextDelay
}

// requestPushes makes every durable record due for a push. The caller must hold m.mutex.
func (m *Mirror) requestPushes() {
	m.dueCount = m.log.durableCount
	m.pushSignal.raise()
}

// isReachable reports whether name is linked and accepts pushes. The caller must hold m.mutex.
func (m *Mirror) isReachable(name string) bool {
	s := m.sessions[name]
	return s != nil && s.push.stopReason == ""
}

// isPushWindowFull needs m.mutex.
func (s *session) isPushWindowFull() bool {
	queuedSize := s.push.inFlightSize
	if link, hasQueue := s.link.(federation.FlowController); hasQueue && queuedSize >= maxQueuedPushSize {
		queuedSize = link.GetQueuedSize(s.push.inFlightLane)
	}
	return queuedSize >= maxQueuedPushSize || s.push.inFlightSize >= pushWindowSize || len(s.push.inFlight) >= maxUnacknowledgedPushCount
}

// pushChunk sends s at most one push, so that a refill delays the other mirrors by one chunk at most.
func (m *Mirror) pushChunk(s *session, now clock.Time) error {
	state := &s.push
	m.mutex.Lock()
	// Before recovery has ended, the local log may be only a part of the whole.
	if !m.isRecovered() || !m.hasStoredSet() || state.sent == nil || !slices.Contains(m.targets, s.name) || s.isPushWindowFull() {
		m.mutex.Unlock()
		return nil
	}
	version, directoryVersion, endIndex := m.log.earlierVersion, m.chosenFrom.GetVersion(), m.log.baseIndex+m.log.durableCount
	missing := m.log.listMissing(state.sent, state.sentVersion != version)
	missingCount := countRecords(missing)
	state.isLive = state.isLive || !state.isRefill && len(state.inFlight) == 0 && missingCount <= maxLiveLag
	lane := federation.LaneMirrorBacklog
	if state.isLive {
		lane = federation.LaneMirror
	}
	if state.followsRelease {
		lane = state.inFlightLane
	}
	// Lanes can overtake each other, so a change of lane waits for the acknowledgements.
	mustWait := len(state.inFlight) > 0 && lane != state.inFlightLane
	isUpToDate := state.sentVersion == version && state.sentDirectoryVersion == directoryVersion &&
		(missingCount == 0 || state.isCurrent && state.sent[m.log.current.Incarnation] >= m.dueCount)
	m.mutex.Unlock()
	if mustWait || isUpToDate {
		return nil
	}

	runs, size, err := m.readChunk(store.OwnLog, missing, pushChunkSize)
	if err != nil {
		return err
	}
	pushed := sentPush{size: size, endIndex: endIndex, directoryVersion: directoryVersion}
	for index, run := range runs {
		pushed.ranges = append(pushed.ranges, recordRange{missing[index].incarnation, run.GetFirstIndex(), run.GetFirstIndex() + uint64(len(run.GetRecords()))})
	}
	pushed.isComplete = countRecords(pushed.ranges) == missingCount

	m.mutex.Lock()
	if m.log.earlierVersion != version && (len(runs) == 0 || m.log.isSuperseded(pushed.ranges[0].incarnation, pushed.ranges[0].endIndex)) {
		// A compaction has deleted the segment meanwhile.
		m.pushSignal.raise()
		m.mutex.Unlock()
		return nil
	}
	if len(runs) == 0 && missingCount > 0 {
		m.stopPushes(s, fmt.Sprintf("record %d of segment %x is missing or larger than %d bytes", missing[0].firstIndex, missing[0].incarnation, maxRecordSize))
		m.mutex.Unlock()
		return nil
	}
	for _, next := range pushed.ranges {
		state.sent[next.incarnation] = next.endIndex
	}
	push := &pb.MirrorPush{Runs: runs, IsComplete: pushed.isComplete}
	if pushed.isComplete && state.sentVersion != version && m.log.earlierVersion == version {
		pushed.superseded = m.log.listSuperseded(state.sent)
	}
	for _, incarnation := range pushed.superseded {
		delete(state.sent, incarnation)
		push.SupersededIncarnations = append(push.SupersededIncarnations, incarnation[:])
	}
	state.inFlight, state.inFlightSize, state.inFlightLane = append(state.inFlight, pushed), state.inFlightSize+size, lane
	state.followsRelease = false
	m.startSilence(s, now)
	if pushed.isComplete {
		if state.sentVersion >= 0 {
			state.nextPushAt = now.Add(minPushInterval)
		}
		state.sentVersion, state.sentDirectoryVersion, state.isLive = version, directoryVersion, true
		push.DirectoryVersion = directoryVersion
	} else {
		m.pushSignal.raise()
	}
	m.mutex.Unlock()
	s.send(lane, &pb.MirrorMessage{Body: &pb.MirrorMessage_Push{Push: push}})
	return nil
}

// startPushes sets the position of s from its first inventory. The caller must hold m.mutex.
func (m *Mirror) startPushes(s *session, counts recordCounts) {
	s.push.sent, s.push.sentVersion = counts, -1
	s.push.isRefill = len(counts) == 0 && m.log.getSize() > maxLiveRefillSize
	m.acknowledged[s.name], m.mirroredCounts[s.name] = maps.Clone(counts), 0
	m.pushSignal.raise()
}

// stopPushes stops pushing to s until its link reconnects, and logs reason. The caller must hold m.mutex.
func (m *Mirror) stopPushes(s *session, reason string) {
	if s.push.stopReason == "" {
		s.push.stopReason = reason
		delete(m.silentSince, s.name)
		m.options.Logger.Error("mirroring to a peer stopped until its link reconnects", "peer", s.name, "reason", reason)
		m.notifySignal.raise()
	}
}

func (m *Mirror) handleAcknowledgement(s *session, acknowledgement *pb.MirrorAcknowledgement) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := &s.push
	newCount := acknowledgement.GetPushCount() - state.acknowledgedCount
	if acknowledgement.GetPushCount() < state.acknowledgedCount || newCount > uint64(len(state.inFlight)) {
		return fmt.Errorf("push_count is %d, expected %d to %d", acknowledgement.GetPushCount(), state.acknowledgedCount, state.acknowledgedCount+uint64(len(state.inFlight)))
	}
	for _, pushed := range state.inFlight[:newCount] {
		state.inFlightSize, state.acknowledgedAt = state.inFlightSize-pushed.size, m.options.Clock.Now()
		state.acknowledgedSizes[0] += pushed.size
		state.isCurrent = state.isCurrent || pushed.isComplete
		for _, next := range pushed.ranges {
			m.acknowledged[s.name][next.incarnation] = next.endIndex
		}
		if pushed.isComplete {
			m.mirroredCounts[s.name], m.copyVersions[s.name] = max(m.mirroredCounts[s.name], pushed.endIndex), pushed.directoryVersion
		}
		if len(pushed.superseded) > 0 {
			m.sendPurgeQuery(s, federation.LaneMirror)
		}
		for _, incarnation := range pushed.superseded {
			delete(m.acknowledged[s.name], incarnation)
		}
	}
	state.inFlight, state.acknowledgedCount = slices.Delete(state.inFlight, 0, int(newCount)), acknowledgement.GetPushCount()
	delete(m.silentSince, s.name)
	if len(state.inFlight) > 0 {
		m.startSilence(s, m.options.Clock.Now())
	}
	state.heldSize, state.quota = acknowledgement.GetHeldSize(), acknowledgement.GetQuota()
	m.quotas[s.name] = state.quota
	if state.isCurrent {
		if recordCount := min(m.acknowledged[s.name][m.log.current.Incarnation], m.log.durableCount); recordCount > 0 {
			m.mirroredCounts[s.name] = max(m.mirroredCounts[s.name], m.log.baseIndex+recordCount)
		}
		m.notifySignal.raise()
	}
	if refusal := acknowledgement.GetRefusal(); refusal != "" {
		m.stopPushes(s, fmt.Sprintf("the mirror refused: %.200q", refusal))
	}
	m.pushSignal.raise()
	return nil
}

// releaseFormerMirrors tells the peers that hold a copy but are no longer mirrors to delete it, once this server
// and every current mirror have all the records of that copy. The caller must hold m.mutex.
func (m *Mirror) releaseFormerMirrors() {
	if !m.isRecovered() || len(m.chosen) == 0 {
		return
	}
	for _, name := range m.chosen {
		if s := m.sessions[name]; s == nil || !s.push.isCurrent || s.push.sentVersion != m.log.earlierVersion || m.isEarlierInFlight(s) {
			return
		}
	}
	for _, s := range m.sessions {
		// A released peer no longer dials, so the next run must know that it has to ask for the purge.
		_, isStored := m.purges.stored[s.name]
		// Refused pushes are never acknowledged.
		isIdle := len(s.push.inFlight) == 0 || s.push.stopReason != ""
		if isStored && len(s.push.sent) > 0 && isIdle && !slices.Contains(m.targets, s.name) && m.isDrained(s) {
			m.releaseCopy(s)
		}
	}
}

// releaseCopy tells s to delete its copy of this server's log. The caller must hold m.mutex.
func (m *Mirror) releaseCopy(s *session) {
	// The release shares a lane with the refused pushes before it and with the push after it. Otherwise the peer could
	// apply or ignore the wrong ones, and acknowledge records that it lacks.
	lane := federation.LaneMirror
	if len(s.push.inFlight) > 0 {
		lane = s.push.inFlightLane
	}
	s.send(lane, &pb.MirrorMessage{Body: &pb.MirrorMessage_Release{Release: &pb.MirrorRelease{}}})
	m.sendPurgeQuery(s, lane)
	s.push = pushState{acknowledgedCount: s.push.acknowledgedCount, inFlightLane: lane, followsRelease: true}
	m.startPushes(s, recordCounts{})
	s.source.segments = nil
}

func (m *Mirror) isEarlierInFlight(s *session) bool {
	return slices.ContainsFunc(s.push.inFlight, func(pushed sentPush) bool {
		return len(pushed.ranges) > 0 && pushed.ranges[0].incarnation != m.log.current.Incarnation
	})
}
