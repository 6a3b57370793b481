package keyring

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A missing key is more often late than lost, and a request for a late key adds to the load that
// delays it. See journal/decisions/keys/key-repair.md.
const (
	// requestSpacing is the time between the first two requests to one sender. It doubles up to
	// maxBackoffExponent times, until a new generation arrives.
	requestSpacing     = time.Second
	maxBackoffExponent = 3
	// requestBatchInterval is the least time between two unconditional requests. Between servers, a
	// request for one sender is twice the size of a key, and each further sender adds 8 bytes.
	requestBatchInterval = 200 * time.Millisecond
	// maxRequestedOriginAge is the age of its confirmation up to which an origin is asked for a frame's key. It exceeds a keep-alive
	// and a failover, and ends before the senders beyond a cut switch their keys.
	maxRequestedOriginAge = 10 * time.Second

	// A sender without a key is asked after twice the longest delay of a first key in the last
	// delayRetention, within these bounds. P5: the upper one leaves 3 s for the answer.
	minKeyArrivalTimeout = 3 * time.Second
	maxKeyArrivalTimeout = 7 * time.Second
	delayRetention       = 10 * time.Second

	// pacedWriteCount is the number of times that a busy server can delay a key by its pace: when it tells the
	// sender of the new member, when it forwards the key to the peer, and when it writes the key to the recipient.
	pacedWriteCount = 3
)

// requester decides which senders to ask for their keys.
type requester struct {
	// awaited has the handles of the senders that had no key, by ascending member.awaitedAt.
	awaited []uint32
	// requested and conditionallyRequested are the handles for the next requests.
	requested, conditionallyRequested []uint32
	// requestedAt is when the last unconditional request was sent.
	requestedAt clock.Time
	// raisedTimeout replaces minKeyArrivalTimeout before raisedUntil.
	raisedTimeout time.Duration
	raisedUntil   clock.Time
	pace          time.Duration
}

// SetPace stretches the timeouts of key requests, while the server delays its writes by pace.
func (r *requester) SetPace(pace time.Duration) { r.pace = pace }

func (r *requester) getKeyArrivalTimeout(now clock.Time) time.Duration {
	timeout := min(minKeyArrivalTimeout+pacedWriteCount*r.pace, maxKeyArrivalTimeout)
	if now < r.raisedUntil {
		return max(timeout, r.raisedTimeout)
	}
	return timeout
}

// observeNewKey runs before a generation of source is installed.
func (r *requester) observeNewKey(now clock.Time, source *member) {
	if source.newestKey == 0 && source.awaitedAt != 0 {
		timeout := min(2*now.Sub(source.awaitedAt), maxKeyArrivalTimeout)
		if source.requestCount > 0 {
			// The key was requested, so it took more than a whole timeout. The request reset awaitedAt, so the
			// computed value is too small.
			timeout = maxKeyArrivalTimeout
		}
		if timeout >= r.getKeyArrivalTimeout(now) {
			r.raisedTimeout, r.raisedUntil = timeout, now.Add(delayRetention)
		}
	}
	source.requestCount, source.requestableAt = 0, min(source.requestableAt, now.Add(requestSpacing))
}

func (r *Ring) isOtherSender(source *member) bool {
	return source.IsSender && source.ID != r.options.ID
}

// requestKeys asks source for a key that is missing, unless the backoff forbids it.
func (r *Ring) requestKeys(now clock.Time, source *member) {
	if r.isOtherSender(source) && now >= source.requestableAt {
		source.requestableAt = now.Add(requestSpacing<<source.requestCount + pacedWriteCount*r.pace)
		source.requestCount = min(source.requestCount+1, maxBackoffExponent)
		r.requested = append(r.requested, source.Handle)
	}
}

// postponeRequest replaces a request that cannot arrive. It records the miss for the diagnosis, and the backoff does not grow.
func (m *member) postponeRequest(now clock.Time) {
	if now >= m.requestableAt {
		m.requestCount, m.requestableAt = max(m.requestCount, 1), now.Add(requestSpacing)
	}
}

// requestUnconfirmedKeys asks source for the keys that it may have sent during an interruption.
func (r *Ring) requestUnconfirmedKeys(now clock.Time, source *member) {
	if r.isOtherSender(source) {
		source.requestableAt = now.Add(requestSpacing)
		r.conditionallyRequested = append(r.conditionallyRequested, source.Handle)
	}
}

// takeRequests returns the requests that are due, and when the next one is.
func (r *requester) takeRequests(now clock.Time) (requests []Request, wakeAt clock.Time) {
	take := func(handles *[]uint32, isConditional bool) {
		slices.Sort(*handles)
		requests, *handles = append(requests, Request{slices.Compact(*handles), isConditional}), nil
	}
	if len(r.conditionallyRequested) > 0 {
		take(&r.conditionallyRequested, true)
	}
	if len(r.requested) > 0 {
		if dueAt := r.requestedAt.Add(max(requestBatchInterval, r.pace)); now < dueAt {
			return requests, dueAt
		}
		take(&r.requested, false)
		r.requestedAt = now
	}
	return requests, Never
}

func (r *Ring) isKeyMissing(source *member) bool {
	return source.newestKey == 0 && r.isOtherSender(source)
}

func (r *Ring) awaitKey(now clock.Time, source *member) {
	if r.isKeyMissing(source) && source.awaitedAt == 0 {
		source.awaitedAt, r.awaited = now, append(r.awaited, source.Handle)
	}
}

// retryMissingKeys asks the senders whose first key is overdue, and returns when the next one is.
func (r *Ring) retryMissingKeys(now clock.Time) clock.Time {
	for ; len(r.awaited) > 0; r.awaited = r.awaited[1:] {
		source := r.findByHandle(r.awaited[0])
		if source == nil {
			continue
		}
		if r.isKeyMissing(source) {
			if dueAt := source.awaitedAt.Add(r.getKeyArrivalTimeout(now)); now < dueAt {
				return dueAt
			}
			if r.origins[source.originIndex].isFresh(now) {
				r.requestKeys(now, source)
			}
		}
		source.awaitedAt = 0
		r.awaitKey(now, source)
	}
	r.awaited = nil
	return Never
}
