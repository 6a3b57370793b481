package directory

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// ErrUnreportedTheft marks a retirement of a key whose theft the directory does not report.
var ErrUnreportedTheft = errors.New("unreported key theft")

// ReportStolenKeys returns the next version, in which the server name must retire its earlier keys in each of its rooms.
func (d *Directory) ReportStolenKeys(authority ed25519.PrivateKey, name string) (*Directory, error) {
	server, err := d.GetActiveServer(name)
	switch {
	case err != nil:
		return nil, err
	case len(server.RetiredKeys) == 0:
		return nil, fmt.Errorf("server %q has no retired key; rotate its key first", name)
	case d.GetMinimumRoomVersion() < event.RoomVersion4:
		return nil, fmt.Errorf("the minimum room version is %d, and a server can retire keys only from %d on; raise it first", d.GetMinimumRoomVersion(), event.RoomVersion4)
	}
	return d.editServer(authority, name, func(server *Server) { server.LastStolenKey = server.RetiredKeys[len(server.RetiredKeys)-1] })
}

// CheckTheftReport returns ErrUnreportedTheft if received retires a listed key after the LastStolenKey of its origin. As with an
// unknown signing key, the caller must not store the event, and may accept it under a later directory. Reports only grow, so every
// server eventually accepts what one has accepted. A retirement whose stolen key does not precede its signing key passes, since
// the room rejects it: a new authority can reverse that order for an event that has descendants.
func (d *Directory) CheckTheftReport(received *event.Event) error {
	retirement, origin := received.Body.GetKeyRetirement(), received.Stream.Origin
	if retirement == nil {
		return nil
	}
	server, _ := d.GetServer(origin)
	if rank := d.rankKey(origin, retirement.StolenKeyId); rank >= len(server.listStolenKeys()) && rank < d.rankKey(origin, received.Body.KeyId) {
		return fmt.Errorf("%w: event %s retires key %08x of server %q, which directory version %d does not report as stolen",
			ErrUnreportedTheft, received.ID, retirement.StolenKeyId, origin, d.version)
	}
	return nil
}

// listStolenKeys returns RetiredKeys up to and including LastStolenKey.
func (s Server) listStolenKeys() []ed25519.PublicKey {
	return s.RetiredKeys[:1+slices.IndexFunc(s.RetiredKeys, func(key ed25519.PublicKey) bool { return key.Equal(s.LastStolenKey) })]
}

// mergeTheftReports returns the last of s.RetiredKeys that s or one of others reports as stolen, or nil.
func (s Server) mergeTheftReports(others ...Server) ed25519.PublicKey {
	isStolen := map[string]bool{string(s.LastStolenKey): true}
	for _, other := range others {
		for _, key := range other.listStolenKeys() {
			isStolen[string(key)] = true
		}
	}
	for _, key := range slices.Backward(s.RetiredKeys) {
		if isStolen[string(key)] {
			return key
		}
	}
	return nil
}

// rankKey orders the keys of a server. An archived key precedes the listed ones. An unknown key follows them, because events from
// a mirror can arrive ahead of the directory that lists it.
func (d *Directory) rankKey(name string, keyID uint32) int {
	hasID := func(key ed25519.PublicKey) bool { return key != nil && event.ComputeKeyID(key) == keyID }
	server, _ := d.GetServer(name)
	switch index := slices.IndexFunc(server.RetiredKeys, hasID); {
	case hasID(server.CurrentKey):
		return len(server.RetiredKeys)
	case index >= 0 || slices.ContainsFunc(d.archive[name], hasID):
		return index
	}
	return math.MaxInt
}

// IsEarlierKey reports whether, by the current directory, the server name had the key earlierID before the key laterID.
func (h *Holder) IsEarlierKey(name string, earlierID, laterID uint32) bool {
	current := h.Get()
	return earlierID != laterID && current.rankKey(name, earlierID) < current.rankKey(name, laterID)
}

// GetKeyOrderID returns a value that changes when IsEarlierKey may change for keys that are already listed.
func (h *Holder) GetKeyOrderID() []byte { return h.Get().authority }
