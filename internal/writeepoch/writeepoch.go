// Package writeepoch keeps an API write that its client has given up from undoing that client's later writes.
//
// Such a write can wait in a socket's buffer, a proxy or a paused node for minutes. So each write states its client's
// epoch, which rises after every write with an unknown result, and a server refuses one from before the latest epoch
// that it has seen. The query carries it.
package writeepoch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"net/url"
	"regexp"
	"strconv"
	"sync"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// StaleHeader marks the refusal of a write for its epoch. A client that still awaits the write repeats it with the current one.
	StaleHeader = "Rollcall-Stale-Epoch"
	// QueryHeader replaces the URL's query, which a generated gRPC client cannot set.
	QueryHeader = "Rollcall-Write-Epoch"
	// MaxJoinClientIDLength bounds the client ID in a Join, which an edge keeps in memory.
	MaxJoinClientIDLength = 256

	clientParameter, epochParameter, requestParameter = "client", "epoch", "request"
	// marginParameter is by how much the client's epoch may exceed that of a write without superseding it.
	marginParameter = "margin"
	// minClientCount is how many of the latest clients, and of the latest requests, a Table keeps at least. It needs no client that has had no failure.
	minClientCount = 1 << 16
	// minSharedIDLength is the length from which a client ID applies to all users. Another user could guess a shorter one.
	minSharedIDLength = 16
)

var readProcedurePattern = regexp.MustCompile(`/(Get|List|Watch|Compare|Diagnose)\w+$`)

// IsWrite reports whether the procedure at path can change anything.
func IsWrite(path string) bool { return !readProcedurePattern.MatchString(path) }

// ErrSuperseded marks a write from before the latest epoch of its client.
var ErrSuperseded = errors.New("the request was not executed, because it arrived after a later request of the same client that followed a failure")

// ErrDuplicate marks a write whose request ID has been seen. A browser sends a POST again if its connection is reset.
var ErrDuplicate = errors.New("the request arrived twice, and its first copy may or may not have taken effect")

// Table has the latest epoch of each client in memory, which also covers the writes that use no store. It is safe for concurrent use.
type Table struct {
	mutex            sync.Mutex // guards the fields below
	epochs, requests boundedMap
}

// boundedMap keeps at least the minClientCount keys that were set last.
type boundedMap struct {
	// recent replaces older when it is full.
	recent, older map[Digest]uint64
}

// raiseValue is a RaiseFunc.
func (m *boundedMap) raiseValue(digest Digest, value uint64) (previous uint64) {
	previous = max(m.recent[digest], m.older[digest])
	if value > 0 && value >= previous {
		if m.recent == nil || len(m.recent) == minClientCount {
			m.older, m.recent = m.recent, map[Digest]uint64{}
		}
		m.recent[digest] = value
	}
	return previous
}

// Digest identifies a client or one of its requests.
type Digest = [sha256.Size]byte

// RaiseFunc sets the value of digest to at least value, and returns its previous one. That of an absent digest is 0.
type RaiseFunc func(digest Digest, value uint64) (previous uint64)

// Write is what one request states. The zero Write states nothing, and is always admitted.
type Write struct {
	client, request Digest
	// The write raises its client's epoch to epoch, and is superseded by one above epoch + margin.
	epoch, margin uint64
	// userID is empty for a write of the operator.
	userID string
}

// ParseWrite decodes the query of a write by userID.
func ParseWrite(userID string, query url.Values) (Write, error) {
	clientID, text := query.Get(clientParameter), query.Get(epochParameter)
	if clientID == "" && text == "" {
		return Write{}, nil
	}
	epoch, err := strconv.ParseUint(text, 10, 64)
	if err != nil || clientID == "" {
		return Write{}, fmt.Errorf("the query needs both a %s and a decimal %s, but has %.40q and %.40q", clientParameter, epochParameter, clientID, text)
	}
	write := newWrite(userID, clientID, query.Get(requestParameter), epoch)
	if text := query.Get(marginParameter); text != "" {
		if write.margin, err = strconv.ParseUint(text, 10, 64); err != nil || write.margin > math.MaxUint64-epoch {
			return Write{}, fmt.Errorf("the query's %s must be a decimal number whose sum with the %s fits in 64 bits, but is %.40q", marginParameter, epochParameter, text)
		}
	}
	return write, nil
}

func newWrite(userID, clientID, requestID string, epoch uint64) Write {
	write := Write{epoch: epoch, userID: userID}
	if len(clientID) >= minSharedIDLength {
		userID = "" // One program may hold the tokens of several users.
	}
	write.client = sha256.Sum256(fmt.Appendf(nil, "%q%q", userID, clientID))
	if requestID != "" {
		write.request = sha256.Sum256(fmt.Appendf(nil, "%q%q%q", userID, clientID, requestID))
	}
	return write
}

// RecordJoin supersedes the writes that precede stated, the write_epoch of a Join by userID, which may be nil.
func RecordJoin(userID string, stated *pb.WriteEpoch, raiseValue RaiseFunc) {
	if stated.GetEpoch() > 0 {
		raiseValue(newWrite(userID, stated.ClientId, "", stated.Epoch).client, stated.Epoch)
	}
}

func (w Write) recordAndCheck(raiseEpoch, raiseRequest RaiseFunc) error {
	// This check is first, because a client repeats a write after ErrSuperseded.
	if w.request != (Digest{}) && raiseRequest(w.request, 1) > 0 {
		return ErrDuplicate
	}
	if w.client != (Digest{}) && raiseEpoch(w.client, w.epoch) > w.epoch+w.margin {
		return ErrSuperseded
	}
	return nil
}

// AdmitWrite records write at its arrival. It returns nil, ErrSuperseded or ErrDuplicate.
func (t *Table) AdmitWrite(write Write) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return write.recordAndCheck(t.epochs.raiseValue, t.requests.raiseValue)
}

type writeKey struct{}

// WithWrite returns a context that carries write to AdmitAttempt.
func WithWrite(ctx context.Context, write Write) context.Context {
	return context.WithValue(ctx, writeKey{}, &write)
}

// GetUserID returns the user of the write of ctx, or "" if it is the operator's or states no epoch.
func GetUserID(ctx context.Context) string {
	if write, hasWrite := ctx.Value(writeKey{}).(*Write); hasWrite {
		return write.userID
	}
	return ""
}

// GetEpoch returns the client of the write of ctx and the last epoch that does not supersede it, or nil if it states none.
func GetEpoch(ctx context.Context) *pb.WriteValue {
	if write, hasWrite := ctx.Value(writeKey{}).(*Write); hasWrite && write.client != (Digest{}) {
		return &pb.WriteValue{Digest: write.client[:], Value: write.epoch + write.margin}
	}
	return nil
}

// IsSupersededByJoin reports whether stated, the write_epoch of a Join by userID, follows written, a result of GetEpoch. Both may be nil.
func IsSupersededByJoin(written *pb.WriteValue, userID string, stated *pb.WriteEpoch) bool {
	if written == nil || stated.GetEpoch() <= written.Value {
		return false
	}
	join := newWrite(userID, stated.ClientId, "", stated.Epoch)
	return bytes.Equal(join.client[:], written.Digest)
}

// AdmitAttempt records the write of ctx, if any, before each attempt to execute it. It returns nil, ErrSuperseded or
// ErrDuplicate. Calls for the same write must not overlap.
func AdmitAttempt(ctx context.Context, raiseValue RaiseFunc) error {
	write, hasWrite := ctx.Value(writeKey{}).(*Write)
	if !hasWrite {
		return nil
	}
	err := write.recordAndCheck(raiseValue, raiseValue)
	if err == nil {
		write.request = Digest{} // A further attempt is no duplicate.
	}
	return err
}
