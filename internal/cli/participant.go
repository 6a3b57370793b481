package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/media"
	"github.com/rollcall/rollcall/internal/platform/terminal"
)

const (
	// maxLineSize leaves room in a media message for the sender ID and SFrame's header and tag.
	maxLineSize = media.MaxMessageSize - 1024
	// keyTimeout is how long a frame waits for its key, which takes another path than the frame.
	keyTimeout       = time.Second
	keyRetryInterval = 10 * time.Millisecond
	hangUpTimeout    = 5 * time.Second
)

// terminalParticipant connects a call to a console. Only the goroutine of run prints.
type terminalParticipant struct {
	console    *Console
	call       *client.Call
	connection *media.Connection
	isSender   bool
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
	go p.reportRosterChanges(ctx, emit)
	if p.isSender {
		go func() { stop(p.sendLines(ctx, emit)) }()
	}
	for ctx.Err() == nil {
		select {
		case line := <-output:
			p.console.printLine("%s", line)
		case <-ctx.Done():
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

func (p *terminalParticipant) reportRosterChanges(ctx context.Context, emit emitFunc) {
	for change := range p.call.WatchRoster(ctx) {
		switch change.Kind {
		case client.MemberAdded:
			emit("+ %s", describeMember(change.Member))
		case client.MemberRemoved:
			emit("- %s: %s", describeMember(change.Member), terminal.FormatEnum(change.Reason))
		}
	}
}

func describeMember(member client.Member) string {
	description := fmt.Sprintf("%s (%s)", member.UserID, member.DeviceID)
	if len(member.ApplicationData) > 0 {
		description += fmt.Sprintf(" %q", member.ApplicationData)
	}
	return description
}

// receiveFrames prints the received messages. If a sender's frames do not decrypt, it reports that once, and does
// not wait for that sender's keys again until a frame decrypts. Such a sender thus neither fills the terminal nor
// delays the others.
func (p *terminalParticipant) receiveFrames(ctx context.Context, emit emitFunc) error {
	isFailing := map[client.MembershipID]bool{}
	for {
		sender, data, err := p.connection.Receive(ctx)
		if err != nil {
			return fmt.Errorf("receive from the media forwarder: %w", err)
		}
		timeout := keyTimeout
		if isFailing[sender] {
			timeout = 0
		}
		name, text, err := p.decryptFrame(client.Frame{Sender: sender, Data: data}, timeout)
		if err == nil {
			delete(isFailing, sender)
			// The call page sends empty frames in place of silence.
			if len(text) > 0 {
				emit("<%s> %s", name, text)
			}
		} else if !isFailing[sender] {
			if len(isFailing) >= limits.MaxCallSize {
				clear(isFailing) // Anybody can invent sender IDs.
			}
			isFailing[sender] = true
			emit("? frames from %s do not decrypt: %v", name, err)
		}
	}
}

// decryptFrame waits up to timeout for the sender's roster entry and key.
func (p *terminalParticipant) decryptFrame(frame client.Frame, timeout time.Duration) (senderName string, text []byte, err error) {
	senderName = fmt.Sprintf("%.8x", frame.Sender[:])
	for deadline := time.Now().Add(timeout); ; time.Sleep(keyRetryInterval) {
		if member, ok := p.call.GetMember(frame.Sender); ok {
			senderName = member.UserID
		}
		text, err = p.call.Decrypt(frame)
		if !errors.Is(err, client.ErrMissingKey) && !errors.Is(err, client.ErrUnknownSender) || !time.Now().Before(deadline) {
			return senderName, text, err
		}
	}
}

// sendLines may outlive the command, because a read of standard input cannot be interrupted.
func (p *terminalParticipant) sendLines(ctx context.Context, emit emitFunc) error {
	if _, err := p.call.WaitJoined(ctx); err != nil {
		return err
	}
	emit("* type a line to send it; /roster lists the members, /code prints the safety code, /leave hangs up")
	lines := bufio.NewScanner(p.console.Stdin)
	lines.Buffer(nil, maxLineSize)
	for lines.Scan() {
		switch line := lines.Text(); strings.TrimSpace(line) {
		case "":
		case "/leave":
			return errInputEnded
		case "/code":
			emit("* safety code %s", p.call.GetSafetyCode())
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
