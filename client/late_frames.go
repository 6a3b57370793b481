package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxFrameAge is the age beyond which a frame is late. P3: the rest of limits.RosterFreshness is for a leave's transit to the server.
	maxFrameAge = limits.RosterFreshness - time.Second
	// maxHeldKeyCount bounds the key records of one held member. The ring requests a key that was dropped.
	maxHeldKeyCount = 4
)

var errLateFrames = errors.New("the server's frames arrive too late to show that a new member is still in the call")

type heldMember struct {
	member *pb.Member
	// keys has the latest short key records from member.
	keys [][]byte
	// isLate is set if the frame of member was late, and no recent one has confirmed any origin since.
	isLate bool
}

// heldMembers has, by handle, the members that the server has added and that may have left over limits.RosterFreshness ago (P3).
// They are not in the roster until a later frame rules that out. See "Dating" in proto/README.md.
type heldMembers map[uint32]heldMember

// rosterMessage is a snapshot or a delta.
type rosterMessage interface {
	GetMembers() []*pb.Member
	GetConfirmations() []*pb.Confirmation
	GetAges() []*pb.RosterAge
}

// selectMembers returns the members to apply now, and the key records of those that were held. It holds the other members of
// message, whose removals must have been deleted from h.
func (h *heldMembers) selectMembers(message rosterMessage, isInRoster func(*pb.Member) bool, dating clock.Dating, now clock.Time) (selected []*pb.Member, keys []byte) {
	frameAge := now.Sub(dating.WrittenAt)
	isRecent := frameAge <= maxFrameAge
	var isOutdated map[uint32]bool
	for _, age := range message.GetAges() {
		if frameAge+time.Duration(age.AgeMs)*time.Millisecond > limits.RosterFreshness {
			if isOutdated == nil {
				isOutdated = map[uint32]bool{}
			}
			isOutdated[age.Origin] = true
		}
	}
	if isRecent && isOutdated == nil && len(*h) == 0 {
		return message.GetMembers(), nil
	}
	// A recent frame without a recent confirmation can come from a node of release 0.4 whose rosters are old.
	isRosterRecent, isConfirmed := false, map[uint32]bool{}
	for _, confirmation := range message.GetConfirmations() {
		age := now.Sub(dating.ConvertTime(clock.Time(confirmation.ConfirmedAtUs)))
		isRosterRecent, isConfirmed[confirmation.Origin] = isRosterRecent || age <= maxFrameAge, age <= limits.RosterFreshness
	}
	if *h == nil {
		*h = heldMembers{}
	}
	for _, member := range message.GetMembers() {
		if held := (*h)[member.Handle]; isRecent && !isOutdated[member.Origin] || isConfirmed[member.Origin] || isInRoster(member) {
			selected, keys = append(selected, member), append(keys, slices.Concat(held.keys...)...)
			delete(*h, member.Handle)
		} else {
			(*h)[member.Handle] = heldMember{member: proto.CloneOf(member), keys: held.keys, isLate: !isRecent}
		}
	}
	for handle, held := range *h {
		if isRosterRecent && !isOutdated[held.member.Origin] || isConfirmed[held.member.Origin] {
			selected, keys = append(selected, held.member), append(keys, slices.Concat(held.keys...)...)
			delete(*h, handle)
		} else if isRosterRecent && held.isLate {
			held.isLate = false
			(*h)[handle] = held
		}
	}
	slices.SortFunc(selected, func(a, b *pb.Member) int { return cmp.Compare(a.Handle, b.Handle) })
	return selected, keys
}

// hasLateMember reports whether the device's own connection keeps a member out of the roster. Another server's delay does not count (P5).
func (h heldMembers) hasLateMember() bool {
	for _, held := range h {
		if held.isLate {
			return true
		}
	}
	return false
}

func (m *membership) hasLateMember() bool { return m.isOwnHeld || m.held.hasLateMember() }

// showsOwnMembership reports whether the own membership cannot have ended over limits.RosterFreshness ago, given a snapshot or a delta.
func showsOwnMembership(update keyring.Update, now clock.Time) bool {
	return now.Sub(update.WrittenAt) <= maxFrameAge ||
		slices.ContainsFunc(update.Confirmations, func(c keyring.Confirmation) bool { return now.Sub(c.ConfirmedAt) <= limits.RosterFreshness })
}

// releaseOwnMembership follows the application of update.
func (c *Call) releaseOwnMembership(update keyring.Update, now clock.Time) {
	if own := c.membership; own.isOwnHeld && showsOwnMembership(update, now) {
		own.isOwnHeld = false
		entry, _ := c.findEntry(own.id)
		c.publishChange(RosterChange{Kind: MemberAdded, Member: own.describeMember(entry)})
	}
}

// holdKeys copies the records of held members. The server does not repeat them, since the device acknowledges every record.
func (h heldMembers) holdKeys(records []byte) {
	if len(h) == 0 {
		return
	}
	for record := range keyrecord.ListRecords(records) {
		if held, isHeld := h[record.Handle]; isHeld {
			held.keys = append(held.keys, record.AppendTo(nil))
			held.keys = held.keys[max(len(held.keys)-maxHeldKeyCount, 0):]
			h[record.Handle] = held
		}
	}
}
