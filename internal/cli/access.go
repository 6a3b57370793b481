package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type tokenCommand struct {
	configFlag
	User     string        `arg:"" optional:"" help:"A user of this server: alice or @alice:server."`
	Lifetime time.Duration `default:"24h" help:"How long the user's token is valid."`
	Name     string        `help:"The user's trusted name."`
	Kind     string        `enum:"person,recorder,captioner" default:"person" help:"person, recorder or captioner."`
	Admin    bool          `xor:"scope" help:"Print the admin token instead."`
	Metrics  bool          `xor:"scope" help:"Print the token that only reads /metrics."`
	Roster   bool          `xor:"scope" help:"Print the token that only watches rosters, for an SFU."`
	Events   bool          `xor:"scope" help:"Print the token that only watches events, for a backend."`
}

// getScope returns the scope that the flags select, or "" for a user's token.
func (c *tokenCommand) getScope() auth.Scope {
	switch {
	case c.Admin:
		return auth.ScopeAdmin
	case c.Metrics:
		return auth.ScopeMetrics
	case c.Events:
		return auth.ScopeEvents
	case c.Roster:
		return auth.ScopeRoster
	default:
		return ""
	}
}

// Validate implements kong's hook.
func (c *tokenCommand) Validate() error {
	if (c.getScope() == "") == (c.User == "") {
		return errors.New("expected either a user or --admin, --metrics, --roster or --events")
	}
	if c.User == "" && (c.Name != "" || c.Kind != "person") {
		return errors.New("--name and --kind need a user")
	}
	if shown := event.SanitizeName(c.Name); shown != c.Name {
		return fmt.Errorf("--name must be at most %d bytes of visible characters, such as %q", limits.MaxNameSize, shown)
	}
	if c.Lifetime <= 0 {
		return fmt.Errorf("--lifetime must be positive, not %s", c.Lifetime)
	}
	return nil
}

func (c *tokenCommand) Run(console *Console) error {
	if c.User == "" {
		_, secrets, err := c.loadServerFiles()
		if err == nil {
			console.printLine("%s", auth.DeriveToken(secrets, c.getScope()))
		}
		return err
	}
	kind, _ := event.ParseKind(c.Kind) // The flag is an enum.
	token, err := c.issueToken(c.User, event.Profile{Name: c.Name, Kind: kind}, c.Lifetime)
	if err == nil {
		console.printLine("%s", token)
	}
	return err
}

type userCommand struct {
	Suspend     userSuspendCommand     `cmd:"" help:"End a user's memberships and refuse the user's tokens."`
	Reinstate   userReinstateCommand   `cmd:"" help:"Lift a suspension."`
	Export      userExportCommand      `cmd:"" unbounded:"" help:"Export a user's stays in every room."`
	Erase       userEraseCommand       `cmd:"" unbounded:"" help:"Delete a user's stays and display names, here and on the other servers."`
	Suspensions userSuspensionsCommand `cmd:"" help:"List the suspended users and the revoked devices."`
}

type deviceCommand struct {
	Revoke    deviceRevokeCommand    `cmd:"" help:"End a device's memberships and refuse its joins."`
	Reinstate deviceReinstateCommand `cmd:"" help:"Lift a revocation."`
}

type accessArguments struct {
	adminFlags
	User string `arg:"" help:"A user ID of this server, @user:server."`
}

func (a accessArguments) setAccess(ctx context.Context, console *Console, admin adminClient, deviceID string, isDenied bool) error {
	report := console.checkReceipt
	if isDenied {
		report = console.reportRemoval
	}
	return report(admin.SetAccess(ctx, &pb.SetAccessRequest{UserId: a.User, DeviceId: deviceID, IsDenied: isDenied}))
}

type deviceArguments struct {
	accessArguments
	Device string `arg:"" help:"The device ID, as 'rollcall roster' shows it."`
}

// Validate implements kong's hook. In the API, an empty device ID means the user as a whole.
func (a *deviceArguments) Validate() error {
	if a.Device == "" {
		return errors.New("expected a user ID and a device ID")
	}
	return nil
}

type userSuspendCommand struct{ accessArguments }

func (c *userSuspendCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	return c.setAccess(ctx, console, admin, "", true)
}

type userReinstateCommand struct{ accessArguments }

func (c *userReinstateCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	return c.setAccess(ctx, console, admin, "", false)
}

type deviceRevokeCommand struct{ deviceArguments }

func (c *deviceRevokeCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	return c.setAccess(ctx, console, admin, c.Device, true)
}

type deviceReinstateCommand struct{ deviceArguments }

func (c *deviceReinstateCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	return c.setAccess(ctx, console, admin, c.Device, false)
}

type userSuspensionsCommand struct{ adminFlags }

func (c *userSuspensionsCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	listed, err := admin.ListDenials(ctx, &pb.ListDenialsRequest{})
	if err != nil {
		return err
	}
	table := terminal.NewTable(console.Stdout, "USER", "DEVICE", "SINCE")
	for _, denial := range listed.Denials {
		table.AddRow(denial.UserId, cmp.Or(denial.DeviceId, "(every device)"), formatTime(time.UnixMilli(denial.DeniedAtMs).UTC()))
	}
	return table.Flush()
}
