package edge

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// MinWindowSize is the requests that an edge may always have at the core. The core must acknowledge before it has handled that many.
	MinWindowSize = 4
	// targetCoreDelay is how long the requests of a full window wait for the event loop. It outlasts a finalisation of a large server.
	targetCoreDelay = 200 * time.Millisecond
	// maxWindowGrowth bounds the factor by which the window grows in one round trip, since a few cheap requests predict little.
	maxWindowGrowth = 8
	// maxRoundTrip bounds what counts as the link's own latency.
	maxRoundTrip = time.Second
)

// requestWindow bounds the requests that an edge has sent and the core has not handled. Its size is the core's rate for this
// edge, multiplied by the round trip plus targetCoreDelay. So it limits no core that keeps up, and a slow one gets a short queue.
// See journal/decisions/failures/request-window.md.
type requestWindow struct {
	// isUnlimited is set for a core that acknowledges nothing.
	isUnlimited bool
	size        int
	// resumeSize is the last CoreBatch.resume_window_size. extraCount is the requests in flight that only it has admitted.
	resumeSize, extraCount int
	// inFlight has the requests after the first handledCount, oldest first.
	inFlight     []sentRequest
	handledCount uint64
	minLatency   time.Duration
}

type sentRequest struct {
	sentAt clock.Time
	// inFlightCount includes this request.
	inFlightCount int
	isExtra       bool
}

func newRequestWindow(isUnlimited bool) requestWindow {
	return requestWindow{isUnlimited: isUnlimited, size: MinWindowSize, minLatency: maxRoundTrip}
}

// hasCapacity gives resumes the larger of the two sizes, since a latency can have other causes than the requests. They take no slot from a leave.
func (w *requestWindow) hasCapacity(class requestClass) bool {
	switch class {
	case leaveClass:
		return len(w.inFlight)-w.extraCount < w.size
	case resumeClass:
		return len(w.inFlight) < max(w.size, w.resumeSize)
	default:
		return len(w.inFlight) < w.size
	}
}

func (w *requestWindow) recordRequest(class requestClass, now clock.Time) {
	if w.isUnlimited {
		return
	}
	isExtra := class == resumeClass && len(w.inFlight) >= w.size
	if isExtra {
		w.extraCount++
	}
	w.inFlight = append(w.inFlight, sentRequest{now, len(w.inFlight) + 1, isExtra})
}

// acknowledgeRequests takes the number of requests that the core has handled since the link began.
func (w *requestWindow) acknowledgeRequests(handledCount uint64, now clock.Time) {
	if handledCount <= w.handledCount || len(w.inFlight) == 0 {
		return
	}
	count := min(handledCount-w.handledCount, uint64(len(w.inFlight)))
	last := w.inFlight[count-1]
	for _, handled := range w.inFlight[:count] {
		if handled.isExtra {
			w.extraCount--
		}
	}
	w.inFlight, w.handledCount = w.inFlight[count:], w.handledCount+count
	// The core has handled last.inFlightCount requests within latency.
	latency := max(now.Sub(last.sentAt), time.Microsecond)
	w.minLatency = min(w.minLatency, latency)
	growth := min(float64(w.minLatency+targetCoreDelay)/float64(latency), maxWindowGrowth)
	w.size = max(int(float64(last.inFlightCount)*growth), MinWindowSize)
}
