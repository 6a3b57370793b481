package replication

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A server without a copy of a room can ask only the creator's server, and learns of the others from its answer. That server
// therefore introduces it to them, and they send their entries half a round trip before its own request arrives. Servers that
// enter at the same time also find each other this way. An introduction may be lost or ignored. See journal/decisions/speed/cold-join.md.

// maxIntroducedEntryCount is the most entries that a server sends after an introduction. The newcomer's own request crosses them,
// and has them sent again.
const maxIntroducedEntryCount = 256

// sendIntroductions must follow the answers of the same finalisation, since a recipient may have been admitted in it too.
func (r *Room) sendIntroductions(m *Machine) {
	for _, newcomer := range r.ListRemoteOrigins() {
		if newcomer.introducedUserID == "" {
			continue
		}
		introduction := &pb.Introduction{EnteringUserId: newcomer.introducedUserID, Marks: slices.DeleteFunc(r.encodeWatermarks(), (*pb.StreamMark).GetIsCallStream)}
		frame := EncodeFrame(&pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_Introduction{Introduction: introduction}})
		newcomer.introducedUserID = ""
		for _, recipient := range r.ListRemoteOrigins() {
			if recipient != newcomer && recipient.isPushing && m.MayRead(recipient) {
				m.sendEncodedToPeer(recipient.Peer, frame)
			}
		}
	}
}

// HandleIntroduction answers the server of userID as if it had asked with watermarks, if this server would admit that user now.
func (o *Origin) HandleIntroduction(m *Machine, userID string, watermarks map[string][]stream.Watermark) {
	r, p := o.Room, m.peers[event.GetServerName(userID)]
	if !o.IsParticipant || !r.Own.IsParticipant || p == nil || !p.isLinked || r.Own.Entries.CountEntries() > maxIntroducedEntryCount {
		return
	}
	if known := r.FindOrigin(p.Name); known != nil && (m.MayRead(known) || known.request != nil) {
		return
	}
	if isWaiting, refusal := r.history.CheckBootstrap(userID); isWaiting || refusal != nil {
		return
	}
	newcomer := m.EnsureOrigin(r, p.Name)
	newcomer.request, newcomer.bootstrapAccessUntil = r.selectKnownWatermarks(watermarks), m.now.Add(bootstrapAccessDuration)
	newcomer.isIntroduced = true
	m.MarkDirty(r)
}

// repeatIntroducedRequest handles a request of o. The summary that followed its introduction may have arrived before the room did,
// and is then never answered. Its entries would wait for answerTimeout (P1).
func (o *Origin) repeatIntroducedRequest() {
	o.needsAnswer = o.needsAnswer || o.isIntroduced && o.answerTimeoutAt != 0 && !o.isCovered()
	o.isIntroduced = false
}
