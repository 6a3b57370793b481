package requests

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/roster"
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

// CompareRosters returns the roster digest of every unrevoked server of a room.
func (s *Service) CompareRosters(ctx context.Context, roomID, userID string) ([]*pb.RosterDigest, error) {
	var query *rosterQuery
	err := s.host.Run(ctx, func() error {
		r, err := s.findMemberRoom(roomID, userID)
		if err == nil {
			query = s.startRosterQuery(r, r.GetState().ListServers())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := s.finishRosterQueries(ctx, query); err != nil {
		return nil, err
	}
	return query.digests, nil
}

// ListCalls returns the largest calls, with the other servers' digests if compare is set.
func (s *Service) ListCalls(ctx context.Context, limit int, compare bool) ([]*pb.CallStatus, error) {
	var calls []*pb.CallStatus
	var queries []*rosterQuery
	err := s.host.Run(ctx, func() error {
		if err := cmp.Or(s.rooms.CheckReady(), s.rooms.Deferred.RequireNone()); err != nil {
			return err
		}
		var rooms []*Room
		for _, r := range s.rooms.Loaded {
			if r.Roster.Len() > 0 {
				rooms = append(rooms, &Room{r})
			}
		}
		slices.SortFunc(rooms, func(a, b *Room) int {
			return cmp.Or(cmp.Compare(b.Roster.Len(), a.Roster.Len()), cmp.Compare(a.ID, b.ID))
		})
		for _, r := range rooms[:min(limit, len(rooms))] {
			call := &pb.CallStatus{
				RoomId: r.ID, Name: r.GetState().GetName(), Servers: r.GetState().ListServers(),
				MemberCount: uint32(r.Roster.Len()), LocalMemberCount: uint32(r.Own.Entries.CountShown()),
			}
			calls = append(calls, call)
			if compare {
				query := s.startRosterQuery(r, call.Servers)
				call.Digests, queries = query.digests, append(queries, query)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return calls, s.finishRosterQueries(ctx, queries...)
}

func (s *Service) startRosterQuery(r *Room, serverNames []string) *rosterQuery {
	s.queryCount++
	query := &rosterQuery{id: s.queryCount, remainingCount: 1, answered: make(chan struct{})}
	s.queries[query.id] = query
	for _, name := range serverNames {
		if name != s.rooms.ServerName && r.IsRevoked(name) {
			continue
		}
		query.digests = append(query.digests, &pb.RosterDigest{ServerName: name})
		if p := s.rooms.Replication.EnsurePeer(name); p.IsLinked() {
			s.rooms.Replication.SendToPeer(p, &pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_RosterQuery{RosterQuery: query.id}})
			query.remainingCount++
		}
	}
	s.handleRosterReport(s.rooms.ServerName, NewRosterReport(r.Roster, query.id))
	return query
}

// finishRosterQueries waits for the answers. After it, the digests no longer change.
func (s *Service) finishRosterQueries(ctx context.Context, queries ...*rosterQuery) error {
	waitContext, cancel := context.WithTimeout(ctx, rosterQueryTimeout)
	defer cancel()
	for _, query := range queries {
		_ = s.host.Wait(waitContext, query.answered) // A server that times out is reported as silent.
	}
	return s.host.Read(ctx, func() error {
		for _, query := range queries {
			delete(s.queries, query.id)
		}
		return nil
	})
}

// NewRosterReport answers the roster query requestID.
func NewRosterReport(reported *roster.Roster, requestID uint64) *pb.RosterReport {
	return &pb.RosterReport{RequestId: requestID, MemberCount: uint32(reported.Len()), Digest: reported.GetDigest()}
}

func (s *Service) handleRosterReport(serverName string, report *pb.RosterReport) {
	query := s.queries[report.RequestId]
	if query == nil {
		return
	}
	for _, digest := range query.digests {
		if digest.ServerName == serverName && !digest.HasAnswered {
			digest.HasAnswered, digest.MemberCount, digest.Digest = true, report.MemberCount, binary.BigEndian.AppendUint64(nil, report.Digest)
			query.remainingCount--
			if query.remainingCount == 0 {
				close(query.answered)
			}
		}
	}
}
