package room

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/paged"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The event types, as named in Change.Type and in the `events` map of the power levels.
const (
	TypeCreate        = "m.room.create"
	TypePowerLevels   = "m.room.power_levels"
	TypeJoinRules     = "m.room.join_rules"
	TypeMember        = "m.room.member"
	TypeName          = "m.room.name"
	TypeCallRemoval   = "m.rtc.removal"
	TypeUpgrade       = "m.room.upgrade"
	TypeVersion4      = "m.room.upgrade 4"
	TypeKeyRetirement = "m.room.key_retirement"
	TypeSetting       = "m.room.setting"
)

const (
	membershipNone   = pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED
	membershipInvite = pb.RoomMembership_ROOM_MEMBERSHIP_INVITE
	membershipJoin   = pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
	membershipLeave  = pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE
	membershipBan    = pb.RoomMembership_ROOM_MEMBERSHIP_BAN
)

// nodeIndex is an index into Graph.nodes. An event's index is greater than those of its ancestors.
// Indexes depend on the order of arrival, so they never break a tie between concurrent events.
type nodeIndex uint32

// noNode is the index of the create event. That event is implicit in every state and is never an
// auth event, so its index also means "no event", with no membership and no content.
const noNode nodeIndex = 0

// keyIndex is an index into Graph.keys.
type keyIndex uint32

const (
	noKey keyIndex = iota
	powerLevelsKey
	joinRulesKey
)

// stateKey is a Matrix pair of event type and state key.
type stateKey struct {
	// name is the user ID for a member, formatRemovalKey for a removal, formatSettingKey for a setting, and otherwise the type.
	name paged.StringRef
	// latest is the accepted event with the greatest index, and starts the list node.previousOfKey.
	latest nodeIndex
	// current is the event in the resolved state.
	current nodeIndex
	// hasSentForOtherKey is set for a member who is the sender of an accepted event of another key.
	hasSentForOtherKey bool
	// wasModerator is set for a member whom an accepted event, kept or not, has given defaultModeratorLevel.
	wasModerator bool
}

// eventKind selects an auth rule and the type of the content.
type eventKind uint8

const (
	kindCreate        eventKind = iota // no content
	kindPowerLevels                    // *pb.PowerLevels
	kindJoinRules                      // *pb.JoinRules
	kindMember                         // the reason as a string, or no content
	kindCallRemoval                    // *callRemoval
	kindGeneric                        // a string: the room name
	kindUpgrade                        // no content: the upgrade to version 3
	kindVersion4                       // no content: the upgrade to version 4
	kindSetting                        // *pb.RoomSetting
	kindKeyRetirement                  // no content
	kindRejected                       // only the ID, the state, the depth and the parents are set
)

// authEvents holds an event's auth events by role. An unused role is noNode.
type authEvents [4]nodeIndex

const (
	authPowerLevels = iota
	authJoinRules
	authSender
	authTarget
	// In version 3, authPowerLevels has the sender's level, and authTargetLevel that of a target whose rank is checked.
	// No such event reads the join rules.
	authTargetLevel = authJoinRules
)

// node is what the graph retains of an event: 104 bytes with no pointer.
type node struct {
	id          event.ID
	createdAtMs int64
	// auth holds accepted events only.
	auth authEvents
	// state is the frozen state after the event.
	state stateSet
	// sender is the sender's member key.
	sender, key   keyIndex
	previousOfKey nodeIndex
	// depth is the length of the longest path to the create event.
	depth uint32
	// parentsEnd is the end of the event's range in Graph.parents. The range begins at the previous node's
	// parentsEnd.
	parentsEnd uint32
	// content is one more than an offset in Graph.contents, or 0.
	content               int64
	kind                  eventKind
	membership            uint8
	hasAcceptedDescendant bool
	// isIsolatedJoin marks a join that is the only event of its key and no event's auth event. It
	// cannot influence another event in a resolution.
	isIsolatedJoin bool
	// lastLevelChange is set for power levels.
	lastLevelChange levelChangeIndex
	// keyID is the signing key, or for kindKeyRetirement the stolen key.
	keyID uint32
}

func (n *node) getMembership() pb.RoomMembership { return pb.RoomMembership(n.membership) }

// followsCreate reports whether the only parent is the create event.
func (n *node) followsCreate() bool { return n.depth == 1 }

// isPowerEvent reports whether the event can take a permission away from another user.
func (n *node) isPowerEvent() bool {
	if n.kind == kindMember {
		return n.sender != n.key && (n.getMembership() == membershipLeave || n.getMembership() == membershipBan)
	}
	return n.kind == kindPowerLevels || n.kind == kindJoinRules || n.kind == kindCallRemoval || n.kind == kindSetting
}

type callRemoval struct {
	userID   string
	prefixes []uint64
}

// formatRemovalKey returns the name of the state key for sender's removals of userID. It is unambiguous because a
// user ID has no space.
func formatRemovalKey(sender, userID string) string {
	return TypeCallRemoval + " " + sender + " " + userID
}

// action is the part of an event that the auth rules read.
type action struct {
	kind    eventKind
	sender  string
	keyName string
	// membership is set for kindMember, whose target is keyName.
	membership    pb.RoomMembership
	content       any
	followsCreate bool
	// assumesJoinedSender is set only by AuthorizeAfterJoin.
	assumesJoinedSender bool
	// Only describeBody sets these: intentUserID for kindPowerLevels, and roomVersion to event.GetRequiredVersion, or for kindCreate as stated.
	intent       pb.Intent
	intentUserID string
	roomVersion  uint32
	signingKeyID uint32
	stolenKeyID  uint32
	isBaseline   bool
	repeatedID   []byte
}

// describeBody returns the action of a control event. Its content shares memory with body.
func describeBody(body *pb.Event) action {
	described := action{sender: body.Sender, signingKeyID: body.KeyId, intent: body.Intent, isBaseline: body.IsBaseline, repeatedID: body.RepeatedEvent, roomVersion: event.GetRequiredVersion(body)}
	switch content := body.Content.(type) {
	case *pb.Event_Create:
		described.roomVersion = content.Create.GetRoomVersion()
	case *pb.Event_PowerLevels:
		described.kind, described.keyName, described.content = kindPowerLevels, TypePowerLevels, cmp.Or(content.PowerLevels, &pb.PowerLevels{})
		described.intentUserID = string(body.IntentUserId)
	case *pb.Event_JoinRules:
		described.kind, described.keyName, described.content = kindJoinRules, TypeJoinRules, content.JoinRules
	case *pb.Event_RoomUpgrade:
		described.kind, described.keyName = kindUpgrade, TypeUpgrade
		if described.roomVersion == event.RoomVersion4 {
			described.kind, described.keyName = kindVersion4, TypeVersion4
		}
	case *pb.Event_KeyRetirement:
		described.kind, described.keyName = kindKeyRetirement, formatRetirementKey(event.GetServerName(body.Sender))
		described.stolenKeyID = content.KeyRetirement.GetStolenKeyId()
	case *pb.Event_RoomSetting:
		described.kind, described.keyName, described.content = kindSetting, formatSettingKey(content.RoomSetting.GetName()), content.RoomSetting
	case *pb.Event_Name:
		described.kind, described.keyName, described.content = kindGeneric, TypeName, content.Name.GetName()
	case *pb.Event_Member:
		described.kind, described.keyName, described.membership = kindMember, content.Member.GetUserId(), content.Member.GetMembership()
		if reason := content.Member.GetReason(); reason != "" {
			described.content = reason
		}
	case *pb.Event_CallRemoval:
		removal := &callRemoval{userID: content.CallRemoval.GetUserId(), prefixes: content.CallRemoval.GetMembershipPrefixes()}
		described.kind, described.keyName, described.content = kindCallRemoval, formatRemovalKey(body.Sender, removal.userID), removal
	}
	return described
}

// describeNode returns the action of an accepted event, without its content.
func (g *Graph) describeNode(index nodeIndex) action {
	described := g.nodes.At(index)
	return action{
		kind:          described.kind,
		sender:        g.getKeyName(described.sender),
		keyName:       g.getKeyName(described.key),
		membership:    described.getMembership(),
		followsCreate: described.followsCreate(),
	}
}

// readAuthContent returns the part of an accepted event's content that the auth rules read.
func (g *Graph) readAuthContent(index nodeIndex) any {
	switch g.nodes.At(index).kind {
	case kindPowerLevels:
		return g.readPowerLevels(index)
	case kindCallRemoval:
		return &callRemoval{userID: g.readRemovedUser(index)}
	case kindSetting:
		return Settings{g}.readSetting(index)
	default:
		return nil
	}
}
