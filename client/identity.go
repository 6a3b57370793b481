package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	identityRetryInterval = 2 * time.Second
	// pinTimeout is how long a member that is already in the call has to prove a new pin.
	pinTimeout      = 2 * time.Second
	safetyCodeLabel = "rollcall.v1 safety code"
	senderCodeLabel = "rollcall.v1 sender code"
)

// ErrInvalidIdentity means that a member's entry is not signed by the identity key that it names.
var ErrInvalidIdentity = errors.New("the member's identity signature is invalid")

// identityFetch is the wait for one member's identity.
type identityFetch struct {
	isRequested bool
	// blockAt is when a new pin blocks the member unless the answer has come, or zero.
	blockAt clock.Time
}

type deviceName struct{ userID, deviceID string }

// GetIdentityKey returns the public key that others pin for this device.
func (c *Client) GetIdentityKey() ed25519.PublicKey {
	return c.options.IdentityKey.Public().(ed25519.PublicKey)
}

// PinIdentity requires every membership of a device, in present and future calls, to be signed by
// key. One that is not gets no media key, its frames are refused, and MemberRejected is published.
// For a member that is already in a call, that begins with the server's answer, within 2 s.
// The application stores its pins, and sets them again on a new Client.
func (c *Client) PinIdentity(userID, deviceID string, key ed25519.PublicKey) error {
	if err := cmp.Or(event.ValidateUserID(userID), event.ValidateDeviceID(deviceID)); err != nil {
		return err
	}
	if len(key) != ed25519.PublicKeySize {
		return fmt.Errorf("identity key has %d bytes, expected %d", len(key), ed25519.PublicKeySize)
	}
	c.setPin(deviceName{userID, deviceID}, bytes.Clone(key))
	return nil
}

// UnpinIdentity removes the pin of a device.
func (c *Client) UnpinIdentity(userID, deviceID string) { c.setPin(deviceName{userID, deviceID}, nil) }

func (c *Client) setPin(name deviceName, key ed25519.PublicKey) {
	c.mutex.Lock()
	if key == nil {
		delete(c.pins, name)
	} else {
		c.pins[name] = key
	}
	calls := slices.Clone(c.calls)
	c.mutex.Unlock()
	for _, call := range calls {
		call.handlePin(name)
	}
}

func (c *Client) getPin(userID, deviceID string) ed25519.PublicKey {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pins[deviceName{userID, deviceID}]
}

func (c *Call) handlePin(name deviceName) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.clock.Now()
	for _, member := range c.listMembers() {
		if (deviceName{member.UserID, member.DeviceID}) == name {
			c.deferPin(member, now)
			c.enforcePin(member, now)
		}
	}
	c.advance(now)
}

// deferPin keeps a new pin from blocking a member while its identity is fetched, which would lose frames of both
// devices. The member has the present keys anyway.
func (c *Call) deferPin(member Member, now clock.Time) {
	entry, _ := c.findEntry(member.ID)
	if entry.IsBlocked || !c.checkPin(member.ID, member.UserID, member.DeviceID) {
		return
	}
	if fetch := c.membership.unresolved[member.ID]; fetch != nil {
		fetch.blockAt = now.Add(pinTimeout)
	}
}

func (c *Call) enforcePin(member Member, now clock.Time) {
	entry, _ := c.findEntry(member.ID)
	isBlocked := c.checkPin(member.ID, member.UserID, member.DeviceID)
	c.membership.ring.SetBlocked(now, entry.Handle, isBlocked)
	c.mayNeedPinReport = true
	if entry.IsBlocked && !isBlocked && c.observer.KeyReceived != nil {
		// ExportReceiverKeys has omitted these keys so far.
		for _, key := range c.membership.ring.ExportReceiverKeys(now) {
			if key.Sender == member.ID {
				c.observer.KeyReceived(key)
			}
		}
	}
	if c.isRejected(member) {
		c.publishChange(RosterChange{Kind: MemberRejected, Member: member})
	}
}

// checkPin reports whether a member is pinned and has not proved that identity, and asks for the
// proof if it is unknown.
func (c *Call) checkPin(id MembershipID, userID, deviceID string) (isBlocked bool) {
	pin := c.client.getPin(userID, deviceID)
	if pin == nil || id == c.membership.id {
		return false
	}
	key, _ := c.membership.resolveIdentity(id)
	if fetch := c.membership.unresolved[id]; fetch != nil && fetch.blockAt != 0 {
		return false
	}
	return !bytes.Equal(key, pin)
}

func (c *Call) isRejected(member Member) bool {
	key, isResolved := c.membership.identities[member.ID]
	pin := c.client.getPin(member.UserID, member.DeviceID)
	return isResolved && pin != nil && member.ID != c.membership.id && !bytes.Equal(key, pin)
}

// resolveIdentity returns the checked identity key of a member, or schedules a request for it.
func (m *membership) resolveIdentity(id MembershipID) (key ed25519.PublicKey, isResolved bool) {
	if m.identities == nil {
		m.identities, m.unresolved = map[MembershipID]ed25519.PublicKey{}, map[MembershipID]*identityFetch{}
	}
	key, isResolved = m.identities[id]
	if !isResolved && m.unresolved[id] == nil {
		m.unresolved[id] = &identityFetch{}
	}
	return key, isResolved
}

// requestIdentities asks for the unresolved identities, blocks the members whose pins have timed out, and returns
// when to call it again.
func (c *Call) requestIdentities(now clock.Time) clock.Time {
	own, wakeAt := c.membership, never
	if len(own.unresolved) == 0 {
		return never
	}
	isRetry := now >= own.identityRequestAt
	mayRequest := c.isSynchronized && (isRetry || !own.isAwaitingIdentities)
	request := &pb.IdentityRequest{}
	for id, fetch := range own.unresolved {
		entry, isPresent := own.ring.GetMemberByID(id)
		switch {
		case !isPresent:
			delete(own.unresolved, id)
			continue
		case fetch.blockAt > now:
			wakeAt = min(wakeAt, fetch.blockAt)
		case fetch.blockAt != 0:
			fetch.blockAt = 0
			c.enforcePin(own.describeMember(entry), now)
		}
		if mayRequest && (isRetry || !fetch.isRequested) {
			request.Members, fetch.isRequested = append(request.Members, entry.Handle), true
		}
	}
	if len(request.Members) > 0 {
		own.identityRequestAt, own.isAwaitingIdentities = now.Add(identityRetryInterval), true
		c.sendWithHandles(&pb.ClientMessage{Body: &pb.ClientMessage_IdentityRequest{IdentityRequest: request}})
	}
	if c.isSynchronized && len(own.unresolved) > 0 {
		wakeAt = min(wakeAt, own.identityRequestAt)
	}
	return wakeAt
}

func (c *Call) applyIdentities(list *pb.IdentityList, now clock.Time) {
	own := c.membership
	own.isAwaitingIdentities = false
	for _, identity := range list.Identities {
		entry, isPresent := own.ring.GetMemberByHandle(identity.Handle)
		if _, isRequested := own.unresolved[entry.ID]; !isPresent || !isRequested {
			continue
		}
		delete(own.unresolved, entry.ID)
		own.identities[entry.ID] = nil
		if len(identity.IdentityKey) == ed25519.PublicKeySize && ed25519.Verify(identity.IdentityKey, event.EncodeIdentityStatement(entry.ID), identity.IdentitySignature) {
			own.identities[entry.ID] = identity.IdentityKey
		}
		c.enforcePin(own.describeMember(entry), now)
	}
	c.notifyWaiters()
}

// FetchIdentityKey returns the identity key that signed a member's entry, for display or for
// PinIdentity. It says who the member is only once it has been compared over another channel.
func (c *Call) FetchIdentityKey(ctx context.Context, id MembershipID) (ed25519.PublicKey, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var key ed25519.PublicKey
	var isPresent, isResolved bool
	err := c.waitUntil(ctx, func() bool {
		_, isPresent = c.findEntry(id)
		if isPresent {
			key, isResolved = c.membership.resolveIdentity(id)
			c.advance(c.clock.Now())
		}
		return !isPresent || isResolved
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("fetch identity key: %w", err)
	case !isPresent:
		return nil, fmt.Errorf("fetch identity key: membership %v is not in the roster", id)
	case key == nil:
		return nil, ErrInvalidIdentity
	}
	return bytes.Clone(key), nil
}

// GetSafetyCode returns 30 digits that are equal on two devices only if their rosters have the same
// users, devices and public keys. It is empty without a roster, and with a summary.
func (c *Call) GetSafetyCode() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.membership == nil || c.membership.summaryCount != 0 {
		return ""
	}
	return computeCode(safetyCodeLabel, c.listMembers())
}

// GetSenderCode is like GetSafetyCode, but covers only the senders, so a summary gives the same code as the whole
// roster. It shows who can be heard, and not who can listen. It is empty without a sender.
func (c *Call) GetSenderCode() string {
	return computeCode(senderCodeLabel, slices.DeleteFunc(c.GetRoster(), func(member Member) bool { return !member.IsSender }))
}

func computeCode(label string, members []Member) string {
	if len(members) == 0 {
		return ""
	}
	input := []byte(label)
	slices.SortFunc(members, func(a, b Member) int { return a.ID.Compare(b.ID) })
	for _, member := range members {
		input = append(input, member.ID[:]...)
	}
	digest := sha256.Sum256(input)
	var groups []string
	for chunk := range slices.Chunk(digest[:30], 5) {
		var value uint64
		for _, digit := range chunk {
			value = value<<8 | uint64(digit)
		}
		groups = append(groups, fmt.Sprintf("%05d", value%100_000))
	}
	return strings.Join(groups, " ")
}
