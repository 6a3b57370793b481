package rooms

import (
	"slices"

	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/preload"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ReviewPreloaded is a preload.ReviewFunc. It applies the rules of a loaded room, but has no Table. So it leaves guests, admissions
// and stages to the event loop, since they depend on the store, the directory or the time.
func ReviewPreloaded(control *graph.Graph, origins []preload.PreparedOrigin) (review preload.Review) {
	if !graph.IsSettled(control) {
		return review
	}
	state := control.GetState()
	r := &Room{Control: control, Room: &replication.Room{ID: control.GetRoomID(), Roster: roster.New(nil)}}
	r.Attendees.room, r.Admissions.room, r.Stage.room = r, r, r
	review.State = call.NewPublishedState(r.ID, state.ListModerators(), roomgraph.DescribeRoom(state))
	review.AdmitsEveryEntry, review.HasJoinedModerators = !hasStageSetting(r.GetSettings()), true
	review.HasOnlyOwnServer = slices.Equal(state.ListServers(), []string{origins[0].ServerName})
	for index, origin := range origins {
		reviewed := r.Roster.AddOrigin(&roster.Source{Name: origin.ServerName})
		if index == 0 {
			r.Own = &replication.Origin{Entries: reviewed, IsParticipant: state.HasServer(origin.ServerName)}
		}
		for _, entry := range origin.Entries {
			entry.Origin = reviewed
			review.AdmitsEveryEntry = review.AdmitsEveryEntry && isAdmittedByState(r, &entry)
			if index == 0 && r.GetSettings().GetUserLevel(entry.UserID) >= roomgraph.ModeratorLevel && r.Attendees.getAttendance().IsAttendee(entry.UserID) {
				review.HasJoinedModerators = false
			}
		}
	}
	return review
}

// isAdmittedByState needs a settled graph, which has no suspects but the targets of retained bans. GetExclusion has no side effect
// unless isExcluded holds.
func isAdmittedByState(r *Room, entry *roster.Entry) bool {
	return !event.IsGuestUserID(entry.UserID) && entry.Content.Admission == nil && !r.GetState().HasRetainedBan(entry.UserID) &&
		!(exclusionRules{r}).isExcluded(entry) && r.GetExclusion(entry) == notExcluded
}

// prepareMemberships completes a result of preload.PrepareEntries.
func prepareMemberships(t *Table, prepared *preload.Prepared) {
	own := prepared.Origins[0].Entries
	records := make([]*pb.JoinRecord, len(own))
	for index := range own {
		records[index] = CallHost{t}.FindJoinRecord(own[index].ID)
	}
	prepared.Memberships = call.PrepareMemberships(own, records)
}

// addPreparedEntries replaces applyEntry for the live entries of r, and takes ownership of prepared.
func addPreparedEntries(r *Room, prepared *preload.Prepared) {
	review := prepared.Review
	for _, origin := range prepared.Origins {
		r.EnsureOrigin(origin.ServerName).Entries.AddEntries(origin.Entries, review.AdmitsEveryEntry)
		for index := range origin.Entries {
			r.Stage.updateEntry(&origin.Entries[index])
		}
	}
	prepared.Memberships.Register(r.table.Calls, r.Call)
	r.Attendees.hasJoinedModerators = review.HasJoinedModerators
	if review.State != nil {
		r.Call.SetState(review.State)
	}
	if review.AdmitsEveryEntry {
		r.powerEventCount = roomgraph.GetPowerEventCount(r.GetState()) // The review has covered those events.
	}
}
