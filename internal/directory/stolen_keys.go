package directory

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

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
