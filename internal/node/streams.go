package node

import (
	"net"
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Two machines can claim one address: a replaced one that has returned, and its successor. Only one of them gets the
// stream that this node dials, and proves that by echoing the stream's ID in its reports.

// provenStreamTimeout is the silence after which a proven stream yields to one without a proof, as after a power loss.
const provenStreamTimeout = 3 * heartbeatTickCount * tickInterval

// acceptedStream is a stream from another node. Run owns its fields.
type acceptedStream struct {
	connection net.Conn
	id         uint64
	// isProven is set while the stream is open, once its sender has shown that it answers at its address.
	isProven    bool
	wasAdmitted bool
}

// admitMessage reports whether message counts as one from p, and makes stream the one from p if so. A stream that
// is not admitted yet stays open, since a later report may have the proof.
func (n *Node) admitMessage(p *peer, stream *acceptedStream, message *pb.NodeMessage) bool {
	report := message.GetReport()
	if report != nil {
		stream.id = message.StreamId
		stream.isProven = stream.isProven || p.streamID != 0 && slices.Contains(message.EchoedStreamIds, p.streamID)
	}
	switch {
	case p.accepted == stream:
		return true
	case stream.wasAdmitted:
		stream.connection.Close()
		return false
	case report == nil:
		return false
	case !stream.isProven && n.needsProof(p, message):
		p.offeredStreamID = stream.id
		return false
	}
	// A node dials again when it has found this one silent, and its new stream would hide the broken outgoing one from
	// checkPeers. So p is dialled again too, unless the last dial is recent.
	if p.accepted != nil && p.closeStream != nil && n.now.Sub(p.dialedAt) > silenceTimeout {
		p.closeStream()
	}
	p.accepted, stream.wasAdmitted = stream, true
	return true
}

// needsProof reports whether the sender of a report would displace a proven node or a member.
func (n *Node) needsProof(p *peer, message *pb.NodeMessage) bool {
	if p.accepted != nil && p.accepted.isProven && (n.now.Sub(p.heardAt) < provenStreamTimeout || n.isWaitingForDisk(p)) {
		return true
	}
	member := n.findMember(p.address)
	return member != nil && member.NodeId != message.GetReport().NodeId
}

// listEchoedStreamIDs includes a stream that is not admitted, because each of two nodes may need the other's proof.
func (p *peer) listEchoedStreamIDs() []uint64 {
	if p.accepted == nil {
		return []uint64{p.offeredStreamID}
	}
	return []uint64{p.accepted.id, p.offeredStreamID}
}
