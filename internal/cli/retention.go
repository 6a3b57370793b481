package cli

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/csv"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const erasurePollInterval = 100 * time.Millisecond

type roomsCommand struct {
	adminFlags
	JSON bool `help:"Print the API's response, with every page."`
}

func (c *roomsCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	var rooms []*pb.StoredRoom
	for request := (&pb.ListRoomsRequest{}); ; {
		page, err := admin.ListRooms(ctx, request)
		if err != nil {
			return err
		}
		rooms = append(rooms, page.Rooms...)
		request.PageToken = page.NextPageToken
		if len(request.PageToken) == 0 {
			break
		}
	}
	slices.SortFunc(rooms, func(a, b *pb.StoredRoom) int { return cmp.Compare(b.LastEventAtMs, a.LastEventAtMs) })
	if c.JSON {
		return console.printMessage(&pb.ListRoomsResponse{Rooms: rooms})
	}
	formatDate := func(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.DateOnly) }
	table := terminal.NewTable(console.Stdout, "ROOM", "CREATOR", "CREATED", "LAST EVENT", "SERVERS", "CALL EVENTS", "INITIAL NAME")
	for _, room := range rooms {
		table.AddRow(room.RoomId, room.Creator, formatDate(room.CreatedAtMs), formatDate(room.LastEventAtMs), len(room.Servers), room.CallEventCount, room.InitialName)
	}
	return table.Flush()
}

type userExportCommand struct {
	adminFlags
	User   string `arg:"" help:"A user ID of any server, @user:server."`
	Format string `enum:"csv,json" default:"csv" help:"csv or json."`
}

// stayRow is a row of an export.
type stayRow struct {
	RoomID string `json:"room_id"`
	attendanceRow
	// ApplicationData has each distinct value, usually a display name. One that is not UTF-8 is "base64:" and its encoding.
	ApplicationData []string `json:"application_data"`
	// Stage has the user's raised hands, and the moderators' grants for the user.
	Stage []string `json:"stage,omitempty"`
}

func (c *userExportCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	installed, err := fetchDirectory(ctx, admin)
	if err != nil {
		return err
	}
	records, applicationData, similarUserID := map[string]*attendanceRecord{}, map[string][]string{}, ""
	var events []*event.Event
	for request := (&pb.ListUserEventsRequest{UserId: c.User}); ; {
		page, err := admin.ListUserEvents(ctx, request)
		if err != nil {
			return err
		}
		for _, signed := range page.Events {
			decoded, err := event.Decode(signed)
			if err != nil {
				return err
			}
			if records[decoded.RoomID] == nil {
				records[decoded.RoomID] = newAttendanceRecord(decoded.RoomID, installed.LookupKeys)
			}
			if err := records[decoded.RoomID].addEvent(signed); err != nil {
				return err
			}
			events = append(events, decoded)
			id, text := decoded.MembershipID.String(), formatApplicationData(decoded.Body.GetCallEntry().GetApplicationData())
			if text != "" && !slices.Contains(applicationData[id], text) {
				applicationData[id] = append(applicationData[id], text)
			}
		}
		for _, id := range page.DeletedMembershipIds {
			for _, record := range records {
				record.markEnded(id)
			}
		}
		console.printKnockDecisions(page.KnockDecisions)
		console.printInvitations(page.Notices)
		similarUserID = cmp.Or(similarUserID, page.SimilarUserId)
		request.PageToken = page.NextPageToken
		if len(request.PageToken) == 0 {
			break
		}
	}
	if len(records) == 0 && similarUserID != "" {
		return fmt.Errorf("user %s has no stay, but %s differs only in case or encoding; user IDs must match exactly", c.User, similarUserID)
	}
	rows := []stayRow{}
	for _, roomID := range slices.Sorted(maps.Keys(records)) {
		for _, row := range records[roomID].listRows() {
			rows = append(rows, stayRow{RoomID: roomID, attendanceRow: row, ApplicationData: append([]string{}, applicationData[row.MembershipID]...)})
		}
	}
	slices.SortStableFunc(rows, func(a, b stayRow) int { return a.JoinedAt.Compare(b.JoinedAt) })
	console.printNotice("Exported %d stays in %d rooms.", len(rows), len(records))
	return c.writeRows(console, addStageRecords(rows, events))
}

func formatApplicationData(data []byte) string {
	if utf8.Valid(data) {
		return string(data)
	}
	return "base64:" + base64.StdEncoding.EncodeToString(data)
}

func (c *userExportCommand) writeRows(console *Console, rows []stayRow) error {
	if c.Format == "json" {
		return writeJSON(console.Stdout, rows)
	}
	records := [][]string{slices.Concat([]string{"room_id"}, attendanceColumns, []string{"application_data"}, profileColumns, []string{"stage"})}
	for _, row := range rows {
		records = append(records, slices.Concat([]string{row.RoomID}, row.formatCells(), []string{escapeFormula(terminal.Escape(strings.Join(row.ApplicationData, " | ")))}, row.formatProfileCells(),
			[]string{escapeFormula(strings.Join(row.Stage, " | "))}))
	}
	return csv.NewWriter(console.Stdout).WriteAll(records)
}

type userEraseCommand struct {
	accessArguments
	Wait   time.Duration `default:"1m" help:"How long to wait for the confirmations. The erasure goes on afterwards."`
	Status bool          `help:"Only report on the user's latest erasure."`
}

func (c *userEraseCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	if !c.Status {
		response, err := admin.EraseUser(ctx, &pb.EraseUserRequest{UserId: c.User})
		if err := console.checkReceipt(response, err); err != nil {
			return err
		}
		console.printNotice("Erasing %d stays on this server, and asking the others.", response.StayCount)
	}
	for deadline := time.Now().Add(c.Wait); ; {
		state, err := admin.GetErasure(ctx, &pb.GetErasureRequest{UserId: c.User})
		if err != nil {
			return err
		}
		if len(state.UnconfirmedServers)+len(state.StaleMirrors) == 0 || c.Status || time.Now().After(deadline) {
			return c.printState(console, state)
		}
		if err := (clock.System{}).Sleep(ctx, erasurePollInterval); err != nil {
			return err
		}
	}
}

func (c *userEraseCommand) printState(console *Console, state *pb.GetErasureResponse) error {
	table := terminal.NewTable(console.Stdout, "SERVER", "ERASURE")
	for _, name := range state.ConfirmedServers {
		table.AddRow(name, "confirmed")
	}
	for _, name := range state.UnconfirmedServers {
		table.AddRow(name, "NOT CONFIRMED")
	}
	for _, name := range state.StaleMirrors {
		table.AddRow(name, "MAY HOLD THE OLD ENCRYPTED LOG")
	}
	if err := table.Flush(); err != nil || len(state.UnconfirmedServers)+len(state.StaleMirrors) == 0 {
		return err
	}
	return fmt.Errorf("the erasure is incomplete, and the server keeps asking; check it with: %s", terminal.FormatCommand("rollcall", "user", "erase", "--status", c.User))
}
