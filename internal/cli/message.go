package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/terminal"
)

type messageCommand struct {
	userFlags
	roomArgument
	Text string   `arg:"" help:"At most 1,024 bytes."`
	To   []string `sep:"none" placeholder:"USER" help:"A user ID, whose devices in the call get the message. Repeat it for several users (default: the moderators)."`
}

// Validate implements kong's hook.
func (c *messageCommand) Validate() error {
	if len(c.Text) > limits.MaxMessageSize {
		return fmt.Errorf("the text has %d bytes, limit is %d", len(c.Text), limits.MaxMessageSize)
	}
	return nil
}

func (c *messageCommand) Run(ctx context.Context, console *Console) error {
	device, err := (&joinCommand{userFlags: c.userFlags}).newDevice()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, commandTimeout+limits.MessageTimeout)
	defer cancel()
	call, err := device.Join(ctx, c.Room, client.JoinOptions{PrefersSummary: true})
	if err != nil {
		return err
	}
	defer call.Close()
	results, err := c.sendText(ctx, call)
	_, leaveErr := call.Leave(ctx)
	if err == nil && len(results) == 0 {
		err = errors.New("no moderator is in the call, so nothing was sent")
	}
	table := terminal.NewTable(console.Stdout)
	for _, result := range results {
		table.AddRow(result.Member.UserID, result.Member.DeviceID, result.Status)
	}
	if slices.ContainsFunc(results, func(result client.MessageResult) bool { return result.Status != client.MessageDelivered }) {
		err = errors.Join(err, errors.New("not every device has confirmed the message"))
	}
	return errors.Join(table.Flush(), err, leaveErr)
}

func (c *messageCommand) sendText(ctx context.Context, call *client.Call) ([]client.MessageResult, error) {
	if len(c.To) == 0 {
		return call.SendToModerators(ctx, []byte(c.Text))
	}
	var recipientIDs []client.MembershipID
	for _, userID := range c.To {
		page, err := call.QueryRoster(ctx, client.RosterQuery{Search: userID, After: client.Member{UserID: userID}})
		if err != nil {
			return nil, err
		}
		devices := slices.DeleteFunc(page.Members, func(member client.Member) bool { return member.UserID != userID || member.ID == call.GetMembershipID() })
		if len(devices) == 0 {
			return nil, fmt.Errorf("user %q has no other device in the call, so nothing was sent; --to needs a whole user ID, as 'rollcall roster' prints it", userID)
		}
		for _, member := range devices {
			recipientIDs = append(recipientIDs, member.ID)
		}
	}
	return call.SendMessage(ctx, []byte(c.Text), recipientIDs...)
}

// describeMessage returns the line that `rollcall join` prints.
func describeMessage(message client.Message) string {
	audience := "you"
	if message.IsForModerators {
		audience = "the moderators"
	}
	return fmt.Sprintf("> %s to %s: %s", describeMember(message.Sender), audience, message.Data)
}
