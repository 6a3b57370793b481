package client

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// maxPromptAnswerDelay is the longest round trip of a connected device, and time for its server.
	maxPromptAnswerDelay = connectTimeout + 500*time.Millisecond
	// raiseInterval counts a burst of late packets once, and the late answer to each keep-alive.
	raiseInterval = limits.KeepAliveInterval - 500*time.Millisecond
	// congestionMemory is how long after the last late packet the level lasts. A path that delivers nothing has an outage.
	congestionMemory = time.Minute
	// The end of each outage raises the level too. Up to maxOutageLevel, lowLevelSpacing leaves time for a Join within limits.GracePeriod (P6).
	maxOutageLevel  = 2
	lowLevelSpacing = 3 * time.Second
	// outageSilence without any packet reduces each wait to lowLevelSpacing. P6: the server may have lost its power, and its boot leaves time for a Join.
	outageSilence = limits.GracePeriod
	// maxCongestionLevel gives a mean spacing of 22 s. Devices then send fewer packets than their keep-alives would cost.
	maxCongestionLevel = 4
)

// congestionBackoff spaces the dials on a path that delivers packets only after a second or more, because it loses or queues
// them. A dial costs many times the packets of a keep-alive there, and gives no better connection. An outage delivers nothing, and
// the kernel of a slow or paused server answers in time, so they keep the schedule that P6 and P8 need. See
// journal/decisions/failures/congestion-backoff.md. It is safe for concurrent use.
type congestionBackoff struct {
	mutex sync.Mutex // guards the fields below
	// level counts the late packets since the last prompt answer, at most one in each raiseInterval.
	level    int
	raisedAt clock.Time
	// unansweredSince has the first dial to each URL since the last TCP connection or answer.
	unansweredSince map[string]clock.Time
	// dialledURLs has the URLs of the dials above level 0. The next one to any of them waits until earliestDialAt.
	dialledURLs    []string
	earliestDialAt clock.Time
	// lastPacketAt is the time of the last frame or TCP connection.
	lastDialAt, lastPacketAt clock.Time
}

// getEarliestDialTime returns zero for a URL that has had no dial in the congestion, since its node may have another path (P8).
func (b *congestionBackoff) getEarliestDialTime(serverURL string) clock.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !slices.Contains(b.dialledURLs, serverURL) {
		return 0
	}
	return min(b.earliestDialAt, max(b.lastPacketAt.Add(outageSilence), b.lastDialAt.Add(lowLevelSpacing)))
}

// recordDial postpones the next dial. A late frame alone postpones none, since the path may have just returned from an outage.
func (b *congestionBackoff) recordDial(dialled *connection, now clock.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.unansweredSince == nil {
		b.unansweredSince = map[string]clock.Time{}
	}
	if _, isUnanswered := b.unansweredSince[dialled.serverURL]; !isUnanswered {
		b.unansweredSince[dialled.serverURL] = now
	}
	b.lastDialAt = now
	b.postponeDial(dialled, now)
}

func (b *congestionBackoff) recordTCPConnection(reached *connection, now clock.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if since, isUnanswered := b.unansweredSince[reached.serverURL]; isUnanswered && now.Sub(since) >= connectTimeout {
		b.raiseLevel(now)
		b.postponeDial(reached, now)
	}
	b.unansweredSince, b.lastPacketAt = nil, now
}

// postponeDial needs b.mutex.
func (b *congestionBackoff) postponeDial(dialled *connection, now clock.Time) {
	if b.level == 0 || now.Sub(b.raisedAt) >= congestionMemory {
		b.dialledURLs = nil
		return
	}
	if !slices.Contains(b.dialledURLs, dialled.serverURL) {
		b.dialledURLs = append(b.dialledURLs, dialled.serverURL)
	}
	if b.level > maxOutageLevel {
		mean := limits.HandshakeSpacing << (b.level - maxOutageLevel)
		b.earliestDialAt = now.Add(mean/2 + rand.N(mean))
	} else if !dialled.hasAlternative {
		b.earliestDialAt = dialled.startedAt.Add(lowLevelSpacing)
	}
}

// recordFrame takes a frame of the active connection. requestedAt is when the device sent what the frame answers, or zero.
func (b *congestionBackoff) recordFrame(requestedAt, writtenAt, now clock.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.unansweredSince, b.lastPacketAt = nil, now
	if requestedAt != 0 && now.Sub(requestedAt) < maxPromptAnswerDelay {
		b.level, b.earliestDialAt, b.dialledURLs = 0, 0, nil
	} else if now.Sub(writtenAt) > connectTimeout {
		b.raiseLevel(now)
	}
}

// raiseLevel needs b.mutex.
func (b *congestionBackoff) raiseLevel(now clock.Time) {
	switch age := now.Sub(b.raisedAt); {
	case b.level == 0 || age >= congestionMemory:
		b.level, b.raisedAt = 1, now
	case age >= raiseInterval:
		b.level, b.raisedAt = min(b.level+1, maxCongestionLevel), now
	}
}

// reset follows an event after which earlier packets say nothing about the next dial.
func (b *congestionBackoff) reset() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.level, b.earliestDialAt, b.dialledURLs, b.unansweredSince = 0, 0, nil, nil
}
