package cli

import (
	"errors"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
)

// Limits on the frames that wait for their keys. Anybody can send frames, and invent sender IDs.
const (
	maxWaitingFrameCount = 16 << 10
	maxWaitingFrameBytes = 32 << 20
)

// frameDecryptor is a client.Call.
type frameDecryptor interface {
	GetMember(id client.MembershipID) (client.Member, bool)
	Decrypt(frame client.Frame) ([]byte, error)
}

type waitingFrame struct {
	client.Frame
	deadline time.Time
}

// framePrinter prints each sender's messages in order. A frame waits for its sender's roster entry and key for up to
// keyTimeout from its arrival, and delays no other sender. If a sender's frames do not decrypt, it reports that once.
type framePrinter struct {
	call                       frameDecryptor
	emit                       emitFunc
	names                      *senderNames
	queues                     map[client.MembershipID][]waitingFrame
	waitingCount, waitingBytes int
	isFailing                  map[client.MembershipID]bool
}

func newFramePrinter(call frameDecryptor, emit emitFunc) *framePrinter {
	return &framePrinter{call: call, emit: emit, names: newSenderNames(), queues: map[client.MembershipID][]waitingFrame{}, isFailing: map[client.MembershipID]bool{}}
}

func (p *framePrinter) addFrame(frame client.Frame, now time.Time) {
	p.queues[frame.Sender] = append(p.queues[frame.Sender], waitingFrame{frame, now.Add(keyTimeout)})
	p.waitingCount++
	p.waitingBytes += len(frame.Data)
	p.printQueue(frame.Sender, now)
}

func (p *framePrinter) retryFrames(now time.Time) {
	for sender := range p.queues {
		p.printQueue(sender, now)
	}
}

// printQueue handles the frames of sender up to the first that must wait.
func (p *framePrinter) printQueue(sender client.MembershipID, now time.Time) {
	for queue := p.queues[sender]; len(queue) > 0; queue = queue[1:] {
		text, err := p.call.Decrypt(queue[0].Frame)
		canWait := now.Before(queue[0].deadline) && p.waitingCount <= maxWaitingFrameCount && p.waitingBytes <= maxWaitingFrameBytes
		if canWait && (errors.Is(err, client.ErrMissingKey) || errors.Is(err, client.ErrUnknownSender)) {
			p.queues[sender] = queue
			return
		}
		p.waitingCount--
		p.waitingBytes -= len(queue[0].Data)
		p.printResult(sender, text, err)
	}
	delete(p.queues, sender)
}

func (p *framePrinter) printResult(sender client.MembershipID, text []byte, err error) {
	name := p.names.getName(sender)
	if member, ok := p.call.GetMember(sender); ok {
		name = member.UserID
	}
	if err == nil {
		delete(p.isFailing, sender)
		// The call page sends empty frames in place of silence.
		if len(text) > 0 {
			p.emit("<%s> %s", name, text)
		}
	} else if !p.isFailing[sender] {
		if len(p.isFailing) >= limits.MaxCallSize {
			clear(p.isFailing)
		}
		p.isFailing[sender] = true
		p.emit("? frames from %s do not decrypt: %v", name, err)
	}
}
