package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

type stageClient = rollcallv1connect.StageServiceClient

type stageCommand struct {
	userFlags

	Hands     stageHandsCommand     `cmd:"" help:"List the raised hands in the order of the queue."`
	Give      stageGiveCommand      `cmd:"" help:"Give the floor to a user, or to the next in the queue. The room needs a send_level."`
	Take      stageTakeCommand      `cmd:"" help:"Take the floor from a user, or from everyone."`
	Silence   stageSilenceCommand   `cmd:"" help:"Forbid a user to send. The user stays in the call."`
	Unsilence stageUnsilenceCommand `cmd:"" help:"Lift a silence."`
	Lower     stageLowerCommand     `cmd:"" help:"Lower a user's hand, or all hands."`
}

// AfterApply lets Run take a stageClient.
func (c *stageCommand) AfterApply(parsed *kong.Context) error {
	return parsed.BindToProvider(func() (stageClient, error) {
		services, err := newServices(c.resolveUserEndpoint(true))
		if err != nil {
			return nil, err
		}
		return services.Stage, nil
	})
}

type optionalUserArguments struct {
	roomArgument
	User string `arg:"" optional:"" help:"The user ID, @user:server."`
}

type stageHandsCommand struct {
	roomArgument
	JSON bool `help:"Print the API's response."`
}

func (c *stageHandsCommand) Run(ctx context.Context, console *Console, stage stageClient) error {
	queue, err := stage.ListHands(ctx, &pb.ListHandsRequest{RoomId: c.Room})
	if err != nil {
		return err
	}
	if c.JSON {
		return console.printMessage(queue)
	}
	table := terminal.NewTable(console.Stdout, "POSITION", "USER", "DEVICE", "STAGE", "NAME")
	for index, entry := range queue.Entries {
		table.AddRow(index+1, entry.UserId, entry.DeviceId, formatStageRole(entry.StageRole), entry.Name)
	}
	return table.Flush()
}

func formatStageRole(role pb.StageRole) string {
	if role == pb.StageRole_STAGE_ROLE_UNSPECIFIED {
		return "speaker"
	}
	return terminal.FormatEnum(role)
}

type stageGiveCommand struct {
	optionalUserArguments
	KeepOthers bool          `help:"Do not take the floor from other users."`
	For        time.Duration `placeholder:"DURATION" help:"End the floor after this time, such as 3m (default: 12h)."`
}

func (c *stageGiveCommand) Run(ctx context.Context, console *Console, stage stageClient) error {
	if c.For != 0 && c.For < time.Millisecond {
		return fmt.Errorf("--for is %v, expected at least 1ms", c.For)
	}
	response, err := stage.GiveFloor(ctx, &pb.GiveFloorRequest{RoomId: c.Room, UserId: c.User, KeepsOthers: c.KeepOthers, DurationMs: uint32(min(c.For.Milliseconds(), math.MaxUint32))})
	if err == nil {
		console.printLine("%s has the floor.", strings.Join(response.GetReceipt().GetModeration().GetUserIds(), " and "))
	}
	return console.checkReceipt(response, err)
}

type stageTakeCommand struct{ optionalUserArguments }

func (c *stageTakeCommand) Run(ctx context.Context, console *Console, stage stageClient) error {
	return console.checkReceipt(stage.TakeFloor(ctx, &pb.TakeFloorRequest{RoomId: c.Room, UserId: c.User}))
}

type stageSilenceCommand struct{ roomUserArguments }

func (c *stageSilenceCommand) Run(ctx context.Context, console *Console, stage stageClient) error {
	return console.checkReceipt(stage.SetSilenced(ctx, &pb.SetSilencedRequest{RoomId: c.Room, UserId: c.User, IsSilenced: true}))
}

type stageUnsilenceCommand struct{ roomUserArguments }

func (c *stageUnsilenceCommand) Run(ctx context.Context, console *Console, stage stageClient) error {
	return console.checkReceipt(stage.SetSilenced(ctx, &pb.SetSilencedRequest{RoomId: c.Room, UserId: c.User}))
}

type stageLowerCommand struct{ optionalUserArguments }

func (c *stageLowerCommand) Run(ctx context.Context, console *Console, stage stageClient) error {
	return console.checkReceipt(stage.LowerHand(ctx, &pb.LowerHandRequest{RoomId: c.Room, UserId: c.User}))
}

// reportStage prints each change of the device's role or of its position in the queue.
func reportStage(ctx context.Context, call *client.Call, emit emitFunc) {
	var previous client.Stage
	for stage := range call.WatchStage(ctx) {
		if stage.Role != previous.Role {
			emit("* stage role: %s", formatStageRole(stage.Role))
		}
		if stage.HandPosition != previous.HandPosition && stage.HandPosition == 0 {
			emit("* hand lowered")
		} else if stage.HandPosition != previous.HandPosition {
			emit("* hand raised: position %d", stage.HandPosition)
		}
		previous = stage
	}
}

// addStageRecords adds the raised hands and the grants among events to the rows of their user, which are in the order of their joins.
// A grant goes to the last stay in its room that precedes it, or else to a row of its own.
func addStageRecords(rows []stayRow, events []*event.Event) []stayRow {
	isAdded := map[int64]bool{} // Later updates of an entry repeat its hand.
	slices.SortStableFunc(events, func(a, b *event.Event) int { return cmp.Compare(a.Body.CreatedAtMs, b.Body.CreatedAtMs) })
	for _, stored := range events {
		createdAt, grant, handUs := time.UnixMilli(stored.Body.CreatedAtMs).UTC(), stored.Body.GetCallGrant(), stored.Body.GetCallEntry().GetHandRaisedAtUs()
		text := "raised a hand"
		if grant != nil {
			text = describeGrant(stored.Body.Sender, grant)
		} else if handUs == 0 || isAdded[handUs] {
			continue
		}
		isAdded[handUs] = true
		index := len(rows) - 1
		for index >= 0 && rows[index].MembershipID != stored.MembershipID.String() && (grant == nil || rows[index].RoomID != stored.RoomID || rows[index].JoinedAt.After(createdAt)) {
			index--
		}
		if index < 0 {
			index, rows = 0, slices.Insert(rows, 0, stayRow{RoomID: stored.RoomID, attendanceRow: attendanceRow{UserID: event.GetSubject(stored.Body)}, ApplicationData: []string{}})
		}
		rows[index].Stage = append(rows[index].Stage, formatTime(createdAt)+" "+text)
	}
	return rows
}

func describeGrant(moderatorID string, grant *pb.CallGrant) string {
	var effects []string
	for _, kind := range grant.GrantedKinds {
		effects = append(effects, "set "+terminal.FormatEnum(kind))
	}
	for _, kind := range grant.RevokedKinds {
		effects = append(effects, "cleared "+terminal.FormatEnum(kind))
	}
	return moderatorID + " " + strings.Join(effects, ", ")
}
