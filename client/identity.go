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
	safetyCodeLabel       = "rollcall.v1 safety code"
)

// ErrInvalidIdentity means that a member's entry is not signed by the identity key that it names.
var ErrInvalidIdentity = errors.New("the member's identity signature is invalid")

type deviceName struct{ userID, deviceID string }

// GetIdentityKey returns the public key that others pin for this device.
func (c *Client) GetIdentityKey() ed25519.PublicKey {
	return c.options.IdentityKey.Public().(ed25519.PublicKey)
}

// PinIdentity requires every membership of a device, in present and future calls, to be signed by
// key. One that is not gets no media key, its frames are refused, and MemberRejected is published.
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
	now := c.readClock()
	for _, member := range c.listMembers() {
		if (deviceName{member.UserID, member.DeviceID}) == name {
			c.enforcePin(member, now)
		}
	}
	c.advance(now)
}

func (c *Call) enforcePin(member Member, now clock.Time) {
	entry, _ := c.findEntry(member.ID)
	c.membership.ring.SetBlocked(now, entry.Handle, c.checkPin(member.ID, member.UserID, member.DeviceID))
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
		m.identities, m.unresolved = map[MembershipID]ed25519.PublicKey{}, map[MembershipID]struct{}{}
	}
	key, isResolved = m.identities[id]
	if _, isScheduled := m.unresolved[id]; !isResolved && !isScheduled {
		m.unresolved[id], m.identityRequestAt = struct{}{}, 0
	}
	return key, isResolved
}

// requestIdentities asks for the unresolved identities, and returns when to ask again.
func (c *Call) requestIdentities(now clock.Time) clock.Time {
	own := c.membership
	if len(own.unresolved) == 0 || !c.isSynchronized {
		return never
	}
	if now >= own.identityRequestAt {
		request := &pb.IdentityRequest{}
		for id := range own.unresolved {
			if entry, isPresent := own.ring.GetMemberByID(id); isPresent {
				request.Members = append(request.Members, entry.Handle)
			} else {
				delete(own.unresolved, id)
			}
		}
		own.identityRequestAt = now.Add(identityRetryInterval)
		if len(request.Members) > 0 {
			c.sendWithHandles(&pb.ClientMessage{Body: &pb.ClientMessage_IdentityRequest{IdentityRequest: request}})
		}
	}
	return own.identityRequestAt
}

func (c *Call) applyIdentities(list *pb.IdentityList, now clock.Time) {
	own := c.membership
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
			c.advance(c.readClock())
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
// users, devices and public keys. It is empty without a roster.
func (c *Call) GetSafetyCode() string {
	var ids []MembershipID
	for _, member := range c.GetRoster() {
		ids = append(ids, member.ID)
	}
	if len(ids) == 0 {
		return ""
	}
	return computeSafetyCode(ids)
}

func computeSafetyCode(ids []MembershipID) string {
	input := []byte(safetyCodeLabel)
	for _, id := range slices.SortedFunc(slices.Values(ids), MembershipID.Compare) {
		input = append(input, id[:]...)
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
