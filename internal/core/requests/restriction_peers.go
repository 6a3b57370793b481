package requests

import (
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Another server's change is concurrent with a write that the server lacks, and loses to that write as it would to a second one. So
// only a server that has the write can lift it unseen. Every server that is known to have served since the write counts as having it.
// So does, before a success, every server that has had a link since: that link may have carried the write and no answer. A grant loses to any later one,
// so for it every server counts before a success.

// errAwaitsReports makes commitRequest wait for restrictionWrite.query, and execute the write again. No caller gets it.
var errAwaitsReports = apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the repetition awaits the reports of the room's servers")

// isRoomCurrent reports whether this server has every change that followed the write at writtenAt. Each server that has the write must have
// kept one link since, because changes of the knocks end with a link. It must also answer a query, which follows its changes on that link.
func (w *restrictionWrite) isRoomCurrent(writtenAt elapsed.Time) (bool, error) {
	table := w.service.rooms
	r, err := w.service.findRoom(w.roomID)
	if r == nil {
		return false, err
	}
	since := table.Now.Add(writtenAt.Sub(table.GetElapsedTime()))
	queriedServers, needsQuery := []string{table.ServerName}, false
	for _, name := range r.GetState().ListServers() {
		if name == table.ServerName || r.IsRevoked(name) {
			continue
		}
		p := table.Replication.EnsurePeer(name)
		if max(p.PreviousLinkServedAt, table.Outages.GetEndTime()) > since {
			return false, nil
		}
		if isUnheard := p.ServedAt <= since; isUnheard && !w.isGrant && !p.IsLinked() && p.UnlinkedAt <= since {
			continue
		} else if isUnheard && !w.isLogSaved {
			w.hasUnheardServer = true
			continue
		}
		digest := w.query.findDigest(name)
		if digest != nil && !digest.HasAnswered {
			// A server that has just started drops a query until it serves, so it gets a second one.
			if !p.HasNewLink(since) || slices.Contains(w.retriedServers, name) {
				return false, nil
			}
			w.retriedServers = append(w.retriedServers, name)
		}
		queriedServers, needsQuery = append(queriedServers, name), needsQuery || !digest.GetHasAnswered()
	}
	if needsQuery {
		w.query = w.service.startRosterQuery(r, queriedServers)
		return false, errAwaitsReports
	}
	return true, nil
}

// findDigest returns nil if q is nil, or has not asked serverName.
func (q *rosterQuery) findDigest(serverName string) *pb.RosterDigest {
	if q == nil {
		return nil
	}
	for _, digest := range q.digests {
		if digest.ServerName == serverName {
			return digest
		}
	}
	return nil
}
