package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// rosterQueryTimeout is how long other servers have to report their rosters.
const rosterQueryTimeout = 2 * time.Second

// rosterQuery collects the roster digests of one room's servers.
type rosterQuery struct {
	id      uint64
	digests []*pb.RosterDigest
	// remainingCount counts the linked servers that have not answered. answered closes at zero.
	remainingCount int
	answered       chan struct{}
}

// CompareRosters returns the roster digest of every server of a room.
func (e *Engine) CompareRosters(ctx context.Context, roomID, userID string) ([]*pb.RosterDigest, error) {
	var query *rosterQuery
	err := e.updateWhenIdle(ctx, readLane, func() error {
		r, err := e.findMemberRoom(roomID, userID)
		if err == nil {
			query = e.startRosterQuery(r)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := e.finishRosterQueries(ctx, query); err != nil {
		return nil, err
	}
	return query.digests, nil
}

// ListCalls returns the largest calls, with the other servers' digests if compare is set.
func (e *Engine) ListCalls(ctx context.Context, limit int, compare bool) ([]*pb.CallStatus, error) {
	var calls []*pb.CallStatus
	var queries []*rosterQuery
	err := e.update(func() error {
		if err := e.requireReady(); err != nil {
			return err
		}
		var rooms []*room
		for _, r := range e.rooms {
			if r.Roster.Len() > 0 {
				rooms = append(rooms, r)
			}
		}
		slices.SortFunc(rooms, func(a, b *room) int {
			return cmp.Or(cmp.Compare(b.Roster.Len(), a.Roster.Len()), cmp.Compare(a.ID, b.ID))
		})
		for _, r := range rooms[:min(limit, len(rooms))] {
			call := &pb.CallStatus{
				RoomId: r.ID, Name: r.getState().GetName(), Servers: r.getState().ListServers(),
				MemberCount: uint32(r.Roster.Len()), LocalMemberCount: uint32(r.Own.Entries.CountShown()),
			}
			if calls = append(calls, call); compare {
				query := e.startRosterQuery(r)
				call.Digests, queries = query.digests, append(queries, query)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return calls, e.finishRosterQueries(ctx, queries...)
}

func (e *Engine) startRosterQuery(r *room) *rosterQuery {
	e.queryCount++
	query := &rosterQuery{id: e.queryCount, remainingCount: 1, answered: make(chan struct{})}
	e.queries[query.id] = query
	for _, name := range r.getState().ListServers() {
		query.digests = append(query.digests, &pb.RosterDigest{ServerName: name})
		if p := e.ensurePeer(name); p.link != nil {
			query.remainingCount++
			e.replication.SendToPeer(p.Peer, &pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_RosterQuery{RosterQuery: query.id}})
		}
	}
	e.handleRosterReport(e.options.ServerName, r.newRosterReport(query.id))
	return query
}

// finishRosterQueries waits for the answers. After it, the digests no longer change.
func (e *Engine) finishRosterQueries(ctx context.Context, queries ...*rosterQuery) error {
	waitContext, cancel := context.WithTimeout(ctx, rosterQueryTimeout)
	defer cancel()
	for _, query := range queries {
		_, _ = receive(waitContext, e, query.answered) // A server that times out is reported as silent.
	}
	return e.await(ctx, func() error {
		for _, query := range queries {
			delete(e.queries, query.id)
		}
		return nil
	})
}

func (r *room) newRosterReport(requestID uint64) *pb.RosterReport {
	return &pb.RosterReport{RequestId: requestID, MemberCount: uint32(r.Roster.Len()), Digest: r.Roster.GetDigest()}
}

func (e *Engine) handleRosterQuery(r *room, sender *replication.Origin, requestID uint64) {
	if sender.IsParticipant && e.recovery.IsServing() {
		e.replication.SendToPeer(sender.Peer, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_RosterReport{RosterReport: r.newRosterReport(requestID)}})
	}
}

func (e *Engine) handleRosterReport(serverName string, report *pb.RosterReport) {
	query := e.queries[report.RequestId]
	if query == nil {
		return
	}
	for _, digest := range query.digests {
		if digest.ServerName == serverName && !digest.HasAnswered {
			digest.HasAnswered, digest.MemberCount, digest.Digest = true, report.MemberCount, binary.BigEndian.AppendUint64(nil, report.Digest)
			if query.remainingCount--; query.remainingCount == 0 {
				close(query.answered)
			}
		}
	}
}
