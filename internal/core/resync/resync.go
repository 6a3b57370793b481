// Package resync compares every stored room with the server's peers after a start. Replication compares only loaded
// rooms, and a disk that was restored or rolled back lacks events in idle rooms too, or whole rooms.
//
// Each peer lists the digests of the rooms in which it has an event of this server. Only a room whose digest differs
// is loaded, at a bounded rate, and replication then fetches its events. With evidence of a loss, the peers that
// remain are stored, and exports fail until they have been heard.
//
// The methods of Table run in turns of the core.
package resync

import (
	"bytes"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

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

// Host is the core. If the store fails, it stops, and the methods of Table go on with zero values.
type Host interface {
	GetStore() *store.Store
	CheckStore(error)
	GetWrites() *store.Batch
	// FindRoom loads a room if needed. It returns nil for an unknown room, and an error while the room is loading.
	FindRoom(roomID string) (*replication.Room, error)
}

// Options are the dependencies of a Table.
type Options struct {
	ServerName  string
	Directory   replication.Directory
	Replication *replication.Machine
	Host        Host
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
	// probeHash is the hash of no room, and is drawn for each new request. A release without room lists ignores the request, but
	// answers an announcement of probeHash that follows it.
	probeHash store.RoomHash
	// hasAnsweredProbe shows that the peer has replayed its mirrors, and so ignores no later request for that reason.
	hasAnsweredProbe bool
	// hasSentPage is set once the peer has shown that it lists its rooms, and lacksLists once it has shown the opposite.
	hasSentPage, lacksLists, hasListEnded bool
	// queue has the IDs of the rooms that differ, and running when the exchange of each room began.
	queue   []string
	running map[string]clock.Time
	// hasRefusedRoom is set if the peer, which lacksLists, has refused the call events of a room that this server has left.
	hasRefusedRoom bool
	// withheldRoomIDs has the rooms in which LacksEventsWithheldBy holds for the peer after a loss. They stay loaded.
	withheldRoomIDs []string
}

func (j *job) hasEnded() bool { return j.hasListEnded && len(j.queue)+len(j.running) == 0 }

// isBlocked reports whether the comparison has ended without events that the peer refuses.
func (j *job) isBlocked() bool {
	return j.hasEnded() && (j.hasRefusedRoom || len(j.withheldRoomIDs) > 0)
}

// New returns a Table that continues the comparisons after an earlier loss. With needsRestore it begins them again.
func New(options Options, needsRestore bool) *Table {
	t := &Table{options: options, jobs: make(map[string]*job), lists: rate.NewLimiter(listRate, MaxPageRoomCount), loads: rate.NewLimiter(loadRate, loadBurst)}
	names, err := options.Host.GetStore().ListResyncPeers()
	options.Host.CheckStore(err)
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
		t.options.Host.GetWrites().SetNeedsResync(name, true)
	}
}

// RecordStart begins the comparison with every peer. A rollback, or a hung disk before a restart or a failover, leaves
// no evidence if it lost only other servers' events.
func (t *Table) RecordStart() {
	if rooms, _ := t.readDigests(nil, 1); len(rooms) == 0 {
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

// NeedsUpgrade reports whether serverName has been compared after a loss, except for the call events of rooms that this server
// has left, which release 0.2 does not serve. The comparison begins again on each new link.
func (t *Table) NeedsUpgrade(serverName string) bool {
	j := t.jobs[serverName]
	return j != nil && j.hasRefusedRoom && j.hasEnded()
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
	// OutdatedPeers has those for which NeedsUpgrade holds, sorted.
	OutdatedPeers []string
	// WithheldRoomID is one result of ListWithheldRooms, for WithholdingPeer, or empty.
	WithholdingPeer, WithheldRoomID string
}

// GetProgress returns the present Progress.
func (t *Table) GetProgress() (progress Progress) {
	for _, name := range slices.Sorted(maps.Keys(t.jobs)) {
		if t.NeedsUpgrade(name) {
			progress.OutdatedPeers = append(progress.OutdatedPeers, name)
			continue
		}
		j := t.jobs[name]
		if j.isBlocked() {
			progress.WithholdingPeer, progress.WithheldRoomID = name, j.withheldRoomIDs[0]
			continue
		}
		progress.IsRunning = progress.IsRunning || j.peer.IsLinked() || j.isRetained || j.dialledAt == 0
		switch {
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
				t.options.Host.GetWrites().SetNeedsResync(name, false)
			}
		}
	}
}

func (t *Table) advanceJob(j *job, now clock.Time) {
	j.withheldRoomIDs = slices.DeleteFunc(j.withheldRoomIDs, func(roomID string) bool {
		r, err := t.options.Host.FindRoom(roomID)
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
		// The requests were lost with the previous link, and the peer may run another release now.
		j.linkEpoch, j.requestedAt, j.hasSentPage, j.lacksLists, j.hasAnsweredProbe = epoch, 0, false, false, false
		j.queue = slices.AppendSeq(j.queue, maps.Keys(j.running))
		clear(j.running)
		if j.hasRefusedRoom || len(j.withheldRoomIDs) > 0 {
			j.cursor, j.queue, j.hasListEnded, j.hasRefusedRoom, j.withheldRoomIDs = nil, nil, false, false, nil
		}
	}
	maps.DeleteFunc(j.running, func(roomID string, startedAt clock.Time) bool {
		r, err := t.options.Host.FindRoom(roomID)
		isFinished := err == nil && t.options.Replication.FinishResync(r, j.peer, now.Sub(startedAt) >= summaryTimeout)
		if isFinished && j.isAfterLoss && j.lacksLists && r != nil && r.IsFormerServerTo(j.peer.Name) {
			j.hasRefusedRoom = true
		}
		if isFinished && j.isAfterLoss && r != nil && r.LacksEventsWithheldBy(j.peer.Name) {
			j.withheldRoomIDs = append(j.withheldRoomIDs, roomID)
		}
		return isFinished
	})
	for len(j.queue) > 0 && len(j.running) < maxRunningCount && t.loads.Tokens() >= 1 {
		r, err := t.options.Host.FindRoom(j.queue[0])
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
	switch {
	case j.lacksLists && j.isAfterLoss:
		// Every room in which the peer has an event may differ.
		page := t.readPage(j.peer.Name, j.cursor)
		t.addPage(j, page, func(*pb.RoomDigest) bool { return true })
	case j.lacksLists:
		j.hasListEnded = true
	case j.requestedAt == 0 || !j.hasSentPage && now.Sub(j.requestedAt) >= listRetryInterval:
		if j.requestedAt == 0 {
			rand.Read(j.probeHash[:])
		}
		j.requestedAt = now
		t.options.Replication.SendToPeer(j.peer, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_RoomListRequest{RoomListRequest: &pb.RoomListRequest{FirstRoomHash: j.cursor}}})
		if !j.hasSentPage {
			t.options.Replication.SendToPeer(j.peer, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_Announcement{Announcement: bytes.Clone(j.probeHash[:])}})
		}
	}
}

// HandleOffer handles any answer of p to an announcement.
func (t *Table) HandleOffer(p *replication.Peer, offer *pb.RoomOffer) {
	if j := t.jobs[p.Name]; j != nil && j.requestedAt != 0 && !j.hasSentPage && bytes.Equal(offer.RoomHash, j.probeHash[:]) {
		// The peer's replay may have ended between the request and the probe, so the first answer only repeats the request.
		if j.lacksLists = j.hasAnsweredProbe; !j.lacksLists {
			j.hasAnsweredProbe, j.requestedAt = true, 0
		}
	}
}

// HandlePage queues the rooms of page that differ from the store's. It ignores a page that is not awaited.
func (t *Table) HandlePage(p *replication.Peer, page *pb.RoomListPage) {
	j := t.jobs[p.Name]
	if j == nil || j.requestedAt == 0 || !bytes.Equal(page.FirstRoomHash, j.cursor) {
		return
	}
	j.hasSentPage, j.lacksLists = true, false
	t.addPage(j, page, func(listed *pb.RoomDigest) bool {
		hash := store.HashRoomID(listed.RoomId)
		stored, _ := t.readDigests(hash[:], 1)
		return len(stored) == 0 || stored[0].Room != hash || !bytes.Equal(stored[0].Digest[:], listed.Digest)
	})
}

func (t *Table) addPage(j *job, page *pb.RoomListPage, isSelected func(*pb.RoomDigest) bool) {
	t.lists.ReserveN(time.Now(), len(page.Rooms))
	for _, listed := range page.Rooms {
		if isSelected(listed) {
			j.queue = append(j.queue, listed.RoomId)
		}
	}
	j.cursor, j.requestedAt, j.hasListEnded = page.NextRoomHash, 0, len(page.NextRoomHash) == 0
}
