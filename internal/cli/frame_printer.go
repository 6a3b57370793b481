package cli

import (
	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
)

// framePrinter prints the results of DecryptOrHold. If a sender's frames do not decrypt, it reports that once.
type framePrinter struct {
	getMember func(client.MembershipID) (client.Member, bool)
	emit      emitFunc
	names     *senderNames
	isFailing map[client.MembershipID]bool
}

func newFramePrinter(getMember func(client.MembershipID) (client.Member, bool), emit emitFunc) *framePrinter {
	return &framePrinter{getMember: getMember, emit: emit, names: newSenderNames(), isFailing: map[client.MembershipID]bool{}}
}

func (p *framePrinter) printResult(sender client.MembershipID, text []byte, err error) {
	name := p.names.getName(sender)
	if member, ok := p.getMember(sender); ok {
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
