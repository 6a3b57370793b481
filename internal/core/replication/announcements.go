package replication

import (
	"bytes"
	"crypto/sha256"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// In a round, a bootstrap announces its room to every server of the directory. The first round of a room starts at once. Repeated
// rounds share a fixed rate, so the bootstraps that wait for a lost server cost no more than their arrival.
const (
	// repeatSpacing is the mean time between two repeated announcements, which is 2,000 a second.
	repeatSpacing = 500 * time.Microsecond
	// repeatBurstDuration is how much unused time that rate accumulates.
	repeatBurstDuration = 10 * time.Second
	// maxRepeatInterval is the time since a room's last request for a round from which the next one counts as a first round.
	maxRepeatInterval = time.Minute
)

// announcer runs the rounds of all bootstraps.
type announcer struct {
	machine *Machine
	// searches are the rooms that are being announced, by the hash in the announcement.
	searches map[string]*Room
	// queue has the rooms that wait for a repeated round, in order. A room keeps its position when a retry replaces its bootstrap.
	queue []*Room
	// nextRoundAt is when the rate has paid for the earlier rounds.
	nextRoundAt clock.Time
}

// requestRound is called in each tick in which a round of r is due.
func (a *announcer) requestRound(r *Room) {
	m := a.machine
	if r.roundRequestedAt == 0 || m.now.Sub(r.roundRequestedAt) >= maxRepeatInterval {
		a.startRound(r)
	} else if !r.isRoundQueued {
		r.isRoundQueued, a.queue = true, append(a.queue, r)
		a.startQueuedRounds()
	}
	r.roundRequestedAt = m.now
}

func (a *announcer) startQueuedRounds() {
	m := a.machine
	for len(a.queue) > 0 && m.now >= a.nextRoundAt {
		r := a.queue[0]
		r.isRoundQueued, a.queue[0], a.queue = false, nil, a.queue[1:]
		_, isLoaded := m.timedRooms[r]
		if state := r.bootstrap; isLoaded && state != nil && state.phase != bootstrapJoining && !state.hasAnswer {
			a.startRound(r)
			a.sendAnnouncements(r) // The bootstrap may time out in this tick, before it would send them.
			a.nextRoundAt = max(a.nextRoundAt, m.now.Add(-repeatBurstDuration)).Add(time.Duration(len(state.servers)) * repeatSpacing)
		}
	}
}

func (a *announcer) startRound(r *Room) {
	m := a.machine
	r.bootstrap.isAnnouncing, r.bootstrap.announceAt = true, m.now.Add(announceInterval)
	a.searches[string(r.hash)] = r
	for _, name := range m.options.Directory.ListActive() {
		if name != m.self.Name {
			m.addCandidate(r, m.EnsurePeer(name)).announcedEpoch = 0
		}
	}
}

// sendAnnouncements announces r on each candidate's link that has not carried the present round.
func (a *announcer) sendAnnouncements(r *Room) {
	var frame []byte
	for p, server := range r.bootstrap.candidates {
		if p.isLinked && p.linkEpoch != server.announcedEpoch {
			if server.announcedEpoch = p.linkEpoch; frame == nil {
				frame = EncodeFrame(&pb.ReplicationMessage{Body: &pb.ReplicationMessage_Announcement{Announcement: r.hash}})
			}
			a.machine.sendEncodedToPeer(p, frame)
		}
	}
}

// HandleAnnouncement answers a peer that searches for the room with this hash. roomID is empty if the store lacked
// that room after MarkReplayed.
func (m *Machine) HandleAnnouncement(p *Peer, hash []byte, roomID string) {
	offer := &pb.RoomOffer{RoomHash: hash, IsResident: roomID != ""}
	if offer.IsResident {
		offer.Proof = ComputeOfferProof(m.self.Name, roomID)
	}
	m.SendToPeer(p, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_Offer{Offer: offer}})
}

// ComputeOfferProof returns a hash that proves that serverName knows roomID. A bootstrap requires it before asking
// that server for the room, because the request reveals the ID.
func ComputeOfferProof(serverName, roomID string) []byte {
	proof := sha256.Sum256([]byte("rollcall.v1 room offer" + roomID + "\x00" + serverName))
	return proof[:]
}

// HandleOffer handles a peer's answer to an announcement.
func (m *Machine) HandleOffer(p *Peer, offer *pb.RoomOffer) {
	r := m.announcer.searches[string(offer.RoomHash)]
	if r == nil || r.bootstrap.servers[p] == nil {
		return
	}
	if offer.IsResident && bytes.Equal(offer.Proof, ComputeOfferProof(p.Name, r.ID)) {
		m.askServer(r, p)
	} else {
		delete(r.bootstrap.candidates, p)
	}
}
