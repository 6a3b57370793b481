package requests

import (
	"context"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// datedChange is a change that waits for its write.
type datedChange struct {
	*pb.RosterChange
	// evidenceAt is the time before which the member of an addition had not left.
	evidenceAt clock.Time
	// repeatedAt is zero, or when repeatAdditions read this addition.
	repeatedAt clock.Time
}

func isAddition(change *pb.RosterChange) bool {
	return !change.IsUpdate && change.LeaveReason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
}

type withheldKey struct {
	roomID       string
	membershipID event.MembershipID
}

// withheldAdditions has, with its server's name, each listed member that a stream lacks because its evidence was outdated at the
// write. Only the stream's goroutine changes it.
type withheldAdditions map[withheldKey]string

// selectChanges returns the changes to write at now, and the additions that it has withheld. It fails if a repeated
// addition is outdated by the delay of this server or the reader alone, since the next one would be too.
func (w withheldAdditions) selectChanges(changes []datedChange, now clock.Time) (selected, withheld []*pb.RosterChange, err error) {
	selected = make([]*pb.RosterChange, 0, len(changes))
	for _, change := range changes {
		key := withheldKey{change.RoomId, event.MembershipID(change.MembershipId)}
		_, isWithheld := w[key]
		switch {
		case change.IsUpdate && isWithheld, change.repeatedAt != 0 && !isWithheld:
		case change.repeatedAt != 0 && isOutdated(change.repeatedAt, now):
			return nil, nil, errLateCommit
		case isAddition(change.RosterChange) && isOutdated(change.evidenceAt, now):
			w[key], withheld = event.GetServerName(change.UserId), append(withheld, change.RosterChange)
		default:
			delete(w, key)
			selected = append(selected, change.RosterChange)
		}
	}
	return selected, withheld, nil
}

// repeatAdditions queues the withheld additions of w that have recent evidence. The others stay withheld until then, or until their removal.
func (w *watcher) repeatAdditions(ctx context.Context, s *Service) error {
	return s.host.Run(ctx, func() error {
		var repeated []datedChange
		for key, serverName := range w.withheld {
			r := s.rooms.Loaded[key.roomID]
			if r == nil {
				continue
			}
			o := r.FindOrigin(serverName)
			if o == nil {
				continue
			}
			// The changes of the open batch follow these, so the entry must be listed both before and after it.
			entry, evidenceAt := o.Entries.Find(key.membershipID), o.GetEvidenceTime(s.rooms.Now, true)
			if entry != nil && entry.WasListed() && entry.IsListed() && !isOutdated(evidenceAt, s.rooms.Now) {
				repeated = append(repeated, datedChange{RosterChange: s.newListing(r.ID, entry), evidenceAt: evidenceAt, repeatedAt: s.rooms.Now})
			}
		}
		if len(repeated) > 0 {
			s.rooms.Pipeline.AddEffect(func() { w.enqueue(repeated) })
		}
		return nil
	})
}
