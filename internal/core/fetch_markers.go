package core

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The store and the mirrors keep the fetched part of a backlog, so they must also keep that it is only a part. Fetch markers
// are the durable copy of room.fetchedAdmissions and of the senders in backlogSync.unfinished. A server's marker has its unmet
// control offers, or none if it has yet to name the rest.

// maxSharedMarkerCount keeps a summary within the size of a message.
const maxSharedMarkerCount = 1 << 15

func (e *Engine) setFetchedAdmission(r *room, userID string, isFetched bool) {
	if r.fetchedAdmissions[userID] != isFetched {
		marker := &pb.FetchMarker{RoomId: r.ID, Subject: userID, IsDeleted: !isFetched}
		e.restoreFetchMarker(r, marker)
		e.writeFetchMarker(marker)
	}
}

// advanceFetchMarkers deletes the markers of the backlogs that are complete, and reports whether any remain.
func (r *room) advanceFetchMarkers() bool {
	if r.engine.recovery.HasReplayed() && !r.hasPendingReplay() {
		r.removeFinishedSenders()
	}
	r.advanceFetchedAdmissions()
	r.engine.writeServerMarkers(r)
	return r.fetchedAdmissions != nil || len(r.backlog.unfinished) > 0
}

// writeServerMarkers must run in each turn that adds a fetched admission, an unfinished sender or a summary.
func (e *Engine) writeServerMarkers(r *room) {
	if len(r.fetchedAdmissions)+len(r.writtenOffers)+len(r.backlog.unfinished) == 0 || !e.recovery.HasReplayed() {
		return
	}
	for _, remote := range r.ListRemoteOrigins() {
		var targets []stream.Watermark
		backlog := r.backlog.unfinished[remote]
		if len(r.fetchedAdmissions) > 0 || backlog.hasRestriction && backlog.isNamed {
			targets = remote.ListUnmetControlOffers()
		}
		written, isWritten := r.writtenOffers[remote.Peer.Name]
		if isNeeded := backlog.hasRestriction && !backlog.isNamed || len(targets) > 0; isNeeded != isWritten || !slices.Equal(targets, written) {
			marker := newServerMarker(r.ID, remote.Peer.Name, targets)
			marker.IsDeleted = !isNeeded
			r.setWrittenOffers(marker, targets)
			e.writeFetchMarker(marker)
		}
	}
}

func (r *room) setWrittenOffers(marker *pb.FetchMarker, targets []stream.Watermark) {
	switch {
	case marker.IsDeleted:
		delete(r.writtenOffers, marker.Subject)
	case r.writtenOffers == nil:
		r.writtenOffers = map[string][]stream.Watermark{marker.Subject: targets}
	default:
		r.writtenOffers[marker.Subject] = targets
	}
}

func (e *Engine) writeFetchMarker(marker *pb.FetchMarker) {
	e.getWrites().ApplyFetchMarker(marker)
	if e.recovery.HasReplayed() {
		record := e.getLogRecord(proto.Size(marker))
		record.FetchMarkers = append(record.FetchMarkers, marker)
	}
}

// loadFetchMarkers reads the store once for all rooms, since few have markers.
func (e *Engine) loadFetchMarkers(r *room) {
	if e.unloadedFetchMarkers == nil {
		var err error
		e.unloadedFetchMarkers, err = e.options.Store.ListFetchMarkers()
		e.checkStore(err)
	}
	for _, marker := range e.unloadedFetchMarkers[r.ID] {
		e.restoreFetchMarker(r, marker)
	}
	delete(e.unloadedFetchMarkers, r.ID)
}

// replayFetchMarkers is idempotent. After the start it only adds, because the present markers are newer.
func (e *Engine) replayFetchMarkers(markers []*pb.FetchMarker) error {
	for _, marker := range markers {
		r, err := e.ensureRoom(marker.RoomId)
		switch {
		case err != nil:
			return err
		case !e.recovery.HasReplayed():
			e.restoreFetchMarker(r, marker)
			e.writeFetchMarker(marker)
		case marker.EnteringUserId != "":
			e.setEntryMarker(r, marker.EnteringUserId)
			r.entry.isRestored = true
		default:
			e.addFetchMarker(r, marker)
			e.writeServerMarkers(r)
		}
	}
	return nil
}

func (e *Engine) addFetchMarker(r *room, marker *pb.FetchMarker) {
	switch {
	case marker.IsDeleted:
	case marker.IsServer:
		remote := e.ensureOrigin(r, marker.Subject)
		remote.RestoreControlOffers(append(remote.ListUnmetControlOffers(), e.decodeOffers(marker)...))
	default:
		e.setFetchedAdmission(r, marker.Subject, true)
	}
}

// listFetchMarkers returns what tells a peer, which may copy the fetched part from this server, that the rest is missing.
func (r *room) listFetchMarkers(includesUsers bool) (markers []*pb.FetchMarker) {
	for serverName, targets := range r.writtenOffers {
		if len(targets) > 0 && r.getState().HasModerator(serverName) {
			markers = append(markers, newServerMarker("", serverName, targets))
		}
	}
	for userID := range r.fetchedAdmissions {
		if !includesUsers || len(markers) == 0 || len(markers) >= maxSharedMarkerCount {
			break
		}
		markers = append(markers, &pb.FetchMarker{Subject: userID})
	}
	return markers
}

// adoptFetchMarkers takes the markers of a summary. False ones can delay only the users whom a backlog or the sender's own
// answer to a bootstrap admits, and only until the named server sends a summary.
func (e *Engine) adoptFetchMarkers(r *room, sender *replication.Origin, markers []*pb.FetchMarker) {
	for _, marker := range markers {
		isTrusted := sender.IsBootstrapSource() && len(r.fetchedAdmissions) < maxSharedMarkerCount
		if marker.IsServer {
			isTrusted = (sender.IsParticipant || sender.IsBootstrapSource()) && marker.Subject != e.options.ServerName && e.options.Directory.IsActive(marker.Subject)
		}
		if isTrusted {
			e.addFetchMarker(r, marker)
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
func (e *Engine) restoreFetchMarker(r *room, marker *pb.FetchMarker) {
	e.markTimed(r)
	switch {
	case marker.IsServer && marker.Subject == r.Own.Peer.Name:
		r.entry = entryMarker{userID: marker.EnteringUserId, isRestored: true}
	case marker.IsServer:
		targets, sender := e.decodeOffers(marker), e.ensureOrigin(r, marker.Subject)
		r.setWrittenOffers(marker, targets)
		sender.RestoreControlOffers(targets)
		if delete(r.backlog.unfinished, sender); !marker.IsDeleted {
			r.markUnfinished(sender, true)
		}
	case marker.IsDeleted:
		delete(r.fetchedAdmissions, marker.Subject)
	case r.fetchedAdmissions == nil:
		r.fetchedAdmissions = map[string]bool{marker.Subject: true}
	default:
		r.fetchedAdmissions[marker.Subject] = true
	}
}

func (e *Engine) decodeOffers(marker *pb.FetchMarker) (targets []stream.Watermark) {
	targetsByOrigin, err := stream.DecodeWatermarks(marker.Offers)
	e.checkStore(err)
	for _, originTargets := range targetsByOrigin {
		targets = append(targets, originTargets...)
	}
	return targets
}
