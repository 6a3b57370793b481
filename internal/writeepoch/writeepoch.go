// Package writeepoch keeps an API write that its client has given up from undoing that client's later writes.
//
// Such a write can wait in a socket's buffer, a proxy or a paused node for minutes. So each write states its client's
// epoch, which rises after every write with an unknown result, and a server refuses one from before the latest epoch
// that it has seen. The query carries it, because the CORS policy of release 0.2 forbids a new header.
package writeepoch

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
)

const (
	// StaleHeader marks the refusal of a write for its epoch. A client that still awaits the write repeats it with the current one.
	StaleHeader = "Rollcall-Stale-Epoch"

	clientParameter, epochParameter, requestParameter = "client", "epoch", "request"
	// minClientCount is how many of the latest clients, and of the latest requests, a Table keeps at least. It needs no client that has had no failure.
	minClientCount = 1 << 16
)

var readProcedurePattern = regexp.MustCompile(`/(Get|List|Watch|Compare|Diagnose)\w+$`)

// IsWrite reports whether the procedure at path can change anything.
func IsWrite(path string) bool { return !readProcedurePattern.MatchString(path) }

// Counter is the epoch of one client. It is safe for concurrent use.
type Counter struct {
	clientID string
	epoch    atomic.Uint64
}

// NewCounter returns the Counter of a new client.
func NewCounter() *Counter { return &Counter{clientID: rand.Text()} }

// BeginWrite returns the query of a write, and the function to call if its result is unknown.
func (c *Counter) BeginWrite() (query string, abandon func()) {
	epoch := c.epoch.Load()
	values := url.Values{clientParameter: {c.clientID}, epochParameter: {strconv.FormatUint(epoch, 10)}}
	return values.Encode(), func() { c.epoch.CompareAndSwap(epoch, epoch+1) }
}

// ErrSuperseded marks a write from before the latest epoch of its client.
var ErrSuperseded = errors.New("the request was not executed, because it arrived after a later request of the same client that followed a failure")

// ErrDuplicate marks a write whose request ID has been seen. A browser sends a POST again if its connection is reset.
var ErrDuplicate = errors.New("the request arrived twice, and its first copy may or may not have taken effect")

// Table has the latest epoch of each client. It is safe for concurrent use.
type Table struct {
	mutex            sync.Mutex // guards the fields below
	epochs, requests boundedMap
}

// boundedMap keeps at least the minClientCount keys that were set last.
type boundedMap struct {
	// recent replaces older when it is full.
	recent, older map[[sha256.Size]byte]uint64
}

// raiseValue sets the value of key to at least value, and returns its previous one. That of an absent key is 0.
func (m *boundedMap) raiseValue(key string, value uint64) (previous uint64) {
	digest := sha256.Sum256([]byte(key))
	previous = max(m.recent[digest], m.older[digest])
	if value > 0 && value >= previous {
		if m.recent == nil || len(m.recent) == minClientCount {
			m.older, m.recent = m.recent, map[[sha256.Size]byte]uint64{}
		}
		m.recent[digest] = value
	}
	return previous
}

// AdmitWrite records the epoch in the query of a write by userID. It returns ErrSuperseded, ErrDuplicate, or an error for a malformed epoch.
func (t *Table) AdmitWrite(userID string, query url.Values) error {
	clientID, text := query.Get(clientParameter), query.Get(epochParameter)
	if clientID == "" && text == "" {
		return nil
	}
	epoch, err := strconv.ParseUint(text, 10, 64)
	if err != nil || clientID == "" {
		return fmt.Errorf("the query needs both a %s and a decimal %s, but has %.40q and %.40q", clientParameter, epochParameter, clientID, text)
	}
	key := userID + "\x00" + clientID
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// This check is first, because a client repeats a write after ErrSuperseded.
	if requestID := query.Get(requestParameter); requestID != "" && t.requests.raiseValue(key+"\x00"+requestID, 1) > 0 {
		return ErrDuplicate
	}
	if t.epochs.raiseValue(key, epoch) > epoch {
		return ErrSuperseded
	}
	return nil
}
