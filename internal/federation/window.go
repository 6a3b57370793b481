package federation

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// initialWindowSize is sent before the path's rate is known. P1: it drains in 4.1 s at 64 kbit/s.
	initialWindowSize = 32 << 10
	// secondWindowSize follows once most of an initial window has arrived in one round trip with little delay. It
	// stays for secondWindowLifetime, since each burst that exceeds the window delays a join by a round trip.
	secondWindowSize     = 256 << 10
	secondWindowLifetime = 2 * time.Second
	// The same burst on LaneKeys means that the link carries a large call, whose replies to each joiner are such a burst.
	// That lane then keeps keyWindowSize, also while the link is quiet, until a probe shows delay. See journal/decisions/keys/key-replies.md.
	keyWindowSize     = 128 << 10
	keyWindowLifetime = 3 * time.Minute
	minWindowSize     = 8 << 10
	// eventWindowSize is what LaneEvents may have in flight until a probe shows delay. A restriction waits for it: 4.1 s at 256 kbit/s.
	eventWindowSize = 128 << 10
	// maxWindowGain bounds the growth per round trip, because the burst allowance of a rate limiter
	// looks like a fast path.
	maxWindowGain = 4
	// laneReserve is what each lane may have in flight whatever the others do. A small message
	// therefore never waits for the window, and no lane starves.
	laneReserve = 4 << 10
	// minBacklogRate, in bytes a second, gives the smaller reserve of LaneMirrorBacklog, for which nothing waits.
	minBacklogRate = 2000
	// probeSpacing is the number of bytes after which a write asks for an acknowledgement. It is
	// below laneReserve, and each write on LaneMirrorBacklog asks for one, so a lane that is blocked always awaits one.
	probeSpacing = 2 << 10
	// probeInterval keeps the measured round trip of a quiet link current.
	probeInterval = 4 * time.Second
	// requestedProbeInterval replaces it while the round trip may decide about the path.
	requestedProbeInterval = 500 * time.Millisecond

	// A longer path looks like a queue. A window that has seen delay for this long, or for this many
	// round trips if that is longer, drains to measure the empty path again.
	baselineLifetime       = 5 * time.Second
	baselineRoundTripCount = 32

	// The window aims at a queueing delay of one round trip, within these bounds.
	minTargetDelay = 300 * time.Millisecond
	maxTargetDelay = time.Second

	// A path that slows down under a large window holds events behind all of it. Past this delay,
	// a new connection is faster than waiting.
	congestedDelay = 3 * time.Second
	// acknowledgementTimeout bounds the probes that a peer leaves unanswered.
	acknowledgementTimeout = time.Minute
)

var errCongested = errors.New("link is congested")

// laneSizes is a number of bytes for each lane.
type laneSizes [laneCount]int64

func (s *laneSizes) computeTotal() (total int64) {
	for _, size := range s {
		total += size
	}
	return total
}

type probe struct {
	sentAt clock.Time
	sent   laneSizes
	// acked is the bytes that were acknowledged at sentAt.
	acked laneSizes
	// sendDuration is how long it took to send the bytes that were in flight at sentAt.
	sendDuration time.Duration
	// isBaseline means that this link had too little in flight to have delayed the probe.
	isBaseline bool
	// exceedsInitialWindow means that a new connection would have had less in flight.
	exceedsInitialWindow bool
}

// sendWindow bounds the bytes that the lanes below LaneRestrictions have between the two applications,
// and with them the time that a restriction or an event spends behind them in sockets and middleboxes. Its
// size is the measured delivery rate times the round trip plus a target delay. It is pure.
type sendWindow struct {
	size int64
	// shareCount divides the fixed sizes, unless it is zero.
	shareCount int64
	// floorSize is the least size while probes show little delay: a low rate then shows low demand, not
	// low capacity.
	floorSize int64
	// eventFloorSize is the least size for LaneEvents.
	eventFloorSize int64
	// measuredSize is the size that the last sample alone supports, or zero.
	measuredSize int64
	// backlogSize is the part of measuredSize that LaneMirrorBacklog has earned by its own deliveries. So a refill starts from
	// its reserve, and never fills floorSize on a path that is too slow for it.
	backlogSize int64
	// secondWindowUntil is when low demand ends secondWindowSize.
	secondWindowUntil clock.Time
	// keyWindowUntil is when keyWindowSize ends. It is zero while that does not apply.
	keyWindowUntil clock.Time
	sent, acked    laneSizes
	unprobedSize   int64

	// probes await an acknowledgement. The first has the number ackedProbeCount+1.
	probes                 []probe
	ackedProbeCount        int64
	lastProbeAt, lastAckAt clock.Time
	isProbeDue             bool

	// baseTransit is the one-way delay of an empty path plus the offset between the two clocks.
	// One-way delay keeps a backlog in the other direction from shrinking this window.
	baseTransit   time.Duration
	baseRoundTrip time.Duration
	roundTrip     time.Duration
	baselineAt    clock.Time
	// shortPeak and longPeak last for requestedProbeInterval and longPeakLifetime.
	shortPeak, longPeak roundTripPeak
	// isDraining makes all windowed lanes share one laneReserve, and gives LaneEvents another, until a probe gives a new baseline.
	isDraining bool
}

// setShareCount makes w one of count windows that may cross one path, and together send no more than one before they have measured it.
func (w *sendWindow) setShareCount(count int) {
	w.shareCount = int64(count)
	w.forgetCapacity()
}

func (w *sendWindow) getShare(size int64) int64 { return max(size/max(w.shareCount, 1), laneReserve) }

// forgetCapacity returns to the size that is safe on an unknown path.
func (w *sendWindow) forgetCapacity() {
	w.size, w.floorSize, w.secondWindowUntil, w.isDraining = w.getShare(initialWindowSize), w.getShare(initialWindowSize), 0, false
	w.measuredSize, w.backlogSize, w.keyWindowUntil, w.eventFloorSize = 0, 0, 0, eventWindowSize
}

// beginBatch returns how many bytes the next write should carry. A quarter of the window keeps
// acknowledgements arriving while the rest is in flight.
func (w *sendWindow) beginBatch(now clock.Time) int64 {
	keyWindowUntil := w.keyWindowUntil
	if len(w.probes) == 0 && now.Sub(w.lastAckAt) > w.getTargetDelay() {
		w.forgetCapacity() // The path may have changed since it was measured.
	}
	if w.keyWindowUntil = keyWindowUntil; now >= keyWindowUntil {
		w.keyWindowUntil = 0
	}
	return min(max(w.size/4, laneReserve), maxBatchSize)
}

// getAllowance returns how many more bytes lane may send now, which may be negative.
func (w *sendWindow) getAllowance(lane Lane) int64 {
	switch {
	case lane == LaneRestrictions:
		return math.MaxInt64
	case lane == LaneEvents && w.isDraining:
		return laneReserve - w.getEventFlightSize()
	case lane == LaneEvents:
		return max(w.size, w.eventFloorSize) - w.getEventFlightSize() // No other lane delays it.
	case w.isDraining && lane == LaneMirrorBacklog:
		return w.getBacklogReserve() - w.getBacklogFlightSize()
	case w.isDraining:
		return laneReserve - w.getWindowedFlightSize()
	case lane == LaneMirrorBacklog:
		spareSize := min(w.size, w.measuredSize) - w.getFlightSize()
		return max(min(spareSize, w.backlogSize-w.getBacklogFlightSize()), w.getBacklogReserve()-w.getBacklogFlightSize())
	}
	size := w.size
	if lane == LaneSealed {
		size /= 2 // A key always finds room.
	}
	if lane == LaneKeys && w.keyWindowUntil != 0 {
		size = max(size, w.getShare(keyWindowSize))
	}
	return max(size-w.getFlightSize(), laneReserve-(w.sent[lane]-w.acked[lane]))
}

func (w *sendWindow) recordSent(lane Lane, size int64) {
	w.sent[lane] += size
	w.unprobedSize += size
	if lane == LaneMirrorBacklog && size > 0 {
		w.unprobedSize = max(w.unprobedSize, probeSpacing)
	}
}

// requestProbe ends the next write with a probe, and reports false instead if the last one is recent.
func (w *sendWindow) requestProbe(now clock.Time) bool {
	w.isProbeDue = now.Sub(w.lastProbeAt) >= requestedProbeInterval
	return w.isProbeDue
}

// endBatch returns the number of the probe that must end the write, or 0 if none is due.
func (w *sendWindow) endBatch(now clock.Time) int64 {
	if w.unprobedSize < probeSpacing && now.Sub(w.lastProbeAt) < probeInterval && !w.isProbeDue {
		return 0
	}
	flightSize := w.getFlightSize()
	// A backlog keeps laneReserve and a frame header in flight during a drain, so the limit is not divided by shareCount.
	isDrained := w.isDraining && max(w.getWindowedFlightSize(), w.getEventFlightSize()) <= minWindowSize
	// A refill lasts, so one that counted as an empty path would keep laneReserve queued on a thin one.
	isEmpty := flightSize <= laneReserve && w.getBacklogFlightSize() == 0
	w.probes = append(w.probes, probe{
		sentAt: now, sent: w.sent, acked: w.acked, isBaseline: isEmpty || isDrained,
		exceedsInitialWindow: (w.size > w.getShare(initialWindowSize) || w.keyWindowUntil != 0) && w.getWindowedFlightSize() > w.getShare(initialWindowSize)+laneReserve,
	})
	w.probes[len(w.probes)-1].sendDuration = now.Sub(w.probes[0].sentAt)
	w.unprobedSize, w.lastProbeAt, w.isProbeDue = 0, now, false
	return w.ackedProbeCount + int64(len(w.probes))
}

// observeAck resizes the window. receivedAt is the arrival of probe number on the peer's clock.
func (w *sendWindow) observeAck(number int64, receivedAt, now clock.Time) error {
	index := number - w.ackedProbeCount - 1
	if index < 0 || index >= int64(len(w.probes)) {
		return fmt.Errorf("%w: acknowledgement of probe %d, which is not outstanding", errProtocol, number)
	}
	acked := w.probes[index]
	transit, roundTrip := receivedAt.Sub(acked.sentAt), max(now.Sub(acked.sentAt), time.Microsecond)
	if acked.isBaseline || w.ackedProbeCount == 0 {
		w.baseTransit, w.baseRoundTrip, w.baselineAt, w.isDraining = transit, roundTrip, now, false
	}
	w.baseTransit, w.baseRoundTrip = min(w.baseTransit, transit), min(w.baseRoundTrip, roundTrip)
	w.probes, w.ackedProbeCount, w.acked, w.lastAckAt, w.roundTrip = w.probes[index+1:], number, acked.sent, now, roundTrip
	w.shortPeak.addSample(roundTrip, requestedProbeInterval, now)
	w.longPeak.addSample(roundTrip, longPeakLifetime, now)

	// A queue on the return path releases acknowledgements together, faster than their bytes were sent.
	share, queueDelay := float64(roundTrip)/float64(max(roundTrip, acked.sendDuration)), min(transit-w.baseTransit, roundTrip)
	w.resize(int64(share*float64(w.acked.computeTotal()-acked.acked.computeTotal())), queueDelay, now)
	w.backlogSize = int64(w.computeGain(queueDelay) * share * float64(w.acked[LaneMirrorBacklog]-acked.acked[LaneMirrorBacklog]))
	if queueDelay >= w.getTargetDelay()/2 {
		w.keyWindowUntil, w.eventFloorSize = 0, 0
	} else if share*float64(w.acked[LaneKeys]-acked.acked[LaneKeys]) >= float64(w.getShare(initialWindowSize))*3/4 && w.measuredSize >= w.getShare(keyWindowSize)*3/4 {
		w.keyWindowUntil = now.Add(keyWindowLifetime)
	}
	return nil
}

// resize applies one sample: deliveredSize bytes arrived during w.roundTrip, of which the probe spent
// queueDelay in queues on its way out.
func (w *sendWindow) resize(deliveredSize int64, queueDelay time.Duration, now clock.Time) {
	targetDelay, gain := w.getTargetDelay(), w.computeGain(queueDelay)
	w.measuredSize = int64(gain * float64(deliveredSize))
	size := max(w.measuredSize, w.getShare(minWindowSize))
	switch {
	case w.isDraining:
	case queueDelay < targetDelay/2:
		w.size = max(size, w.floorSize)
		if deliveredSize < w.floorSize*3/4 {
			w.size = w.floorSize // Traffic that fits it must not leave a larger window open for a new cap.
		}
		if deliveredSize >= w.getShare(initialWindowSize)*3/4 && gain == maxWindowGain && w.floorSize == w.getShare(initialWindowSize) {
			w.secondWindowUntil = now.Add(secondWindowLifetime)
		}
		if now < w.secondWindowUntil {
			w.size = max(w.size, w.getShare(secondWindowSize))
		}
	case now.Sub(w.baselineAt) > max(baselineLifetime, baselineRoundTripCount*w.baseRoundTrip):
		w.floorSize, w.secondWindowUntil, w.isDraining = min(size, w.getShare(initialWindowSize)), 0, true
	default:
		w.size, w.secondWindowUntil = size, 0
	}
}

func (w *sendWindow) computeGain(queueDelay time.Duration) float64 {
	return min(float64(w.roundTrip-queueDelay+w.getTargetDelay())/float64(w.roundTrip), maxWindowGain)
}

// checkProgress returns errCongested if the link should be replaced. Time before since is ignored.
func (w *sendWindow) checkProgress(since, now clock.Time) error {
	if len(w.probes) == 0 {
		return nil
	}
	delay := now.Sub(max(w.probes[0].sentAt, since)) - w.baseRoundTrip
	if delay > acknowledgementTimeout || delay > congestedDelay && slices.ContainsFunc(w.probes, func(sent probe) bool { return sent.exceedsInitialWindow }) {
		return fmt.Errorf("%w: %d bytes are in flight, the oldest for %v", errCongested, w.getFlightSize(), delay.Round(time.Millisecond))
	}
	return nil
}

// getPeakRoundTrip is the last round trip, or a longer one just before it: a queue on the return path releases acknowledgements together.
func (w *sendWindow) getPeakRoundTrip(now clock.Time) time.Duration {
	return max(w.roundTrip, w.shortPeak.getValue(now))
}

// getPendingRoundTrip is getPeakRoundTrip, or the wait of an unanswered probe if that is longer. Time before since is ignored.
func (w *sendWindow) getPendingRoundTrip(since, now clock.Time) time.Duration {
	if len(w.probes) == 0 {
		return w.getPeakRoundTrip(now)
	}
	return max(w.getPeakRoundTrip(now), now.Sub(max(w.probes[0].sentAt, since)))
}

func (w *sendWindow) getFlightSize() int64 { return w.sent.computeTotal() - w.acked.computeTotal() }

func (w *sendWindow) getBacklogReserve() int64 {
	return int64(minBacklogRate * w.getTargetDelay().Seconds())
}

func (w *sendWindow) getBacklogFlightSize() int64 {
	return w.sent[LaneMirrorBacklog] - w.acked[LaneMirrorBacklog]
}

func (w *sendWindow) getEventFlightSize() int64 { return w.sent[LaneEvents] - w.acked[LaneEvents] }

func (w *sendWindow) getWindowedFlightSize() int64 {
	return w.getFlightSize() - w.getEventFlightSize() - (w.sent[LaneRestrictions] - w.acked[LaneRestrictions])
}

func (w *sendWindow) getTargetDelay() time.Duration {
	return min(max(w.baseRoundTrip, minTargetDelay), maxTargetDelay)
}
