package room

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Graph.contents holds the contents of accepted events, with little-endian integers of 64 bits:
//
//	string        the length, the bytes
//	join rule     the value
//	call removal  the number of prefixes, the prefixes, the user ID as a string
//	power levels  the numbers of users and of event types, a mask of the scalar levels that are set, those
//	              five levels, a row for each user and then for each event type, the rows' names as strings
//	row           the level, the offset of the name in Graph.contents
//
// Both lists of rows are sorted by name, so an auth check reads a level without decoding the others.

const (
	integerSize      = 8
	scalarLevelCount = 5
	levelsHeaderSize = (3 + scalarLevelCount) * integerSize
	levelRowSize     = 2 * integerSize
)

// storeContent appends content, a value of action.content, to Graph.contents, and returns the value for
// node.content.
func (g *Graph) storeContent(content any) int64 {
	offset := g.contents.Len()
	switch content := content.(type) {
	case string:
		g.contents.Append(appendString(nil, content))
	case pb.JoinRule:
		g.contents.Append(appendIntegers(nil, int64(content)))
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
	var mask int
	var scalars [scalarLevelCount]int64
	for i, field := range listScalarLevels(content) {
		if *field != nil {
			mask, scalars[i] = mask|1<<i, **field
		}
	}
	namesStart := levelsHeaderSize + (len(content.Users)+len(content.Events))*levelRowSize
	encoded := appendIntegers(appendIntegers(make([]byte, 0, namesStart), len(content.Users), len(content.Events), mask), scalars[:]...)
	var names []byte
	for _, levels := range [...]map[string]int64{content.Users, content.Events} {
		for _, name := range slices.Sorted(maps.Keys(levels)) {
			encoded = appendIntegers(encoded, levels[name], offset+int64(namesStart+len(names)))
			names = appendString(names, name)
		}
	}
	return append(encoded, names...)
}

func listScalarLevels(content *pb.PowerLevels) [scalarLevelCount]**int64 {
	return [...]**int64{&content.UsersDefault, &content.StateDefault, &content.Invite, &content.Kick, &content.Ban}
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

// levelRows locates one sorted list of rows in Graph.contents.
type levelRows struct {
	offset   int64
	rowCount int
}

// readScalarLevels returns power levels without their maps, or nil for noNode.
func (g *Graph) readScalarLevels(index nodeIndex) (content *pb.PowerLevels, users, events levelRows) {
	offset, isPresent := g.findContent(index)
	if !isPresent {
		return nil, users, events
	}
	content, mask := &pb.PowerLevels{}, g.readInteger(offset, 2)
	for i, field := range listScalarLevels(content) {
		if mask>>i&1 != 0 {
			level := g.readInteger(offset, 3+i)
			*field = &level
		}
	}
	users = levelRows{offset + levelsHeaderSize, int(g.readInteger(offset, 0))}
	return content, users, levelRows{users.offset + int64(users.rowCount)*levelRowSize, int(g.readInteger(offset, 1))}
}

// readPowerLevels returns the power levels in an event, or nil for noNode.
func (g *Graph) readPowerLevels(index nodeIndex) *pb.PowerLevels {
	content, users, events := g.readScalarLevels(index)
	if content != nil {
		content.Users, content.Events = g.readAllRows(users), g.readAllRows(events)
	}
	return content
}

// readPartialLevels is readPowerLevels, but the maps have only the user IDs and event types in names.
func (g *Graph) readPartialLevels(index nodeIndex, names ...string) *pb.PowerLevels {
	content, users, events := g.readScalarLevels(index)
	if content != nil {
		content.Users, content.Events = g.findRows(users, names), g.findRows(events, names)
	}
	return content
}

// readUserLevel returns the level of userID under the power levels at index.
func (g *Graph) readUserLevel(index nodeIndex, userID string) int64 {
	return powerLevels{creator: g.creator, content: g.readPartialLevels(index, userID)}.getUserLevel(userID)
}

func (g *Graph) readAllRows(rows levelRows) map[string]int64 {
	levels := make(map[string]int64, rows.rowCount)
	for i := range rows.rowCount {
		levels[g.readString(g.readRowNameOffset(rows, i))] = g.readRowLevel(rows, i)
	}
	return levels
}

func (g *Graph) findRows(rows levelRows, names []string) (levels map[string]int64) {
	for _, name := range names {
		if i, isPresent := sort.Find(rows.rowCount, func(i int) int { return g.compareRowName(name, rows, i) }); isPresent {
			if levels == nil {
				levels = make(map[string]int64)
			}
			levels[name] = g.readRowLevel(rows, i)
		}
	}
	return levels
}

func (g *Graph) readRowLevel(rows levelRows, index int) int64 {
	return g.readInteger(rows.offset, 2*index)
}

func (g *Graph) readRowNameOffset(rows levelRows, index int) int64 {
	return g.readInteger(rows.offset, 2*index+1)
}

// compareRowName compares name with the name of the row at index. It reads at most one byte more than name has,
// because a row's name can be as large as an event.
func (g *Graph) compareRowName(name string, rows levelRows, index int) int {
	offset := g.readRowNameOffset(rows, index)
	prefix := make([]byte, min(g.readInteger(offset, 0), int64(len(name)+1)))
	g.contents.CopyTo(prefix, offset+integerSize)
	return bytes.Compare([]byte(name), prefix)
}
