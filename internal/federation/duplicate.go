package federation

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Two copies of one server take each link from each other. The copy that answers at the server's address is the real one:
//
//  1. A peer accepts a new instance at once, as it must after a crash, and then probes the address. If the old
//     link was still receiving, it holds the new one's messages meanwhile.
//  2. If the replaced instance answers, both are alive. It signs a proof of that with the server's key.
//  3. The peer adds the proof to its hellos, and the instance that it names stops.
//
// A dead instance signs nothing, so a restarted, restored or wiped server always takes over. No peer can forge a proof.
//
// Two copies of a server of several nodes share their instance ID, so there the incarnations of their leaders take its
// place. A deposed leader completes no handshake, and so signs nothing against its successor.

const (
	// duplicateAlertDuration is how long HasSeenDuplicate holds.
	duplicateAlertDuration = 15 * time.Minute
	// maxHoldDuration covers the probe, a handshake of 3.5 round trips, between any two connected servers.
	maxHoldDuration = 4 * time.Second
	// proofLifetime lets an instance serve again once the other is gone, although it keeps its ID. While both run, each
	// new link brings a new proof.
	proofLifetime = 10 * time.Second
	// minFailoverSilence is the least silence of a lost leader before its successor connects.
	minFailoverSilence = time.Second
)

// ErrDuplicateInstance ends Run.
var ErrDuplicateInstance = errors.New("another process with this server's name and key answers at the server's address in the directory, so this copy does not serve; " +
	"if this is the right one, stop the other, correct the address and restart")

// duplicateProof says that the instance change.ReplacedId outlived the start of change.ReplacingId.
type duplicateProof struct {
	change    *pb.LinkInstanceChange
	signature []byte
	// directoryVersion ends the proof, since the next directory may give the server another address.
	directoryVersion uint64
}

// instanceCheck is a probe about the instance change.ReplacingId, whose messages wait until done is closed.
type instanceCheck struct {
	change *pb.LinkInstanceChange
	done   <-chan struct{}
}

func encodeDuplicateStatement(change *pb.LinkInstanceChange) []byte {
	statement := binary.BigEndian.AppendUint64([]byte("rollcall.v1 duplicate instance"), change.GetReplacedId())
	return binary.BigEndian.AppendUint64(statement, change.GetReplacingId())
}

// checkInstanceChange starts the probe if c comes from another instance than the open link of p. It returns a
// channel for which the messages of c must wait, or nil. The caller holds n.mutex.
func (n *Network) checkInstanceChange(p *peer, c *connection) <-chan struct{} {
	change := &pb.LinkInstanceChange{ReplacedId: p.instanceID, ReplacingId: c.peerHello.InstanceId}
	p.instanceID = change.ReplacingId
	maxSilence := suspectSilence
	if change.ReplacedId == change.ReplacingId && c.peerHello.HasOtherNodes {
		change, maxSilence = &pb.LinkInstanceChange{ReplacedId: p.incarnation, ReplacingId: c.peerHello.Incarnation}, minFailoverSilence
	}
	if open := p.getOpenSession(); open != nil && change.ReplacedId != change.ReplacingId && change.ReplacedId != 0 && change.ReplacingId != 0 {
		ctx := n.ctx
		holding, endHold := context.WithTimeout(ctx, maxHoldDuration)
		if open.getState(n.options.Clock.Now()).silence < maxSilence {
			p.instanceChecks = append(p.instanceChecks, instanceCheck{change, holding.Done()})
		}
		n.goroutines.Go(func() {
			n.requestDuplicateProof(ctx, p, change)
			endHold()
			n.forgetInstanceChange(ctx, p, change)
		})
	}
	for _, check := range slices.Backward(p.instanceChecks) {
		if check.change.ReplacingId == change.ReplacingId {
			return check.done
		}
	}
	return nil
}

// forgetInstanceChange drops the check and the proof of change after proofLifetime.
func (n *Network) forgetInstanceChange(ctx context.Context, p *peer, change *pb.LinkInstanceChange) {
	_ = n.options.Clock.Sleep(ctx, proofLifetime) // A stopping Network needs neither.
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p.instanceChecks = slices.DeleteFunc(p.instanceChecks, func(check instanceCheck) bool { return check.change == change })
	if p.duplicate.change == change {
		p.duplicate = duplicateProof{}
	}
}

func (n *Network) requestDuplicateProof(ctx context.Context, p *peer, change *pb.LinkInstanceChange) {
	// The interval is 0, because maxHoldDuration covers only one handshake.
	answer, err := n.probeAddresses(ctx, &pb.LinkHello{PeerName: p.name, InstanceChange: change}, 0)
	if err != nil || answer.InstanceChange != nil || len(answer.DuplicateProof) != ed25519.SignatureSize { // A proof with a change is about this server.
		return
	}
	n.options.Logger.Error("two copies of a peer are running; telling the one that is not at its address to stop", "peer", p.name)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p.duplicate = duplicateProof{change: change, signature: answer.DuplicateProof, directoryVersion: n.options.Directory.Get().GetVersion()}
	if s := p.getOpenSession(); s != nil && (p.instanceID == change.ReplacingId || p.incarnation == change.ReplacingId) {
		s.Close(errReplaced) // The instance dials again, and gets the proof.
	}
}

func (n *Network) isOwnID(id uint64) bool { return id == n.options.InstanceID || id == n.incarnation }

// proveDuplicate adds a proof to answer if the authenticated probe on c names this instance as the replaced one.
func (n *Network) proveDuplicate(c *connection, answer *pb.LinkHello) {
	change := c.peerHello.InstanceChange
	if c.peerHello.DuplicateProof != nil || !n.isOwnID(change.GetReplacedId()) || n.isOwnID(change.GetReplacingId()) {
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
	if !n.isOwnID(change.GetReplacingId()) || !ed25519.Verify(c.localKey, encodeDuplicateStatement(change), signature) {
		return nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// Peers can disagree about the address while it changes. If each instance has signed against the other, the higher ID stays.
	if n.provenDuplicateID == change.ReplacedId && change.ReplacingId > change.ReplacedId {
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
