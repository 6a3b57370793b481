package erasure

import (
	"bytes"
	"crypto/rand"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/retention"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// probe is the erasure of a random hash, which deletes nothing. A peer confirms it only after a purge, and a peer of
// release 0.2 has no other message that reports one.
type probe struct {
	request     *pb.Erasure
	onConfirmed func()
}

// SendProbe replaces the probe of peerName. The caller must keep the link up, and onConfirmed must not block.
func (t *Table) SendProbe(peerName string, onConfirmed func()) {
	var userHash retention.UserHash
	rand.Read(userHash[:])
	request := &pb.Erasure{UserHash: userHash[:], BeforeMs: 1}
	t.probes[peerName] = probe{request, onConfirmed}
	t.sendRequest(t.options.Replication.EnsurePeer(peerName), request)
}

func (t *Table) repeatProbe(p *replication.Peer) {
	if sent, isPending := t.probes[p.Name]; isPending {
		t.sendRequest(p, sent.request)
	}
}

func (t *Table) handleProbeConfirmation(p *replication.Peer, confirmation *pb.Erasure) {
	if sent, isPending := t.probes[p.Name]; isPending && bytes.Equal(sent.request.UserHash, confirmation.UserHash) {
		delete(t.probes, p.Name)
		sent.onConfirmed()
	}
}
