package room

import (
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/wire"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Graph.contents holds the contents of accepted events, with little-endian integers of 64 bits:
//
//	string        the length, the bytes
//	join rule     the value, the salt, the number of kept attendees, and for each the hashes of its server name and user ID, sorted
//	setting       the protobuf encoding as a string
//	call removal  the number of prefixes, the prefixes, the user ID as a string
//	power levels  the number of users, a row for each user, the protobuf encoding of the other fields as a string, the
//	              user IDs as strings
//	row           the level, the offset of the user ID in Graph.contents
//
// The rows are sorted by user ID, so an auth check reads a level without decoding the others. checkLevelIntent keeps the other
// fields empty.

const (
	integerSize  = 8
	levelRowSize = 2 * integerSize
)

// storeContent appends content, a value of action.content, to Graph.contents, and returns the value for
// node.content.
func (g *Graph) storeContent(content any) int64 {
	offset := g.contents.Len()
	switch content := content.(type) {
	case string:
		g.contents.Append(appendString(nil, content))
	case *pb.JoinRules:
		g.contents.Append(encodeJoinRules(content))
	case *pb.RoomSetting:
		g.contents.Append(appendString(nil, string(wire.Encode(content))))
	case *callRemoval:
		g.contents.Append(appendString(appendIntegers(appendIntegers(nil, len(content.prefixes)), content.prefixes...), content.userID))
	case *pb.PowerLevels:
		g.contents.Append(encodePowerLevels(content, offset))
	default:
		return 0
	}
	return offset + 1
}

func encodePowerLevels(content *pb.PowerLevels, offset int64) []byte {
	otherFields := wire.Encode(&pb.PowerLevels{
		UsersDefault: content.UsersDefault, StateDefault: content.StateDefault, Invite: content.Invite, Kick: content.Kick, Ban: content.Ban, Events: content.Events,
	})
	stringsStart := integerSize + len(content.Users)*levelRowSize
	encoded, encodedStrings := appendIntegers(make([]byte, 0, stringsStart), len(content.Users)), appendString(nil, string(otherFields))
	for _, userID := range slices.Sorted(maps.Keys(content.Users)) {
		encoded = appendIntegers(encoded, content.Users[userID], offset+int64(stringsStart+len(encodedStrings)))
		encodedStrings = appendString(encodedStrings, userID)
	}
	return append(encoded, encodedStrings...)
}

func appendIntegers[Integer int | int64 | uint64](encoded []byte, values ...Integer) []byte {
	encoded = slices.Grow(encoded, len(values)*integerSize)
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(value))
	}
	return encoded
}

func appendString(encoded []byte, text string) []byte {
	return append(appendIntegers(encoded, len(text)), text...)
}

// readInteger returns element index of the integers at offset.
func (g *Graph) readInteger(offset int64, index int) int64 {
	var encoded [integerSize]byte
	g.contents.CopyTo(encoded[:], offset+int64(index)*integerSize)
	return int64(binary.LittleEndian.Uint64(encoded[:]))
}

func (g *Graph) readString(offset int64) string {
	text := make([]byte, g.readInteger(offset, 0))
	g.contents.CopyTo(text, offset+integerSize)
	return string(text)
}

// findContent returns the offset of an event's content, if it has one.
func (g *Graph) findContent(index nodeIndex) (offset int64, isPresent bool) {
	if index == noNode {
		return 0, false
	}
	offset = g.nodes.At(index).content - 1
	return offset, offset >= 0
}

// readText returns the room name or the reason in an event, or "".
func (g *Graph) readText(index nodeIndex) string {
	if offset, isPresent := g.findContent(index); isPresent {
		return g.readString(offset)
	}
	return ""
}

// readJoinRule returns the join rule in an event, or UNSPECIFIED for noNode.
func (g *Graph) readJoinRule(index nodeIndex) pb.JoinRule {
	if offset, isPresent := g.findContent(index); isPresent {
		return pb.JoinRule(g.readInteger(offset, 0))
	}
	return pb.JoinRule_JOIN_RULE_UNSPECIFIED
}

// readRemovedUser returns the user ID in an event of kindCallRemoval.
func (g *Graph) readRemovedUser(index nodeIndex) string {
	offset, _ := g.findContent(index)
	return g.readString(offset + (1+g.readInteger(offset, 0))*integerSize)
}

// readRemovedPrefixes returns the membership prefixes in an event of kindCallRemoval, or nil for noNode.
func (g *Graph) readRemovedPrefixes(index nodeIndex) []uint64 {
	offset, isPresent := g.findContent(index)
	if !isPresent {
		return nil
	}
	prefixes := make([]uint64, g.readInteger(offset, 0))
	for i := range prefixes {
		prefixes[i] = uint64(g.readInteger(offset, 1+i))
	}
	return prefixes
}

// levelRows locates the rows of one event in Graph.contents.
type levelRows struct {
	offset   int64
	rowCount int
}

// readOtherLevels returns power levels without Users, or nil for noNode.
func (g *Graph) readOtherLevels(index nodeIndex) (content *pb.PowerLevels, users levelRows) {
	offset, isPresent := g.findContent(index)
	if !isPresent {
		return nil, users
	}
	content, users = &pb.PowerLevels{}, levelRows{offset + integerSize, int(g.readInteger(offset, 0))}
	_ = proto.Unmarshal([]byte(g.readString(users.offset+int64(users.rowCount)*levelRowSize)), content) // Pages have checksums.
	return content, users
}

// readPowerLevels returns the power levels in an event, or nil for noNode.
func (g *Graph) readPowerLevels(index nodeIndex) *pb.PowerLevels {
	content, users := g.readOtherLevels(index)
	if content != nil {
		content.Users = make(map[string]int64, users.rowCount)
	}
	for i := range users.rowCount {
		content.Users[g.readRowUser(users, i)] = g.readRowLevel(users, i)
	}
	return content
}

// readPartialLevels is readPowerLevels, but Users has only the elements of userIDs.
func (g *Graph) readPartialLevels(index nodeIndex, userIDs ...string) *pb.PowerLevels {
	content, users := g.readOtherLevels(index)
	levels := powerLevels{content: content}
	for _, userID := range userIDs {
		if i, isPresent := sort.Find(users.rowCount, func(i int) int { return strings.Compare(userID, g.readRowUser(users, i)) }); isPresent {
			levels.setUserLevel(userID, g.readRowLevel(users, i))
		}
	}
	return content
}

// readUserLevel returns the level of userID under the power levels at index.
func (g *Graph) readUserLevel(index nodeIndex, userID string) int64 {
	return powerLevels{creator: g.creator, content: g.readPartialLevels(index, userID)}.getUserLevel(userID)
}

func (g *Graph) readRowLevel(rows levelRows, index int) int64 {
	return g.readInteger(rows.offset, 2*index)
}

func (g *Graph) readRowUser(rows levelRows, index int) string {
	return g.readString(g.readInteger(rows.offset, 2*index+1))
}
