package cli

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// attendanceRow is one membership. Times are on its home server's wall clock. JoinedAt is zero if
// the history lacks the join, and LeftAt if it has no leave, or one that follows an outage.
type attendanceRow struct {
	UserID          string    `json:"user_id"`
	DeviceID        string    `json:"device_id"`
	Server          string    `json:"server"`
	JoinedAt        time.Time `json:"joined_at,omitzero"`
	LeftAt          time.Time `json:"left_at,omitzero"`
	DurationSeconds *float64  `json:"duration_s,omitempty"`
	LeaveReason     string    `json:"leave_reason,omitempty"`
	MembershipID    string    `json:"membership_id"`
	// Name and Kind are the home server's statement. Kind is empty if the history lacks the join.
	Name string `json:"name"`
	Kind string `json:"kind"`
	// hasJoined is false if the membership has only a hang-up, which is how a device cancels a join that was not admitted.
	hasJoined bool
	// leaveCreatedAt is the date of the earliest leave.
	leaveCreatedAt time.Time
}

// attendanceRecord derives attendance from a room's events, in any order. Except in markEnded, it reads only signed
// bytes, so the server that lists the events cannot alter another server's rows.
type attendanceRecord struct {
	roomID    string
	lookupKey event.KeyLookup
	// predecessors maps each event to the one before it in its stream, or to the zero ID.
	predecessors map[event.ID]event.ID
	rows         map[event.MembershipID]attendanceRow
}

func newAttendanceRecord(roomID string, lookupKey event.KeyLookup) *attendanceRecord {
	return &attendanceRecord{
		roomID:       roomID,
		lookupKey:    lookupKey,
		predecessors: map[event.ID]event.ID{},
		rows:         map[event.MembershipID]attendanceRow{},
	}
}

func (r *attendanceRecord) addEvent(signed *pb.SignedEvent) error {
	verified, err := event.Verify(signed, r.lookupKey)
	if err != nil {
		return err
	}
	if verified.RoomID != r.roomID {
		return fmt.Errorf("event %s belongs to room %s, not to %s", verified.ID, verified.RoomID, r.roomID)
	}
	var predecessor event.ID
	copy(predecessor[:], verified.Body.PreviousEvent)
	r.predecessors[verified.ID] = predecessor
	if verified.Stream.Class != event.ClassCall || verified.Body.GetCallGrant() != nil {
		return nil
	}

	row := r.rows[verified.MembershipID]
	row.UserID, row.Server, row.MembershipID = verified.Body.Sender, verified.Stream.Origin, verified.MembershipID.String()
	createdAt := time.UnixMilli(verified.Body.CreatedAtMs).UTC()
	if entry := verified.Body.GetCallEntry(); entry != nil {
		row.DeviceID = entry.DeviceId
		if entry.Revision == 0 && (row.JoinedAt.IsZero() || createdAt.Before(row.JoinedAt)) {
			profile := event.ReadProfile(entry)
			row.JoinedAt, row.Name, row.Kind = createdAt, profile.Name, event.FormatKind(profile.Kind)
		}
	} else if leave := verified.Body.GetCallLeave(); row.leaveCreatedAt.IsZero() || createdAt.Before(row.leaveCreatedAt) {
		// A server that was restored from an old disk may sign a second leave.
		row.DeviceID, row.LeftAt, row.LeaveReason = leave.DeviceId, createdAt, terminal.FormatEnum(leave.Reason)
		if row.leaveCreatedAt = createdAt; leave.FollowsOutage {
			row.LeftAt, row.DurationSeconds = time.Time{}, nil
		}
	}
	row.hasJoined = row.hasJoined || verified.Body.GetCallLeave().GetReason() != pb.LeaveReason_LEAVE_REASON_HANG_UP
	if !row.JoinedAt.IsZero() && !row.LeftAt.IsZero() {
		row.DurationSeconds = new(row.LeftAt.Sub(row.JoinedAt).Seconds())
	}
	r.rows[verified.MembershipID] = row
	return nil
}

// markEnded records the listing server's word that a membership of the added events has ended. A signed leave overrides it.
func (r *attendanceRecord) markEnded(membershipID []byte) {
	var id event.MembershipID
	copy(id[:], membershipID)
	if row, isListed := r.rows[id]; isListed && row.LeaveReason == "" {
		row.LeaveReason = "unknown"
		r.rows[id] = row
	}
}

func (r *attendanceRecord) getEventCount() int { return len(r.predecessors) }

// countMissingPredecessors counts the gaps in the streams. It cannot detect events that are missing from the end
// of a stream.
func (r *attendanceRecord) countMissingPredecessors() int {
	count := 0
	for _, predecessor := range r.predecessors {
		if _, isListed := r.predecessors[predecessor]; !isListed && predecessor != (event.ID{}) {
			count++
		}
	}
	return count
}

// listRows returns the rows of the memberships that joined, in the order of their joins, and never nil.
func (r *attendanceRecord) listRows() []attendanceRow {
	rows := slices.AppendSeq([]attendanceRow{}, maps.Values(r.rows))
	rows = slices.DeleteFunc(rows, func(row attendanceRow) bool { return !row.hasJoined })
	slices.SortFunc(rows, func(a, b attendanceRow) int {
		return cmp.Or(a.JoinedAt.Compare(b.JoinedAt), cmp.Compare(a.MembershipID, b.MembershipID))
	})
	return rows
}

func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

var attendanceColumns = []string{"user_id", "device_id", "server", "joined_at", "left_at", "duration_s", "leave_reason", "membership_id"}

// formatCells returns the values of attendanceColumns.
func (r attendanceRow) formatCells() []string {
	var duration string
	if r.DurationSeconds != nil {
		duration = strconv.FormatFloat(*r.DurationSeconds, 'f', 3, 64)
	}
	return []string{
		escapeFormula(r.UserID), escapeFormula(r.DeviceID), escapeFormula(r.Server),
		formatTime(r.JoinedAt), formatTime(r.LeftAt), duration, r.LeaveReason, r.MembershipID,
	}
}

// profileColumns are the last, so that the other columns keep their indexes.
var profileColumns = []string{"name", "kind"}

func (r attendanceRow) formatProfileCells() []string { return []string{escapeFormula(r.Name), r.Kind} }

func writeAttendanceCSV(output io.Writer, rows []attendanceRow) error {
	records := [][]string{slices.Concat(attendanceColumns, profileColumns)}
	for _, row := range rows {
		records = append(records, slices.Concat(row.formatCells(), row.formatProfileCells()))
	}
	return csv.NewWriter(output).WriteAll(records)
}

// escapeFormula keeps a spreadsheet from evaluating text, by putting an apostrophe before a leading
// formula character. It does the same after each semicolon, where some locales start a new cell.
func escapeFormula(text string) string {
	parts := strings.Split(text, ";")
	for index, part := range parts {
		if strings.IndexAny(strings.TrimLeft(part, " "), "=+-@'\"\t\r\n＝＋－＠") == 0 {
			parts[index] = "'" + part
		}
	}
	return strings.Join(parts, ";")
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.Format("2006-01-02T15:04:05.000Z07:00")
}
