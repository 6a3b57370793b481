package federation

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/platform/tcp"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Two copies of one server would take each link from each other. The copy whose log has been restored later goes on, and of
// two equal ones, the copy that answers at the server's address:
//
//  1. Before a new instance replaces a link that is still receiving, a peer tells the instance on that link. If its log is
//     the newer, it signs a proof with the server's key, and the new one gets no link through which it could catch up.
//  2. Otherwise the peer accepts the new instance, as it must after a crash, holds its messages, and probes the address. If the
//     replaced instance answers, both are alive. It signs the same proof, unless its log is the older.
//  3. The peer adds the proof to its hellos, and the instance that it names stops, unless its log has been restored since.
//
// Peers can disagree about the address while it changes. If two instances with equal logs have signed against each other, the higher
// ID stays for as long as its own proof can stop the other. If that one still runs afterwards, the proof was lost.
//
// A dead instance signs nothing, so a restarted, restored or wiped server always takes over. No peer can forge a proof.
//
// Two copies of a server of several nodes share their instance ID, so there the incarnations of their leaders take its
// place. A deposed leader completes no handshake, and so signs nothing against its successor. A successor that names
// the leader on the open link is no copy, and skips all three steps.

const (
	// duplicateAlertDuration is how long HasSeenDuplicate holds.
	duplicateAlertDuration = 15 * time.Minute
	// maxHoldDuration covers the probe, a handshake of 3.5 round trips, between any two connected servers.
	maxHoldDuration = 4 * time.Second
	// proofLifetime lets an instance serve again once the other is gone, although it keeps its ID. While both run, each
	// new link brings a new proof.
	proofLifetime = 10 * time.Second
	// tieDuration covers the lifetime of an instance's proof, and of the last one that the other signed before it got that.
	tieDuration = 2*proofLifetime + maxHoldDuration
	// minFailoverSilence is the least silence of a lost leader before a successor connects that does not name it.
	minFailoverSilence = time.Second
	// verdictAllowance and two round trips bound step 1, which delays a restart that follows a power loss within suspectSilence.
	verdictAllowance = 250 * time.Millisecond
)

// ErrDuplicateInstance ends Run.
var ErrDuplicateInstance = errors.New("another process with this server's name and key answers at the server's address in the directory or has a newer log, " +
	"so this copy does not serve; if this is the right one, stop the other, correct the address and restart")

var errOlderCopy = errors.New("a copy of the peer with a newer log has the link")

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

// consultation is a wait for the verdict of an open link on change. proof and change.ReplacedLogEpoch are set before done is closed.
type consultation struct {
	change *pb.LinkInstanceChange
	proof  []byte
	done   chan struct{}
}

func encodeDuplicateStatement(change *pb.LinkInstanceChange) []byte {
	statement := binary.BigEndian.AppendUint64([]byte("rollcall.v1 duplicate instance"), change.GetReplacedId())
	return binary.BigEndian.AppendUint64(statement, change.GetReplacingId())
}

// describeInstanceChange returns what c would replace. open is nil unless that is the open link of another instance, and
// isReceiving is set if that link shows no sign of a failure. The caller holds n.mutex.
func (n *Network) describeInstanceChange(p *peer, c *connection) (change *pb.LinkInstanceChange, open *session, isReceiving bool) {
	hello, maxSilence := c.peerHello, suspectSilence
	change = &pb.LinkInstanceChange{ReplacedId: p.instanceID, ReplacingId: hello.InstanceId, ReplacingLogEpoch: hello.LogEpoch}
	if change.ReplacedId == change.ReplacingId && hello.HasOtherNodes {
		if hello.PreviousIncarnation == p.incarnation {
			return change, nil, false
		}
		change.ReplacedId, change.ReplacingId, maxSilence = p.incarnation, hello.Incarnation, minFailoverSilence
	}
	if open = p.getOpenSession(); open == nil || change.ReplacedId == change.ReplacingId || change.ReplacedId == 0 || change.ReplacingId == 0 {
		return change, nil, false
	}
	return change, open, open.getState(n.options.Clock.Now()).silence < maxSilence
}

// consultOpenLink is step 1. It returns an error if c must not replace the open link of its peer.
func (n *Network) consultOpenLink(c *connection) error {
	n.mutex.Lock()
	p, ctx := n.ensurePeer(c.peerHello.ServerName), n.ctx
	change, open, isReceiving := n.describeInstanceChange(p, c)
	if !isReceiving || ctx == nil || change.ReplacingLogEpoch == 0 {
		n.mutex.Unlock()
		return nil
	}
	pending := &consultation{change: change, done: make(chan struct{})}
	p.consultations = append(p.consultations, pending)
	n.mutex.Unlock()

	state := open.getState(n.options.Clock.Now())
	open.sendControl(&pb.LinkControl{PendingInstanceChange: change})
	timeout := time.NewTimer(min(2*state.roundTrip+verdictAllowance, maxHoldDuration))
	defer timeout.Stop()
	select {
	case <-pending.done:
	case <-open.closed:
	case <-timeout.C:
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p.consultations = slices.DeleteFunc(p.consultations, func(other *consultation) bool { return other == pending })
	if len(pending.proof) != ed25519.SignatureSize || n.ctx == nil {
		return nil
	}
	n.options.Logger.Error("two copies of a peer are running; telling the one with the older log to stop", "peer", p.name)
	p.duplicate = duplicateProof{change: change, signature: pending.proof, directoryVersion: n.options.Directory.Get().GetVersion()}
	n.goroutines.Go(func() { n.forgetInstanceChange(ctx, p, change) })
	return errOlderCopy // The instance dials again, and gets the proof.
}

// judgeInstanceChange answers a peer's consultOpenLink.
func (n *Network) judgeInstanceChange(change *pb.LinkInstanceChange) *pb.LinkInstanceVerdict {
	verdict, confirm := &pb.LinkInstanceVerdict{ReplacingId: change.ReplacingId, LogEpoch: n.options.GetLogEpoch()}, n.options.ConfirmLeadership
	if verdict.LogEpoch > change.ReplacingLogEpoch && (confirm == nil || confirm() == nil) {
		verdict.DuplicateProof = n.signDuplicateProof(change)
	}
	return verdict
}

func (n *Network) recordInstanceVerdict(p *peer, verdict *pb.LinkInstanceVerdict) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p.consultations = slices.DeleteFunc(p.consultations, func(pending *consultation) bool {
		isAnswered := pending.change.ReplacingId == verdict.ReplacingId
		if isAnswered {
			pending.proof, pending.change.ReplacedLogEpoch = verdict.DuplicateProof, verdict.LogEpoch
			close(pending.done)
		}
		return isAnswered
	})
}

// checkInstanceChange is step 2. It starts the probe if c comes from another instance than the open link of p, and returns a
// channel for which the messages of c must wait, or nil. The caller holds n.mutex.
func (n *Network) checkInstanceChange(p *peer, c *connection) <-chan struct{} {
	change, open, isReceiving := n.describeInstanceChange(p, c)
	p.instanceID = c.peerHello.InstanceId
	if open != nil {
		ctx := n.ctx
		holding, endHold := context.WithTimeout(ctx, maxHoldDuration)
		if isReceiving {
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
	// The interval is 0, because maxHoldDuration covers only one handshake. The previous address of a moved
	// server would prove that the new copy must stop.
	answer, err := n.probeAddresses(tcp.RequireFreshLookup(ctx), &pb.LinkHello{PeerName: p.name, InstanceChange: change}, 0)
	if err != nil || answer.InstanceChange != nil || len(answer.DuplicateProof) != ed25519.SignatureSize { // A proof with a change is about this server.
		return
	}
	n.options.Logger.Error("two copies of a peer are running; telling the one that is not at its address to stop", "peer", p.name)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change.ReplacedLogEpoch = answer.LogEpoch
	p.duplicate = duplicateProof{change: change, signature: answer.DuplicateProof, directoryVersion: n.options.Directory.Get().GetVersion()}
	if s := p.getOpenSession(); s != nil && (p.instanceID == change.ReplacingId || p.incarnation == change.ReplacingId) {
		s.Close(errReplaced) // The instance dials again, and gets the proof.
	}
}

func (n *Network) isOwnID(id uint64) bool { return id == n.options.InstanceID || id == n.incarnation }

// proveDuplicate adds a proof to answer if the authenticated probe on c names this instance as the replaced one, and no newer log.
func (n *Network) proveDuplicate(c *connection, answer *pb.LinkHello) {
	if change := c.peerHello.InstanceChange; c.peerHello.DuplicateProof == nil && change.GetReplacingLogEpoch() <= n.options.GetLogEpoch() {
		answer.DuplicateProof = n.signDuplicateProof(change)
	}
}

// signDuplicateProof returns nil unless change, which may be nil, replaces this instance by another.
func (n *Network) signDuplicateProof(change *pb.LinkInstanceChange) []byte {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// A KeyNetwork does not know the IDs of its server's run, and so could sign against that.
	if n.carriesOnlyKeys || n.isDuplicate || !n.isOwnID(change.GetReplacedId()) || n.isOwnID(change.GetReplacingId()) {
		return nil
	}
	n.provenDuplicateID, n.provenDuplicateAt = change.ReplacingId, n.options.Clock.Now()
	return ed25519.Sign(n.identity.Load().privateKey, encodeDuplicateStatement(change))
}

// checkDuplicateProof stops the Network if the hello on c proves that this instance is the duplicate.
func (n *Network) checkDuplicateProof(c *connection) error {
	change, signature := c.peerHello.InstanceChange, c.peerHello.DuplicateProof
	if !n.isOwnID(change.GetReplacingId()) || !ed25519.Verify(c.localKey, encodeDuplicateStatement(change), signature) {
		return nil
	}
	logEpoch := n.options.GetLogEpoch()
	if change.ReplacingLogEpoch != 0 && change.ReplacingLogEpoch < logEpoch {
		return nil // The proof has judged an earlier log, and the other instance's next link judges this one.
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isTie := change.ReplacedLogEpoch <= logEpoch && n.provenDuplicateID == change.ReplacedId && n.options.Clock.Now().Sub(n.provenDuplicateAt) < tieDuration
	if isTie && change.ReplacingId > change.ReplacedId {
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
