// Package resync compares every stored room with the server's peers after a start. Replication compares only loaded
// rooms, and a disk that was restored or rolled back lacks events in idle rooms too, or whole rooms.
//
// Each peer lists the digests of the rooms in which it has an event of this server. Only a room whose digest differs
// is loaded, at a bounded rate, and replication then fetches its events. With evidence of a loss, the peers that
// remain are stored, and exports fail until they have been heard.
//
// The methods of Table run on the core's event loop.
package resync

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/loopstate"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// dialDuration is how long a peer without a link is dialled. After a loss that is repeated each redialInterval.
	// Otherwise the comparison waits for a link that something else needs.
	dialDuration   = 10 * time.Second
	redialInterval = time.Minute
	// listRetryInterval repeats a request, which a peer ignores while it replays its mirrors.
	listRetryInterval = 2 * time.Second
	// listRate bounds the listed rooms that are checked each second, over all peers.
	listRate = 5000
	// loadRate and loadBurst bound the loads. Each room stays in memory for about 75 s, on the peer too.
	loadRate  = 50
	loadBurst = 1024
	// maxRunningCount bounds the rooms that are being compared with one peer.
	maxRunningCount = 256
	// summaryTimeout ends the wait for a peer that has a link but sends no summary, because it lacks the room or
	// does not let this server read it.
	summaryTimeout = 15 * time.Second
)

// Options are the dependencies of a Table.
type Options struct {
	ServerName  string
	Directory   replication.Directory
	Replication *replication.Machine
	// FindRoom loads a room if needed. It returns nil for an unknown room, and an error while the room is loading.
	FindRoom func(roomID string) (*replication.Room, error)
	// IsExchanged reports whether a room is loaded, and has the events that a peer has named on its present link.
	IsExchanged func(roomID, peerName string) bool
	*loopstate.State
}

// Table has the comparisons that are not finished.
type Table struct {
	options Options
	jobs    map[string]*job
	// hasRecordedLoss is set once this run has marked every peer.
	hasRecordedLoss bool
	lists, loads    *rate.Limiter
}

// job is the comparison with one peer.
type job struct {
	peer        *replication.Peer
	isAfterLoss bool
	// dialledAt is when the link was last retained, or zero. The retention lasts while isRetained.
	dialledAt  clock.Time
	isRetained bool
	linkEpoch  uint32

	// cursor is the first room hash of the next page, and requestedAt when that was asked for, or zero.
	cursor      []byte
	requestedAt clock.Time
	// hasSentPage shows that the peer has replayed its mirrors, and so ignores no later request.
	hasSentPage, hasListEnded bool
	// queue has the IDs of the rooms that differ, and running when the exchange of each room began.
	queue   []string
	running map[string]clock.Time
	// withheldRoomIDs has the rooms in which LacksEventsWithheldBy holds for the peer after a loss. They stay loaded.
	withheldRoomIDs []string
}

func (j *job) hasEnded() bool { return j.hasListEnded && len(j.queue)+len(j.running) == 0 }

// isBlocked reports whether the comparison has ended without events that the peer refuses.
func (j *job) isBlocked() bool { return j.hasEnded() && len(j.withheldRoomIDs) > 0 }

// New returns a Table that continues the comparisons after an earlier loss. With needsRestore it begins them again.
func New(options Options, needsRestore bool) *Table {
	t := &Table{options: options, jobs: make(map[string]*job), lists: rate.NewLimiter(listRate, MaxPageRoomCount), loads: rate.NewLimiter(loadRate, loadBurst)}
	names, err := options.GetStore().ListResyncPeers()
	options.CheckStore(err)
	for _, name := range names {
		t.startJob(name).isAfterLoss = true
	}
	if needsRestore {
		t.RecordLoss()
	}
	return t
}

// startJob replaces the progress of the peer's job, if it has one.
func (t *Table) startJob(name string) *job {
	if previous := t.jobs[name]; previous != nil {
		t.setRetained(previous, false)
	}
	t.jobs[name] = &job{peer: t.options.Replication.EnsurePeer(name), running: make(map[string]clock.Time)}
	return t.jobs[name]
}

func (t *Table) listPeers() []string {
	return slices.DeleteFunc(t.options.Directory.ListActive(), func(name string) bool { return name == t.options.ServerName })
}

// RecordLoss begins the comparison with every peer, because the disk is known to have lost events. Only the first call has an effect.
func (t *Table) RecordLoss() {
	if t.hasRecordedLoss {
		return
	}
	t.hasRecordedLoss = true
	for _, name := range t.listPeers() {
		t.startJob(name).isAfterLoss = true
		t.options.GetWrites().SetNeedsResync(name, true)
	}
}

// RecordStart begins the comparison with every peer. A rollback, or a hung disk before a restart or a failover, leaves
// no evidence if it lost only other servers' events.
func (t *Table) RecordStart() {
	if len(t.findFirstDigest(nil)) == 0 {
		return
	}
	for _, name := range t.listPeers() {
		if t.jobs[name] == nil {
			t.startJob(name)
		}
	}
}

// MayHaveLostEvents reports whether serverName has yet to be compared after a loss.
func (t *Table) MayHaveLostEvents(serverName string) bool {
	j := t.jobs[serverName]
	return j != nil && j.isAfterLoss && !j.isBlocked()
}

// ListWithheldRooms returns the rooms in which serverName withholds call events that this server may have lost.
func (t *Table) ListWithheldRooms(serverName string) []string {
	if j := t.jobs[serverName]; j != nil {
		return j.withheldRoomIDs
	}
	return nil
}

// Progress says which comparisons are not finished.
type Progress struct {
	// IsRunning is set if one of them has a link, or is dialling for the first time.
	IsRunning bool
	// LinkedPeers and UnlinkedPeers are the servers for which MayHaveLostEvents holds, sorted.
	LinkedPeers, UnlinkedPeers []string
	// DifferingPeers have listed a room that is not compared yet, and UnlistedPeers are linked and have yet to list all rooms.
	// Both are sorted, and need no evidence of a loss.
	DifferingPeers, UnlistedPeers []string
	// WithheldRoomID is one result of ListWithheldRooms, for WithholdingPeer, or empty.
	WithholdingPeer, WithheldRoomID string
}

// GetProgress returns the present Progress.
func (t *Table) GetProgress() (progress Progress) {
	for _, name := range slices.Sorted(maps.Keys(t.jobs)) {
		j := t.jobs[name]
		if j.isBlocked() {
			progress.WithholdingPeer, progress.WithheldRoomID = name, j.withheldRoomIDs[0]
			continue
		}
		progress.IsRunning = progress.IsRunning || j.peer.IsLinked() || j.isRetained || j.dialledAt == 0
		switch {
		case !j.isAfterLoss && len(j.queue)+len(j.running) > 0:
			progress.DifferingPeers = append(progress.DifferingPeers, name)
		case !j.isAfterLoss && !j.hasListEnded && j.peer.IsLinked():
			progress.UnlistedPeers = append(progress.UnlistedPeers, name)
		case !j.isAfterLoss:
		case j.peer.IsLinked():
			progress.LinkedPeers = append(progress.LinkedPeers, name)
		default:
			progress.UnlinkedPeers = append(progress.UnlinkedPeers, name)
		}
	}
	return progress
}

// Tick advances the comparisons of a server that is serving.
func (t *Table) Tick(now clock.Time) {
	for name, j := range t.jobs {
		isActive := t.options.Directory.IsActive(name)
		if isActive {
			t.advanceJob(j, now)
		}
		if !isActive || j.hasEnded() && !j.isBlocked() {
			t.setRetained(j, false)
			delete(t.jobs, name)
			if j.isAfterLoss {
				t.options.GetWrites().SetNeedsResync(name, false)
			}
		}
	}
}

func (t *Table) advanceJob(j *job, now clock.Time) {
	j.withheldRoomIDs = slices.DeleteFunc(j.withheldRoomIDs, func(roomID string) bool {
		r, err := t.options.FindRoom(roomID)
		return err == nil && (r == nil || !r.LacksEventsWithheldBy(j.peer.Name))
	})
	if j.peer.IsLinked() || j.dialledAt == 0 || j.isAfterLoss && now.Sub(j.dialledAt) >= redialInterval {
		j.dialledAt = now
	}
	t.setRetained(j, now.Sub(j.dialledAt) < dialDuration)
	if !j.peer.IsLinked() {
		return
	}
	if epoch := j.peer.GetLinkEpoch(); epoch != j.linkEpoch {
		// The requests were lost with the previous link.
		j.linkEpoch, j.requestedAt, j.hasSentPage = epoch, 0, false
		j.queue = slices.AppendSeq(j.queue, maps.Keys(j.running))
		clear(j.running)
		if len(j.withheldRoomIDs) > 0 {
			j.cursor, j.queue, j.hasListEnded, j.withheldRoomIDs = nil, nil, false, nil
		}
	}
	maps.DeleteFunc(j.running, func(roomID string, startedAt clock.Time) bool {
		r, err := t.options.FindRoom(roomID)
		isFinished := err == nil && t.options.Replication.FinishResync(r, j.peer, now.Sub(startedAt) >= summaryTimeout)
		if isFinished && j.isAfterLoss && r != nil && r.LacksEventsWithheldBy(j.peer.Name) {
			j.withheldRoomIDs = append(j.withheldRoomIDs, roomID)
		}
		return isFinished
	})
	for len(j.queue) > 0 && len(j.running) < maxRunningCount && t.loads.Tokens() >= 1 {
		r, err := t.options.FindRoom(j.queue[0])
		if err != nil {
			break
		}
		t.loads.Allow()
		t.options.Replication.StartResync(r, j.peer, j.queue[0])
		j.running[j.queue[0]], j.queue = now, j.queue[1:]
	}
	if len(j.queue) == 0 && !j.hasListEnded && t.lists.Tokens() > 0 {
		t.requestPage(j, now)
	}
}

func (t *Table) setRetained(j *job, isRetained bool) {
	switch {
	case isRetained && !j.isRetained:
		t.options.Replication.RetainLink(j.peer)
	case !isRetained && j.isRetained:
		t.options.Replication.ReleaseLink(j.peer)
	}
	j.isRetained = isRetained
}

func (t *Table) requestPage(j *job, now clock.Time) {
	if j.requestedAt == 0 || !j.hasSentPage && now.Sub(j.requestedAt) >= listRetryInterval {
		j.requestedAt = now
		t.options.Replication.SendToPeer(j.peer, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_RoomListRequest{RoomListRequest: &pb.RoomListRequest{FirstRoomHash: j.cursor}}})
	}
}

// HandlePage queues the rooms of page that differ from the store's. It ignores a page that is not awaited.
func (t *Table) HandlePage(p *replication.Peer, page *pb.RoomListPage) {
	j := t.jobs[p.Name]
	if j == nil || j.requestedAt == 0 || !bytes.Equal(page.FirstRoomHash, j.cursor) {
		return
	}
	t.lists.ReserveN(time.Now(), len(page.Rooms))
	for _, listed := range page.Rooms {
		if !j.isAfterLoss && t.options.IsExchanged(listed.RoomId, p.Name) {
			continue
		}
		hash := store.HashRoomID(listed.RoomId)
		if stored := t.findFirstDigest(hash[:]); len(stored) == 0 || stored[0].Room != hash || !bytes.Equal(stored[0].Digest[:], listed.Digest) {
			j.queue = append(j.queue, listed.RoomId)
		}
	}
	j.cursor, j.requestedAt, j.hasSentPage, j.hasListEnded = page.NextRoomHash, 0, true, len(page.NextRoomHash) == 0
}

// CheckRoom fails if r may lack lost events, because no participant has been heard and some server of r is not compared.
// In a room that this server has left, every server must be compared.
func (t *Table) CheckRoom(r *replication.Room) error {
	for _, remote := range r.ListRemoteOrigins() {
		if slices.Contains(t.ListWithheldRooms(remote.Peer.Name), r.ID) {
			return t.NewWithheldError(remote.Peer.Name, r.ID)
		}
	}
	var names []string
	for _, remote := range r.ListRemoteOrigins() {
		switch {
		case r.IsFormerServerTo(remote.Peer.Name) && t.MayHaveLostEvents(remote.Peer.Name):
			// Each peer has its own read limit, so one summary is not enough.
			names = append(names, remote.Peer.Name)
		case remote.HasSummary() && remote.IsParticipant && !r.IsFormerServerTo(remote.Peer.Name):
			return nil
		case !remote.HasSummary() && len(remote.Streams) > 0 && t.MayHaveLostEvents(remote.Peer.Name):
			names = append(names, remote.Peer.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return t.NewIncompleteError(names...)
}

// NewIncompleteError says that the comparisons with peerNames are not finished.
func (t *Table) NewIncompleteError(peerNames ...string) error {
	return t.newComparisonError("has lost data", peerNames)
}

// NewCatchUpError is NewIncompleteError without evidence of a loss.
func (t *Table) NewCatchUpError(peerNames ...string) error {
	return t.newComparisonError("has restarted", peerNames)
}

func (t *Table) newComparisonError(cause string, peerNames []string) error {
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second,
		"the history is incomplete: server %s %s, and has yet to compare its rooms with %s; revoke a server that is gone for good",
		t.options.ServerName, cause, strings.Join(peerNames, ", "))
}

// NewWithheldError is for a result of ListWithheldRooms.
func (t *Table) NewWithheldError(peerName, roomID string) error {
	return apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the history may be incomplete: server %s has lost data, and %s withholds stays of room %s, because it has no record of whether they precede that server's exit; let one of its users join that room again",
		t.options.ServerName, peerName, roomID)
}
