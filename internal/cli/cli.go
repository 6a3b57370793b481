// Package cli implements the subcommands of rollcall. Results go to standard output, and progress,
// warnings and errors to standard error. The exit code is 0 for success, 1 for a failure and 2 for
// an invalid command line. Text from users and servers is escaped before it is printed.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os/signal"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/alecthomas/kong"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/platform/logqueue"
	"github.com/rollcall/rollcall/internal/platform/redact"
	"github.com/rollcall/rollcall/internal/platform/terminal"
)

const (
	exitFailure = 1
	exitUsage   = 2
	// exitUnsaved is for a restriction that is in force, but that too few mirrors have.
	exitUnsaved = 3
)

// commandTimeout bounds every command that lacks the tag "unbounded".
const commandTimeout = time.Minute

// adminTokenPattern matches a generated admin token, which the parser quotes if its flag is missing.
var adminTokenPattern = regexp.MustCompile(`\b[A-Z2-7]{26}\b`)

type commands struct {
	VersionFlag kong.VersionFlag `name:"version" help:"Print the version."`

	Demo    demoCommand    `cmd:"" unbounded:"" group:"Try it" help:"Play a narrated call on three local servers."`
	Cluster clusterCommand `cmd:"" unbounded:"" group:"Try it" help:"Run a local federation until Ctrl-C."`
	Join    joinCommand    `cmd:"" unbounded:"" queued:"" group:"Try it" help:"Join a call. Each typed line is an encrypted frame."`
	Media   mediaCommand   `cmd:"" unbounded:"" queued:"" group:"Try it" help:"Run an untrusted frame forwarder."`

	Room    roomCommand    `cmd:"" group:"Rooms" help:"Create, enter and moderate rooms."`
	Stage   stageCommand   `cmd:"" group:"Rooms" help:"List hands, give or take the floor, or silence a user."`
	Guest   guestCommand   `cmd:"" group:"Rooms" help:"Create, revoke or redeem guest links."`
	Knock   knockCommand   `cmd:"" group:"Rooms" help:"List the waiting room, and admit or refuse its users."`
	Message messageCommand `cmd:"" unbounded:"" group:"Rooms" help:"Join a call, send an encrypted message to its moderators or to named users, and leave."`
	Roster  rosterCommand  `cmd:"" group:"Rooms" help:"List the members of a call."`
	Ticket  ticketCommand  `cmd:"" group:"Rooms" help:"Print a member's ticket for an SFU."`
	History historyCommand `cmd:"" unbounded:"" group:"Rooms" help:"Export a call's attendance from its signed events."`

	Init      initCommand      `cmd:"" group:"Set up a server" help:"Create the files of a new server."`
	Config    configCommand    `cmd:"" group:"Set up a server" help:"Check the configuration."`
	Serve     serveCommand     `cmd:"" unbounded:"" queued:"" group:"Set up a server" help:"Run the server."`
	LiveKit   liveKitCommand   `cmd:"" name:"livekit" unbounded:"" group:"Set up a server" help:"Run the gateway that admits members to a LiveKit server."`
	Token     tokenCommand     `cmd:"" group:"Set up a server" help:"Print a user's token, or one for the admin API, metrics, rosters or events."`
	Key       keyCommand       `cmd:"" group:"Set up a server" help:"Show or rotate the server's signing key."`
	Directory directoryCommand `cmd:"" group:"Set up a server" help:"Edit, sign and publish the list of servers."`

	Status     statusCommand     `cmd:"" group:"Operate a server" help:"Show peers, mirrors and calls."`
	Doctor     doctorCommand     `cmd:"" group:"Operate a server" help:"Check this server, and explain why a peer is unreachable."`
	Call       callCommand       `cmd:"" group:"Operate a server" help:"Inspect a call, list its members, or remove this server's users from it."`
	Node       nodeCommand       `cmd:"" group:"Operate a server" help:"List or remove the nodes of a server that has several."`
	Quarantine quarantineCommand `cmd:"" group:"Operate a server" help:"List, apply or discard the writes of a node that may not have been committed."`
	Rooms      roomsCommand      `cmd:"" unbounded:"" group:"Operate a server" help:"List every room in the database."`
	Events     eventsCommand     `cmd:"" unbounded:"" group:"Operate a server" help:"Print joins, leaves and moderation as lines of JSON, from a cursor."`
	User       userCommand       `cmd:"" group:"Operate a server" help:"Suspend or reinstate a user, or export or erase a user's stays."`
	Device     deviceCommand     `cmd:"" group:"Operate a server" help:"Revoke or reinstate a device."`
	Backup     backupCommand     `cmd:"" unbounded:"" group:"Operate a server" help:"Save the database of a running server."`
	Restore    restoreCommand    `cmd:"" unbounded:"" group:"Operate a server" help:"Recreate the database of a stopped server from a backup."`
	AcceptLoss acceptLossCommand `cmd:"" group:"Operate a server" help:"End a start's wait for mirrors that cannot answer."`

	Version versionCommand `cmd:"" help:"Print the version."`
}

// Console is what a command needs from its process.
type Console struct {
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// Version is the release. Empty means the version in the build information.
	Version string

	// outputError is the first failure of printLine.
	outputError atomic.Pointer[error]
	// log is Stderr during a command with the tag "queued", and otherwise nil.
	log *logqueue.Writer
}

// Run runs the command in arguments until it ends or ctx does, and returns the exit code.
func Run(ctx context.Context, arguments []string, console *Console) int {
	hasPrintedHelp := false
	parser := kong.Must(&commands{},
		kong.Name("rollcall"),
		kong.Description("Federated call membership with end-to-end encrypted media keys."),
		kong.Writers(console.Stdout, console.Stderr),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Exit(func(int) { hasPrintedHelp = true }),
		kong.Vars{"version": console.describeVersion()},
		kong.Bind(console),
		withDecimalIntegers(),
	)
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	selected, err := parser.Parse(arguments)
	if hasPrintedHelp {
		return 0
	}
	if err != nil {
		console.printError(fmt.Errorf("%s; add --help for usage", adminTokenPattern.ReplaceAllLiteralString(err.Error(), "[redacted]")))
		return exitUsage
	}
	// No call may depend on the reader of standard error. A write to a closed pipe would end the process.
	if selected.Selected().Tag.Has("queued") {
		signal.Ignore(syscall.SIGPIPE)
		console.log = logqueue.New(console.Stderr)
		console.Stderr = console.log
		log.SetOutput(console.log) // net/http writes there by default.
		defer console.log.Close()
	}
	applyPrecedence(selected, console)
	if !selected.Selected().Tag.Has("unbounded") {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, commandTimeout)
		defer cancel()
	}
	selected.BindTo(ctx, (*context.Context)(nil))
	if err := cmp.Or(selected.Run(), console.getOutputError()); err != nil {
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			err = fmt.Errorf("%w\nthe server's release lacks this command if `rollcall status` shows an older version", err)
		}
		console.printError(err)
		if errors.As(err, new(unsavedError)) {
			return exitUnsaved
		}
		return exitFailure
	}
	return 0
}

func (c *Console) printError(err error) {
	for line := range strings.SplitSeq(redact.RemoveSecrets(err.Error()), "\n") {
		c.printNotice("rollcall: %s", line)
	}
}

// printLine writes one escaped line to standard output.
func (c *Console) printLine(format string, arguments ...any) {
	if _, err := fmt.Fprintln(c.Stdout, terminal.Escape(fmt.Sprintf(format, arguments...))); err != nil {
		c.outputError.CompareAndSwap(nil, &err)
	}
}

func (c *Console) getOutputError() error {
	if err := c.outputError.Load(); err != nil {
		return fmt.Errorf("the command was executed, but its output is lost: %w", *err)
	}
	return nil
}

// printNotice writes one escaped line to standard error.
func (c *Console) printNotice(format string, arguments ...any) {
	fmt.Fprintln(c.Stderr, terminal.Escape(fmt.Sprintf(format, arguments...)))
}

// printMessage writes message as the JSON that the API returns.
func (c *Console) printMessage(message proto.Message) error {
	encoded, err := protojson.MarshalOptions{Multiline: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(c.Stdout, "%s\n", terminal.EscapeJSON(encoded))
	return err
}

func (c *Console) getVersion() string {
	if build, ok := debug.ReadBuildInfo(); ok && c.Version == "" {
		return build.Main.Version
	}
	return c.Version
}

func (c *Console) describeVersion() string {
	return fmt.Sprintf("rollcall %s (%s, %s/%s)", c.getVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

type versionCommand struct{}

func (versionCommand) Run(console *Console) error {
	console.printLine("%s", console.describeVersion())
	return nil
}
