package rooms

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The store and the mirrors keep the fetched part of a backlog, so they must also keep that it is only a part. Fetch markers
// are the durable copy of Backlog.fetchedAdmissions and of the senders in Backlog.unfinished. A server's marker has its unmet
// control offers, or none if it has yet to name the rest.

// maxSharedMarkerCount keeps a summary within the size of a message.
const maxSharedMarkerCount = 1 << 15

func (b *Backlog) setFetchedAdmission(userID string, isFetched bool) {
	if b.fetchedAdmissions[userID] != isFetched {
		marker := &pb.FetchMarker{RoomId: b.ID, Subject: userID, IsDeleted: !isFetched}
		b.restoreFetchMarker(marker)
		b.table.writeFetchMarker(marker)
	}
}

// advanceFetchMarkers deletes the markers of the backlogs that are complete, and reports whether any remain.
func (b *Backlog) advanceFetchMarkers() bool {
	if b.table.Recovery.HasReplayed() && !b.hasPendingReplay() {
		b.removeFinishedSenders()
	}
	b.advanceFetchedAdmissions()
	b.writeServerMarkers()
	return b.fetchedAdmissions != nil || len(b.unfinished) > 0
}

// writeServerMarkers must run in each iteration that adds a fetched admission, an unfinished sender or a summary.
func (b *Backlog) writeServerMarkers() {
	if len(b.fetchedAdmissions)+len(b.writtenOffers)+len(b.unfinished) == 0 || !b.table.Recovery.HasReplayed() {
		return
	}
	for _, remote := range b.ListRemoteOrigins() {
		var targets []stream.Watermark
		backlog := b.unfinished[remote]
		if len(b.fetchedAdmissions) > 0 || backlog.hasRestriction && backlog.isNamed {
			targets = remote.ListUnmetControlOffers()
		}
		written, isWritten := b.writtenOffers[remote.Peer.Name]
		if isNeeded := backlog.hasRestriction && !backlog.isNamed || len(targets) > 0; isNeeded != isWritten || !slices.Equal(targets, written) {
			marker := newServerMarker(b.ID, remote.Peer.Name, targets)
			marker.IsDeleted = !isNeeded
			b.setWrittenOffers(marker, targets)
			b.table.writeFetchMarker(marker)
		}
	}
}

func (b *Backlog) setWrittenOffers(marker *pb.FetchMarker, targets []stream.Watermark) {
	switch {
	case marker.IsDeleted:
		delete(b.writtenOffers, marker.Subject)
	case b.writtenOffers == nil:
		b.writtenOffers = map[string][]stream.Watermark{marker.Subject: targets}
	default:
		b.writtenOffers[marker.Subject] = targets
	}
}

func (t *Table) writeFetchMarker(marker *pb.FetchMarker) {
	t.GetWrites().ApplyFetchMarker(marker)
	if t.Recovery.HasReplayed() {
		record := t.GetLogRecord(proto.Size(marker))
		record.FetchMarkers = append(record.FetchMarkers, marker)
	}
}

// loadFetchMarkers reads the store once for all rooms, since few have markers.
func (b *Backlog) loadFetchMarkers() {
	if b.table.unloadedFetchMarkers == nil {
		var err error
		b.table.unloadedFetchMarkers, err = b.table.Store.ListFetchMarkers()
		b.table.CheckStore(err)
	}
	for _, marker := range b.table.unloadedFetchMarkers[b.ID] {
		b.restoreFetchMarker(marker)
	}
	delete(b.table.unloadedFetchMarkers, b.ID)
}

// replayFetchMarkers is idempotent.
func (t *Table) replayFetchMarkers(markers []*pb.FetchMarker) error {
	for _, marker := range markers {
		r, err := t.EnsureRoom(marker.RoomId)
		if err != nil {
			return err
		}
		r.Backlog.restoreFetchMarker(marker)
		t.GetWrites().ApplyFetchMarker(marker)
	}
	return nil
}

func (b *Backlog) addFetchMarker(marker *pb.FetchMarker) {
	switch {
	case marker.IsDeleted:
	case marker.IsServer:
		remote := b.EnsureOrigin(marker.Subject)
		remote.RestoreControlOffers(append(remote.ListUnmetControlOffers(), b.table.decodeOffers(marker)...))
	default:
		b.setFetchedAdmission(marker.Subject, true)
	}
}

// listFetchMarkers returns what tells a peer, which may copy the fetched part from this server, that the rest is missing.
func (b *Backlog) listFetchMarkers(includesUsers bool) (markers []*pb.FetchMarker) {
	for serverName, targets := range b.writtenOffers {
		if len(targets) > 0 && b.GetState().HasModerator(serverName) {
			markers = append(markers, newServerMarker("", serverName, targets))
		}
	}
	for userID := range b.fetchedAdmissions {
		if !includesUsers || len(markers) == 0 || len(markers) >= maxSharedMarkerCount {
			break
		}
		markers = append(markers, &pb.FetchMarker{Subject: userID})
	}
	return markers
}

// AdoptFetchMarkers takes the markers of a summary. False ones can delay only the users whom a backlog or the sender's own
// answer to a bootstrap admits, and only until the named server sends a summary.
func (b *Backlog) AdoptFetchMarkers(sender *replication.Origin, markers []*pb.FetchMarker) {
	for _, marker := range markers {
		isTrusted := sender.IsBootstrapSource() && len(b.fetchedAdmissions) < maxSharedMarkerCount
		if marker.IsServer {
			isTrusted = (sender.IsParticipant || sender.IsBootstrapSource()) && marker.Subject != b.table.ServerName && b.table.Directory.IsActive(marker.Subject)
		}
		if isTrusted {
			b.addFetchMarker(marker)
		}
	}
}

func newServerMarker(roomID, serverName string, targets []stream.Watermark) *pb.FetchMarker {
	marker := &pb.FetchMarker{RoomId: roomID, Subject: serverName, IsServer: true}
	for _, target := range targets {
		marker.Offers = append(marker.Offers, target.Encode())
	}
	return marker
}

// restoreFetchMarker applies marker to memory only.
func (b *Backlog) restoreFetchMarker(marker *pb.FetchMarker) {
	b.markTimed()
	switch {
	case marker.IsServer && marker.Subject == b.Own.Peer.Name:
		b.entry = entryMarker{userID: marker.EnteringUserId, isRestored: true}
	case marker.IsServer:
		targets, sender := b.table.decodeOffers(marker), b.EnsureOrigin(marker.Subject)
		b.setWrittenOffers(marker, targets)
		sender.RestoreControlOffers(targets)
		if delete(b.unfinished, sender); !marker.IsDeleted {
			b.markUnfinished(sender, true)
		}
	case marker.IsDeleted:
		delete(b.fetchedAdmissions, marker.Subject)
	case b.fetchedAdmissions == nil:
		b.fetchedAdmissions = map[string]bool{marker.Subject: true}
	default:
		b.fetchedAdmissions[marker.Subject] = true
	}
}

func (t *Table) decodeOffers(marker *pb.FetchMarker) (targets []stream.Watermark) {
	targetsByOrigin, err := stream.DecodeWatermarks(marker.Offers)
	t.CheckStore(err)
	for _, originTargets := range targetsByOrigin {
		targets = append(targets, originTargets...)
	}
	return targets
}

// entryMarker is the durable part of a bootstrap. It lasts from the batch of the server's first join until a participant
// has that join, so that a later run goes on searching for the servers that entered meanwhile.
type entryMarker struct {
	userID string
	// isRestored is set until this run has resumed the bootstrap.
	isRestored bool
}

// setEntryMarker deletes the marker if userID is empty.
func (b *Backlog) setEntryMarker(userID string) {
	b.entry = entryMarker{userID: userID}
	b.markTimed()
	b.table.writeFetchMarker(&pb.FetchMarker{RoomId: b.ID, Subject: b.Own.Peer.Name, IsServer: true, EnteringUserId: userID, IsDeleted: userID == ""})
}

// advanceEntryMarker reports whether the entry is still unconfirmed.
func (b *Backlog) advanceEntryMarker() bool {
	switch {
	case b.entry.userID == "" || b.HasBootstrap() || !b.table.Recovery.HasReplayed() || b.hasPendingReplay() || b.Control.IsBusy():
	case b.entry.isRestored:
		b.entry.isRestored = false
		b.table.Replication.ResumeBootstrap(b.Room.Room, b.entry.userID)
	default:
		b.setEntryMarker("")
	}
	return b.entry.userID != ""
}
