package writeepoch

import (
	"cmp"
	"crypto/rand"
	"net/url"
	"os"
	"strconv"
	"sync"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A write that was superseded while its client awaited it is repeated with a margin, which grows by marginFactor with each refusal.
// maxMargin bounds what one abandoned write adds to a shared file.
const minMargin, maxMargin, marginFactor = 16, 1 << 16, 4

// ProcessCounter is shared, because a program may create a new API client for a retry.
var ProcessCounter = NewCounter()

// Counter is the epoch of one client. It is safe for concurrent use.
type Counter struct {
	mutex    sync.Mutex // guards the fields below
	clientID string
	epoch    uint64
	// replacementIDs replaces clientID at the server URLs where another party has raised its epoch.
	replacementIDs map[string]string
	// path is the argument of ShareFile, or empty after an error of that file.
	path string
}

// NewCounter returns the Counter of a new client.
func NewCounter() *Counter {
	return &Counter{clientID: rand.Text(), replacementIDs: map[string]string{}}
}

// Attempt is one transmission of a write.
type Attempt struct {
	counter             *Counter
	serverURL, clientID string
	// Only an epoch above epoch + margin supersedes the attempt, so it outlasts the failures of other writes.
	epoch, margin uint64
}

// BeginWrite returns an attempt to write to the server whose configured URL is serverURL.
func (c *Counter) BeginWrite(serverURL string) Attempt {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.newAttempt(serverURL)
}

// BeginRetry returns the attempt that follows a, after HandleStaleEpoch.
func (a Attempt) BeginRetry() Attempt {
	retry := a.counter.BeginWrite(a.serverURL)
	retry.margin = min(max(minMargin, a.margin*marginFactor), maxMargin)
	return retry
}

func (c *Counter) newAttempt(serverURL string) Attempt {
	c.abandonOrphanedWrites()
	c.syncFile(0)
	return Attempt{counter: c, serverURL: serverURL, clientID: cmp.Or(c.replacementIDs[serverURL], c.clientID), epoch: c.epoch}
}

// GetJoinEpoch returns the write_epoch of a Join that the application requests now. It is nil for epoch 0, which supersedes no write.
func (c *Counter) GetJoinEpoch(serverURL string) *pb.WriteEpoch {
	if current := c.BeginWrite(serverURL); current.epoch > 0 {
		return &pb.WriteEpoch{ClientId: current.clientID, Epoch: current.epoch}
	}
	return nil
}

// EncodeQuery returns the query of the request's URL.
func (a Attempt) EncodeQuery() string {
	query := url.Values{clientParameter: {a.clientID}, epochParameter: {strconv.FormatUint(a.epoch, 10)}}
	if a.margin > 0 {
		query.Set(marginParameter, strconv.FormatUint(a.margin, 10))
	}
	return query.Encode()
}

// Abandon must be called if the result is unknown.
func (a Attempt) Abandon() {
	c := a.counter
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if lastEpoch := a.epoch + a.margin; a.epoch <= c.epoch && c.epoch <= lastEpoch {
		increment := lastEpoch + 1 - c.epoch
		c.epoch += increment
		c.syncFile(increment)
	}
}

// HandleStaleEpoch must be called after a refusal with StaleHeader, before the next attempt. If the client has stated no later
// epoch, another party has, which supersedes every write under that ID. It then replaces the ID, and returns true.
func (a Attempt) HandleStaleEpoch() (hasReplacedID bool) {
	c := a.counter
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The comparison omits the margin, which a server may ignore.
	if current := c.newAttempt(a.serverURL); current.clientID != a.clientID || current.epoch != a.epoch {
		return false
	}
	if c.path == "" || os.Remove(c.path) != nil {
		c.replacementIDs[a.serverURL] = rand.Text()
	}
	return true
}
