package replication

import (
	"crypto/sha256"
	"crypto/subtle"
	"slices"

	"github.com/rollcall/rollcall/internal/stream"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Each run of a server adds streams to the rooms in which it writes, and a summary lists them all. The periodic
// comparison of a room with many therefore names only the streams that have changed since the previous one. Each peer
// has had a whole summary on its link before that.

// A periodic comparison is a whole summary up to this mean number of streams, and this total. Each of n servers reads n of them.
const maxComparedStreamsPerOrigin, maxComparedStreamCount = 4, 32

// recordChange includes position in the next periodic comparison of r.
func (r *Room) recordChange(position *stream.Position) {
	if r.changedPositions == nil {
		r.changedPositions = make(map[*stream.Position]struct{})
	}
	r.changedPositions[position] = struct{}{}
}

// runPeriodicComparison sends each peer the changed watermarks, or schedules a summary for it.
func (m *Machine) runPeriodicComparison(r *Room) {
	GrantExchange{m}.offerNewGrants(r)
	changed, streamCount := r.changedPositions, 0
	r.changedPositions = nil
	for _, writer := range r.Origins {
		streamCount += len(writer.Streams)
		writer.needsAnswer = writer.needsAnswer || writer.disputesParticipation()
	}
	if streamCount <= min(maxComparedStreamsPerOrigin*len(r.Origins), maxComparedStreamCount) || len(changed) > maxOfferCount {
		m.compareRoom(r)
		return
	}
	changes := &pb.SummaryChanges{MarksDigest: r.computeWatermarksDigest(), RosterDigest: r.Roster.GetDigest(), FetchMarkers: r.history.ListFetchMarkers(false)}
	for position := range changed {
		changes.Marks = append(changes.Marks, position.GetWatermark().Encode())
	}
	frame := EncodeFrame(&pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_SummaryChanges{SummaryChanges: changes}})
	for _, remote := range r.ListRemoteOrigins() {
		if remote.isPushing && remote.hasSummary && m.MayRead(remote) {
			m.sendEncodedToPeer(remote.Peer, frame)
		} else {
			remote.needsSummary = true
		}
	}
	m.MarkDirty(r)
}

// HandleSummaryChanges fetches the events that the sender's changed watermarks show to be missing.
func (m *Machine) HandleSummaryChanges(sender *Origin, changes *pb.SummaryChanges, watermarks map[string][]stream.Watermark) {
	r := sender.Room
	if !sender.hasSummary {
		// The room has been loaded since, and its first summary asks for a whole one.
		return
	}
	m.collectOffers(sender, watermarks, false)
	for _, originWatermarks := range watermarks {
		if slices.ContainsFunc(originWatermarks, func(theirs stream.Watermark) bool { return r.GetWatermark(theirs.Stream) != theirs }) {
			return // The digests differ, and computing one would cost as much as a whole summary.
		}
	}
	if changes.RosterDigest != r.Roster.GetDigest() && sender.Entries.IsCovered() && !r.Roster.HasAbsences() && string(changes.MarksDigest) == string(r.computeWatermarksDigest()) {
		m.getEffects().DisagreementCount++
	}
}

// computeWatermarksDigest returns SummaryChanges.marks_digest.
func (r *Room) computeWatermarksDigest() []byte {
	digest := make([]byte, sha256.Size)
	for _, mark := range r.encodeWatermarks() {
		sum := sha256.Sum256(wire.Encode(mark))
		subtle.XORBytes(digest, digest, sum[:])
	}
	return digest
}
