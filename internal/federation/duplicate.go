package federation

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Two copies of one server take each link from each other. The copy that answers at the server's address is the real one:
//
//  1. A peer accepts a new instance at once, as it must after a crash, and then probes the address.
//  2. If the replaced instance answers, both are alive. It signs a proof of that with the server's key.
//  3. The peer adds the proof to its hellos, and the instance that it names stops.
//
// A dead instance signs nothing, so a restarted, restored or wiped server always takes over. No peer can forge a proof.

// duplicateAlertDuration is how long HasSeenDuplicate holds.
const duplicateAlertDuration = 15 * time.Minute

// ErrDuplicateInstance ends Run.
var ErrDuplicateInstance = errors.New("another process with this server's name and key answers at the server's address in the directory, so this copy does not serve; " +
	"if this is the right one, stop the other, correct the address and restart")

// duplicateProof says that the instance change.ReplacedId outlived the start of change.ReplacingId.
type duplicateProof struct {
	change    *pb.LinkInstanceChange
	signature []byte
}

func encodeDuplicateStatement(change *pb.LinkInstanceChange) []byte {
	statement := binary.BigEndian.AppendUint64([]byte("rollcall.v1 duplicate instance"), change.GetReplacedId())
	return binary.BigEndian.AppendUint64(statement, change.GetReplacingId())
}

// checkInstanceChange starts the probe if c comes from another instance than the open link of p. The caller holds n.mutex.
func (n *Network) checkInstanceChange(p *peer, c *connection) {
	change := &pb.LinkInstanceChange{ReplacedId: p.instanceID, ReplacingId: c.peerHello.InstanceId}
	p.instanceID = change.ReplacingId
	if p.getOpenSession() == nil || change.ReplacedId == change.ReplacingId || change.ReplacedId == 0 || change.ReplacingId == 0 {
		return
	}
	ctx := n.ctx
	n.goroutines.Go(func() { n.requestDuplicateProof(ctx, p, change) })
}

func (n *Network) requestDuplicateProof(ctx context.Context, p *peer, change *pb.LinkInstanceChange) {
	answer, err := n.probeServer(ctx, &pb.LinkHello{PeerName: p.name, InstanceChange: change})
	if err != nil || answer.InstanceChange != nil || len(answer.DuplicateProof) != ed25519.SignatureSize { // A proof with a change is about this server.
		return
	}
	n.options.Logger.Error("two copies of a peer are running; telling the one that is not at its address to stop", "peer", p.name)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p.duplicate = duplicateProof{change: change, signature: answer.DuplicateProof}
	if s := p.getOpenSession(); s != nil && p.instanceID == change.ReplacingId {
		s.Close(errReplaced) // The instance dials again, and gets the proof.
	}
}

// proveDuplicate adds a proof to answer if the authenticated probe on c names this instance as the replaced one.
func (n *Network) proveDuplicate(c *connection, answer *pb.LinkHello) {
	change := c.peerHello.InstanceChange
	if c.peerHello.DuplicateProof != nil || change.GetReplacedId() != n.options.InstanceID || change.GetReplacingId() == n.options.InstanceID {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isDuplicate {
		return
	}
	n.provenDuplicateID, n.provenDuplicateAt = change.ReplacingId, n.options.Clock.Now()
	answer.DuplicateProof = ed25519.Sign(n.identity.Load().privateKey, encodeDuplicateStatement(change))
}

// checkDuplicateProof stops the Network if the hello on c proves that this instance is the duplicate.
func (n *Network) checkDuplicateProof(c *connection) error {
	change, signature := c.peerHello.InstanceChange, c.peerHello.DuplicateProof
	if change.GetReplacingId() != n.options.InstanceID || !ed25519.Verify(c.localKey, encodeDuplicateStatement(change), signature) {
		return nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// Peers can disagree about the address while it changes. If each instance has signed against the other, the higher ID stays.
	if n.provenDuplicateID == change.ReplacedId && n.options.InstanceID > change.ReplacedId {
		return nil
	}
	n.isDuplicate = true
	n.stop()
	return ErrDuplicateInstance
}

// HasSeenDuplicate reports whether this instance has recently told another copy of the server to stop.
func (n *Network) HasSeenDuplicate() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.provenDuplicateID != 0 && n.options.Clock.Now().Sub(n.provenDuplicateAt) < duplicateAlertDuration
}
