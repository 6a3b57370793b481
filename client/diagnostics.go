package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A sender counts as cut off for cutOffRetention, since the device cannot learn whether it has left meanwhile.
const (
	cutOffRetention = 10 * time.Minute
	maxCutOffCount  = 256
)

// Cause says why media does not pass. It is empty if it does. docs/developer-guide.md has the action for each.
type Cause string

const (
	// CausePinMismatch means that the member's identity key contradicts this device's pin.
	CausePinMismatch Cause = "pin-mismatch"
	// CausePinUnproven means that the member is pinned, and its identity has yet to arrive.
	CausePinUnproven Cause = "pin-unproven"
	// CauseNotPermitted means that the room's stage gives no right to send.
	CauseNotPermitted Cause = "not-permitted"
	// CauseDisconnected means that this device is not attached to its home server.
	CauseDisconnected Cause = "disconnected"
	// CauseHomeUnconfirmed means that the home server answers, but confirms no members.
	CauseHomeUnconfirmed Cause = "home-unconfirmed"
	// CauseServerUnconfirmed means that the member's server has not confirmed it lately.
	CauseServerUnconfirmed Cause = "server-unconfirmed"
	// CauseCutOff means that the sender has left the roster because its server stayed unconfirmed. It may return.
	CauseCutOff Cause = "cut-off"
	// CauseMissingKey means that the sender's key has not arrived. If that lasts, the sender is silent, or rejects this device's identity.
	CauseMissingKey Cause = "missing-key"
	// CauseListener means that this device is no sender.
	CauseListener Cause = "listener"
	// CauseNotSpeaking means that this device has yet to call StartSpeaking.
	CauseNotSpeaking Cause = "not-speaking"
	// CauseKeyPending means that this device's next key is on its way to the members.
	CauseKeyPending Cause = "key-pending"
)

// MemberDiagnosis describes the media between this device and one other member.
type MemberDiagnosis struct {
	Member Member
	Cause  Cause
	// ConfirmationAge is the time since the member's server confirmed it, or -1 if that is unknown.
	ConfirmationAge time.Duration
}

// Diagnostics is a device's view of a call's media. Its lists are ordered by user ID and device ID.
type Diagnostics struct {
	// SendCause says why Encrypt fails.
	SendCause Cause
	// Senders has every other sender, with the reason why this device cannot decrypt it, if there is one.
	Senders []MemberDiagnosis
	// Withheld has the members that this device, as a sender, refuses its newest key.
	Withheld []MemberDiagnosis
}

// diagnostician is the part of a Call that explains missing media. The call's mutex guards it.
type diagnostician struct {
	diagnosed *Call
	// reportedHandles is the PinReport that the server has. mayNeedPinReport is set when the rejected members may differ from it.
	reportedHandles  []uint32
	mayNeedPinReport bool
	cutOffSenders    []cutOffSender
}

type cutOffSender struct {
	member    Member
	expiredAt clock.Time
}

// GetDiagnostics returns the causes of missing media that this device can see now. It sends nothing, and takes time in
// proportion to the roster.
func (d *diagnostician) GetDiagnostics() Diagnostics {
	c := d.diagnosed
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.membership == nil || !c.membership.hasSnapshot || c.endErr != nil || c.leave != nil {
		return Diagnostics{SendCause: CauseDisconnected}
	}
	now, own := c.clock.Now(), c.membership
	var home keyring.MemberState
	for state := range keyring.ListMemberStates(&own.ring, now) {
		if state.ID == own.id {
			home = state
		}
	}
	// homeCause explains every key that does not pass.
	var homeCause Cause
	if c.computeState(now).Phase != Joined {
		homeCause = CauseDisconnected
	} else if !home.IsFresh(now) {
		homeCause = CauseHomeUnconfirmed
	}
	result := Diagnostics{SendCause: d.findSendCause(homeCause, now)}
	for state := range keyring.ListMemberStates(&own.ring, now) {
		isWithheld := own.ring.IsSender() && state.IsBlocked || state.IsUnsent && !state.IsFresh(now)
		if state.ID == own.id || !state.IsSender && !isWithheld {
			continue
		}
		diagnosis := MemberDiagnosis{Member: own.describeMember(state.Member), ConfirmationAge: -1}
		if state.ConfirmedAt != 0 {
			diagnosis.ConfirmationAge = now.Sub(state.ConfirmedAt)
		}
		pinCause, pathCause := d.findPinCause(state, diagnosis.Member), homeCause
		if !state.IsFresh(now) {
			pathCause = cmp.Or(homeCause, CauseServerUnconfirmed)
		}
		if isWithheld {
			diagnosis.Cause = cmp.Or(pinCause, pathCause)
			result.Withheld = append(result.Withheld, diagnosis)
		}
		if state.IsSender {
			diagnosis.Cause = cmp.Or(pinCause, findReceiveCause(state, pathCause, now))
			result.Senders = append(result.Senders, diagnosis)
		}
	}
	for _, lost := range d.cutOffSenders {
		if now.Sub(lost.expiredAt) < cutOffRetention {
			result.Senders = append(result.Senders, MemberDiagnosis{Member: copyMember(lost.member), Cause: CauseCutOff, ConfirmationAge: -1})
		}
	}
	for _, list := range [...][]MemberDiagnosis{result.Senders, result.Withheld} {
		slices.SortFunc(list, func(a, b MemberDiagnosis) int { return compareMembers(a.Member, b.Member) })
	}
	return result
}

func copyMember(member Member) Member {
	member.ApplicationData = slices.Clone(member.ApplicationData)
	return member
}

func (d *diagnostician) findPinCause(state keyring.MemberState, member Member) Cause {
	switch {
	case !state.IsBlocked:
		return ""
	case d.diagnosed.isRejected(member):
		return CausePinMismatch
	}
	return CausePinUnproven
}

// findReceiveCause needs no frame once the sender's confirmation is older than limits.KeyValidity: over a dead path, the held
// key has expired or may have been replaced.
func findReceiveCause(state keyring.MemberState, pathCause Cause, now clock.Time) Cause {
	switch {
	case !event.MaySend(pb.StageRole(state.StageRole)):
		return CauseNotPermitted
	case state.LacksKey || now.Sub(state.ConfirmedAt) > limits.KeyValidity:
		return cmp.Or(pathCause, CauseMissingKey)
	}
	return ""
}

func (d *diagnostician) findSendCause(homeCause Cause, now clock.Time) Cause {
	c := d.diagnosed
	_, validUntil := c.membership.ring.GetSenderIndex()
	switch err := c.checkSender(); {
	case errors.Is(err, ErrNoRightToSend):
		return CauseNotPermitted
	case errors.Is(err, ErrNotSpeaking):
		return CauseNotSpeaking
	case err != nil && !c.entry.IsSender && !c.membership.ring.IsSender():
		return CauseListener
	case err != nil || now >= validUntil:
		return cmp.Or(homeCause, CauseKeyPending)
	}
	return ""
}

// observeChange keeps the senders whose entries have expired, until their server has a member again.
func (d *diagnostician) observeChange(change RosterChange) {
	switch {
	case change.Kind == MemberAdded && len(d.cutOffSenders) > 0:
		serverName := event.GetServerName(change.Member.UserID)
		d.cutOffSenders = slices.DeleteFunc(d.cutOffSenders, func(lost cutOffSender) bool { return event.GetServerName(lost.member.UserID) == serverName })
	case change.Reason == pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED && change.Member.IsSender:
		d.cutOffSenders = d.cutOffSenders[max(len(d.cutOffSenders)+1-maxCutOffCount, 0):]
		d.cutOffSenders = append(d.cutOffSenders, cutOffSender{copyMember(change.Member), d.diagnosed.clock.Now()})
	}
}

// sendPinReport tells the home server which members contradict a pin, if that has changed.
func (d *diagnostician) sendPinReport() {
	c := d.diagnosed
	if !d.mayNeedPinReport || !c.isSynchronized {
		return
	}
	var handles []uint32
	for id := range c.membership.identities {
		if entry, isPresent := c.findEntry(id); isPresent && entry.IsBlocked {
			handles = append(handles, entry.Handle)
		}
	}
	slices.Sort(handles)
	if handles = handles[:min(len(handles), limits.MaxPinReportSize)]; !slices.Equal(handles, d.reportedHandles) {
		c.sendWithHandles(&pb.ClientMessage{Body: &pb.ClientMessage_PinReport{PinReport: &pb.PinReport{RejectedMembers: handles}}})
	}
	d.reportedHandles, d.mayNeedPinReport = handles, false
}
