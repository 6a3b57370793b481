package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"strings"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/media"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxLineSize leaves room in a media message for the sender ID and SFrame's header and tag.
	maxLineSize   = media.MaxMessageSize - 1024
	hangUpTimeout = 5 * time.Second
)

// terminalParticipant connects a call to a console. Only the goroutine of run prints.
type terminalParticipant struct {
	console    *Console
	call       *client.Call
	connection *media.Connection
	isSender   bool
	messages   <-chan client.Message
}

// errInputEnded is the cause of a hang-up that the user asked for.
var errInputEnded = errors.New("input ended")

func (p *terminalParticipant) run(parent context.Context) error {
	ctx, stop := context.WithCancelCause(parent)
	defer stop(nil)
	output := make(chan string)
	emit := func(format string, arguments ...any) {
		select {
		case output <- fmt.Sprintf(format, arguments...):
		case <-ctx.Done():
		}
	}
	go func() { stop(p.reportStates(ctx, emit)) }()
	// Ending the context of a WebSocket read would discard frames that are still being sent, so
	// the frame reader ends when the caller closes the connection.
	go func() { stop(p.receiveFrames(context.WithoutCancel(ctx), emit)) }()
	go reportRosterChanges(p.call.WatchRoster(ctx), p.call.GetRoster, emit)
	go reportStage(ctx, p.call, emit)
	if p.isSender {
		go func() { stop(p.sendLines(ctx, emit)) }()
	}
	for ctx.Err() == nil {
		select {
		case line := <-output:
			p.console.printLine("%s", line)
		case message := <-p.messages:
			p.console.printLine("%s", describeMessage(message))
		case <-ctx.Done():
		}
		if err := p.console.getOutputError(); err != nil {
			stop(err)
		}
	}

	cause := context.Cause(ctx)
	if parent.Err() != nil || errors.Is(cause, errInputEnded) {
		cause = nil
	}
	return errors.Join(cause, p.hangUp(parent))
}

func (p *terminalParticipant) hangUp(ctx context.Context) error {
	if p.call.GetState().Phase == client.Ended {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), hangUpTimeout)
	defer cancel()
	if _, err := p.call.Leave(ctx); err != nil {
		return fmt.Errorf("hang up: %w", err)
	}
	p.console.printLine("* hung up")
	return nil
}

type emitFunc func(format string, arguments ...any)

// reportStates returns the cause once the call has ended.
func (p *terminalParticipant) reportStates(ctx context.Context, emit emitFunc) error {
	var previous string
	for state := range p.call.WatchState(ctx) {
		if state.Phase == client.Ended {
			return state.Err
		}
		description := strings.ToLower(state.Phase.String())
		if state.IsMuted && state.Phase != client.Joining {
			description += ", and muted for safety until the server confirms the roster"
		}
		if state.Err != nil {
			description += fmt.Sprintf(" (%v)", state.Err)
		}
		if description != previous {
			emit("* %s", description)
		}
		previous = description
	}
	return cmp.Or(ctx.Err(), p.call.GetState().Err)
}

// reportRosterChanges prints each change. After a reset, it also prints the removal of each member that getRoster lacks.
func reportRosterChanges(changes iter.Seq[client.RosterChange], getRoster func() []client.Member, emit emitFunc) {
	printed, wasReset := map[client.MembershipID]client.Member{}, false
	for change := range changes {
		switch change.Kind {
		case client.RosterReset:
			wasReset = true
		case client.MemberAdded:
			// The new roster exists from its first addition on. It is empty again only if another reset or the end follows.
			if wasReset {
				wasReset = !reportMissedLeaves(printed, getRoster(), emit)
			}
			printed[change.Member.ID] = change.Member
			emit("+ %s", describeMember(change.Member))
		case client.MemberRemoved:
			delete(printed, change.Member.ID)
			emit("- %s: %s", describeMember(change.Member), terminal.FormatEnum(change.Reason))
		}
	}
}

// reportMissedLeaves removes from printed the members that roster lacks. It does nothing and returns false for an empty roster.
func reportMissedLeaves(printed map[client.MembershipID]client.Member, roster []client.Member, emit emitFunc) bool {
	if len(roster) == 0 {
		return false
	}
	missing := maps.Clone(printed)
	for _, member := range roster {
		delete(missing, member.ID)
	}
	for id, member := range missing {
		delete(printed, id)
		emit("- %s: no longer in the roster", describeMember(member))
	}
	return true
}

func describeMember(member client.Member) string {
	description := fmt.Sprintf("%s (%s)", member.UserID, member.DeviceID)
	// The home server's statement is in brackets, and precedes the device's own.
	if member.Name != "" {
		description += fmt.Sprintf(" [%s %q]", event.FormatKind(member.Kind), member.Name)
	} else if member.Kind > pb.MemberKind_MEMBER_KIND_PERSON {
		description += fmt.Sprintf(" [%s]", event.FormatKind(member.Kind))
	}
	if len(member.ApplicationData) > 0 {
		description += fmt.Sprintf(" %q", member.ApplicationData)
	}
	return description
}

// receiveFrames prints the received messages. It goes on reading while frames wait for their keys.
func (p *terminalParticipant) receiveFrames(ctx context.Context, emit emitFunc) error {
	printer := newFramePrinter(p.call.GetMember, emit)
	watchCtx, cancelWatch := context.WithCancel(ctx)
	defer cancelWatch()
	// The watcher of reportRosterChanges waits for the console, so frames can overtake it.
	go printer.names.recordChanges(p.call.WatchRoster(watchCtx))
	for {
		sender, data, err := p.connection.Receive(ctx)
		if err != nil {
			return fmt.Errorf("receive from the media forwarder: %w", err)
		}
		if media.IsVoiceFrame(data) {
			continue
		}
		p.call.DecryptOrHold(client.Frame{Sender: sender, Data: data}, func(text []byte, err error) { printer.printResult(sender, text, err) })
	}
}

// sendLines may outlive the command, because a read of standard input cannot be interrupted.
func (p *terminalParticipant) sendLines(ctx context.Context, emit emitFunc) error {
	if _, err := p.call.WaitJoined(ctx); err != nil {
		return err
	}
	emit("* type a line to send it; /roster lists the members, /code prints the safety code, /hand raises a hand, /leave hangs up")
	lines := bufio.NewScanner(p.console.Stdin)
	lines.Buffer(nil, maxLineSize)
	for lines.Scan() {
		switch line := lines.Text(); strings.TrimSpace(line) {
		case "":
		case "/leave":
			return errInputEnded
		case "/code":
			emit("* safety code %s", p.call.GetSafetyCode())
			emit("* sender code %s", p.call.GetSenderCode())
		case "/hand":
			if err := p.call.RaiseHand(ctx); err != nil {
				emit("* %v", err)
			}
		case "/lower":
			if err := p.call.LowerHand(ctx); err != nil {
				emit("* %v", err)
			}
		case "/roster":
			for _, member := range p.call.GetRoster() {
				emit("= %s", describeMember(member))
			}
		default:
			if err := p.sendFrame(ctx, line); err != nil {
				emit("* not sent: %v", err)
			}
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("read a line of at most %d bytes: %w", maxLineSize, err)
	}
	return errInputEnded
}

func (p *terminalParticipant) sendFrame(ctx context.Context, line string) error {
	frame, err := p.call.Encrypt([]byte(line))
	if err != nil {
		return err
	}
	return p.connection.Send(ctx, frame.Sender, frame.Data)
}
