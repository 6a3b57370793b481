package mirror

import (
	"context"
	"slices"

	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A mirror's files keep a deleted record until its next purge. The acknowledgement cannot wait for that, since
// commits wait for it. So the owner asks for a separate confirmation.

// purgeState has both ends' purge queries on one link.
type purgeState struct {
	// sentID is the last query to the peer, and pendingID the peer's unanswered one, or zero.
	sentID, pendingID uint64
}

// startPurgeQueries handles the first inventory of s, which omits what the peer deleted on an earlier link. The caller
// must hold m.mutex.
func (m *Mirror) startPurgeQueries(s *session) {
	if m.purges.unpurged[s.name] || m.purges.mayLackHolders || slices.Contains(m.chosen, s.name) {
		m.sendPurgeQuery(s, federation.LaneMirror)
	}
}

// sendPurgeQuery follows a deletion that s has acknowledged, or that was sent on lane. The caller must hold m.mutex.
func (m *Mirror) sendPurgeQuery(s *session, lane federation.Lane) {
	s.purge.sentID++
	m.purges.unpurged[s.name] = true
	s.send(lane, &pb.MirrorMessage{Body: &pb.MirrorMessage_PurgeQuery{PurgeQuery: s.purge.sentID}})
}

func (m *Mirror) handlePurgeConfirmation(s *session, queryID uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if queryID == s.purge.sentID && m.sessions[s.name] == s {
		delete(m.purges.unpurged, s.name)
	}
}

func (m *Mirror) handlePurgeQuery(s *session, queryID uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s.purge.pendingID = max(s.purge.pendingID, queryID)
	m.purgeSignal.raise()
}

// confirmPurges answers the queries that precede its call of Options.WaitForPurge.
func (m *Mirror) confirmPurges(ctx context.Context) error {
	queryIDs := m.takePurgeQueries()
	if len(queryIDs) == 0 || m.options.WaitForPurge == nil {
		return nil
	}
	if err := m.options.WaitForPurge(ctx); err != nil {
		return err
	}
	for s, queryID := range queryIDs {
		s.send(federation.LaneMirror, &pb.MirrorMessage{Body: &pb.MirrorMessage_PurgeConfirmation{PurgeConfirmation: queryID}})
	}
	return nil
}

// takePurgeQueries returns and clears the pendingID of each link that has one.
func (m *Mirror) takePurgeQueries() map[*session]uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	queryIDs := map[*session]uint64{}
	for _, s := range m.sessions {
		if s.purge.pendingID != 0 {
			queryIDs[s], s.purge.pendingID = s.purge.pendingID, 0
		}
	}
	return queryIDs
}
