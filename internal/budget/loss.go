package budget

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

const (
	// lossDelay is how long after a write TCP has retransmitted it: 200 ms and a round trip.
	lossDelay = 300 * time.Millisecond
	// maxNearRoundTrip is the least round trip up to which a write is acknowledged within lossDelay, even by a device that waits 200 ms.
	maxNearRoundTrip = 80 * time.Millisecond
	// lossWindow is how long a sample counts.
	lossWindow = 300 * time.Millisecond
	// maxSampledSilence is two keep-alives. A device that has been silent for longer has no path, so a write to it is lost at any rate.
	maxSampledSilence = 2 * limits.KeepAliveInterval
	// targetSampleCount is the writes that are sampled in each measurement. Each costs two system calls.
	targetSampleCount = 64
	// Until minSuspectAccountCount accounts have lost packets, quietSkipCount writes or more separate two samples. A small
	// server would otherwise sample every write. The start and each such loss suspend that for alertDuration.
	quietSkipCount         = 7
	minSuspectAccountCount = 2
	alertDuration          = 10 * time.Second
	// The host loses packets if minLossShare of them are retransmitted, to at least minLossyAccountCount accounts. An
	// account counts once, so neither a few bad phones nor one device that withholds its acknowledgements lowers the rate.
	minLossShare         = 0.04
	minLossyAccountCount = 6
	// maxBadPathShare is the share of the samples that is left out, if their sockets have lost the most before. A host loses
	// the packets of all sockets alike, so the others show its loss, whereas a bad path keeps hitting the same sockets.
	maxBadPathShare = 0.25
)

// Socket is a connection whose retransmissions can be read.
type Socket interface {
	// ReadCounters returns zeros if the connection has none.
	ReadCounters() tcp.Counters
}

type lossSample struct {
	account string
	socket  Socket
	before  tcp.Counters
	// dueAt is when the counters are read again. lossShare is valid once socket is nil.
	dueAt     clock.Time
	lossShare float64
}

// lossSampler follows an even sample of writes.
type lossSampler struct {
	writeCount atomic.Int64
	// skipCount is the writes between two samples.
	skipCount atomic.Int64
	// alertUntil and background belong to measureLoss. alertUntil is zero before its first call.
	alertUntil clock.Time
	background backgroundLoss

	mutex   sync.Mutex // guards samples
	samples []*lossSample
}

// ObserveWrite must precede each write to socket, which belongs to account.
func (b *Budget) ObserveWrite(account string, socket Socket, now clock.Time) {
	// The stride doubles with each targetSampleCount samples, so a sudden burst costs few.
	s := &b.losses
	count, stride := s.writeCount.Add(1), s.skipCount.Load()+1
	for stride*targetSampleCount*2 < count {
		stride *= 2
	}
	if count%stride != 0 {
		return
	}
	if before := socket.ReadCounters(); before.Silence < maxSampledSilence {
		s.addSample(&lossSample{account: account, socket: socket, before: before, dueAt: now.Add(lossDelay)})
	}
}

func (s *lossSampler) addSample(sample *lossSample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.samples = append(s.samples, sample)
}

// measureLoss returns the share of packets that the host loses, or zero. One goroutine calls it.
func (s *lossSampler) measureLoss(now clock.Time) float64 {
	sampled := s.evaluateSamples(now)
	s.background.observeSamples(sampled)
	if s.alertUntil == 0 || sampled.lossyCount >= minSuspectAccountCount {
		s.alertUntil = now.Add(alertDuration)
	}
	skipCount := s.writeCount.Swap(0) / targetSampleCount
	if now >= s.alertUntil {
		skipCount = max(skipCount, quietSkipCount)
	}
	s.skipCount.Store(skipCount)
	backgroundShare := s.background.estimateShare()
	if sampled.lossyCount-int(backgroundShare*float64(sampled.accountCount)) < minLossyAccountCount || sampled.getMeanShare()-backgroundShare < minLossShare {
		return 0
	}
	return sampled.getMeanShare()
}

func (s *lossSampler) evaluateSamples(now clock.Time) lossTotals {
	s.mutex.Lock()
	var retained []*lossSample
	for _, sample := range s.samples {
		if now.Sub(sample.dueAt) < lossWindow {
			retained = append(retained, sample)
		}
	}
	s.samples = retained
	s.mutex.Unlock()

	var due []*lossSample
	var pastShares []float64
	for _, sample := range retained {
		if now >= sample.dueAt {
			due, pastShares = append(due, sample), append(pastShares, sample.getPastLossShare())
		}
	}
	slices.Sort(pastShares)
	lossByAccount := make(map[string]float64, len(due))
	for _, sample := range due {
		if sample.getPastLossShare() <= pastShares[len(due)-1-int(maxBadPathShare*float64(len(due)))] {
			sample.finish()
			lossByAccount[sample.account] = sample.lossShare
		}
	}
	lossSum, lossyCount := 0.0, 0
	for _, share := range lossByAccount {
		if share > 0 {
			lossSum, lossyCount = lossSum+share, lossyCount+1
		}
	}
	return lossTotals{accountCount: len(lossByAccount), lossyCount: lossyCount, shareSum: lossSum}
}

func (s *lossSample) getPastLossShare() float64 {
	return float64(s.before.RetransmissionCount) / float64(max(s.before.SegmentCount, 1))
}

func (s *lossSample) finish() {
	if s.socket == nil {
		return
	}
	after := s.socket.ReadCounters()
	s.socket = nil
	// A queue or earlier losses lengthen TCP's timeout, so a congested path retransmits nothing within lossDelay.
	isOverdue := after.AcknowledgementWait >= lossDelay && after.MinRoundTrip <= maxNearRoundTrip
	if after.IsRefusedLocally || isOverdue {
		s.lossShare = 1
	} else if after.RetransmissionCount > s.before.RetransmissionCount {
		lostCount := after.RetransmissionCount - s.before.RetransmissionCount
		s.lossShare = float64(lostCount) / float64(max(after.SegmentCount-s.before.SegmentCount-lostCount, lostCount))
	}
}
