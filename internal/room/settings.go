package room

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ModeratorLevel is the power level that a kick, a ban or a change of a setting needs.
const ModeratorLevel = defaultModeratorLevel

// maxListedUnknownCount bounds the unknown settings in Settings.ListValues.
const maxListedUnknownCount = 64

// Settings reads the settings of a graph's resolved state. Before version 4, each has its default.
type Settings struct{ Graph *Graph }

func formatSettingKey(name string) string { return TypeSetting + " " + name }

// GetNumber returns the value of a SettingLevel, or the index of that of a SettingChoice.
func (s Settings) GetNumber(setting *Setting) int64 {
	return setting.getNumber(s.findCurrent(setting.Name))
}

// GetValue returns the value of setting as the API shows it.
func (s Settings) GetValue(setting *Setting) string {
	return setting.formatValue(s.findCurrent(setting.Name))
}

// GetUserLevel returns the power level of userID.
func (s Settings) GetUserLevel(userID string) int64 {
	return s.Graph.readCurrentLevels(&action{sender: userID}).getUserLevel(userID)
}

// GetUserLevelAt returns the greatest power level that userID has at one of the events parentIDs. It needs room version 3 or later.
func (s Settings) GetUserLevelAt(userID string, parentIDs [][]byte) (level int64) {
	g := s.Graph
	for _, parent := range g.findNodes(parentIDs) {
		level = max(level, g.readUserLevel(g.findLevelEvent(g.nodes.At(parent).state, userID), userID))
	}
	return level
}

// ListValues returns GetRoomResponse.settings.
func (s Settings) ListValues() map[string]string {
	if s.Graph.GetVersion() < event.RoomVersion4 {
		return nil
	}
	values := make(map[string]string)
	for _, known := range settingTable {
		values[known.Name] = s.GetValue(known)
	}
	for _, key := range s.Graph.version4.settingKeys {
		if len(values) == len(settingTable)+maxListedUnknownCount {
			break
		}
		s.Graph.countStep()
		switch content := s.readSetting(s.Graph.keys.At(key).current); {
		case content.GetValue() == nil || findSetting(content.Name) != nil:
		case content.GetText() != "":
			values[content.Name] = content.GetText()
		default:
			values[content.Name] = strconv.FormatInt(getSettingNumber(content), 10)
		}
	}
	return values
}

// HasUnsupportedSetting reports whether the resolved state has a critical setting whose name or value this release does not know.
func (s Settings) HasUnsupportedSetting() bool { return len(s.Graph.version4.unsupportedKeys) > 0 }

// CheckSupport fails, and names the setting, if HasUnsupportedSetting holds.
func (s Settings) CheckSupport() error {
	if !s.HasUnsupportedSetting() {
		return nil
	}
	key := slices.Min(slices.Collect(maps.Keys(s.Graph.version4.unsupportedKeys)))
	return newForbiddenError("server %s cannot enforce the setting %s of room %s, so its users cannot join the call; upgrade that server, or ask a moderator to reset the setting",
		s.Graph.LocalServer, s.readSetting(s.Graph.keys.At(key).current).GetName(), s.Graph.roomID)
}

// BuildChange returns the unsigned event by which sender gives the setting name a value in the form of ListValues, or for "" its
// default. An unknown setting can only be reset. The graph accepts the lowering of a level that is above the sender's, since an event
// states its whole effect, so that is refused here.
func (s Settings) BuildChange(sender, name, value string) (_ *pb.Event, err error) {
	current, content := s.findCurrent(name), &pb.RoomSetting{Name: name}
	if known := findSetting(name); known != nil {
		content, err = known.parseValue(value)
	} else if value != "" || current == nil {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "setting %.80q is unknown, expected one of: %s", name, strings.Join(listSettingNames(), ", "))
	}
	if err != nil {
		return nil, apierror.WrapInvalidArgument(err)
	}
	if level := s.GetUserLevel(sender); current.GetLevel() > level {
		return nil, newForbiddenError("%s has power level %d and needs %d to change %s", sender, level, current.GetLevel(), name)
	}
	return &pb.Event{Sender: sender, Content: &pb.Event_RoomSetting{RoomSetting: content}}, nil
}

func (s Settings) findCurrent(name string) *pb.RoomSetting {
	if len(s.Graph.version4.settingKeys) == 0 {
		return nil
	}
	return s.readSetting(s.Graph.findCurrent(formatSettingKey(name)))
}

// readSetting returns the content of an event of kindSetting, or nil for noNode.
func (s Settings) readSetting(index nodeIndex) *pb.RoomSetting {
	if index == noNode {
		return nil
	}
	content := &pb.RoomSetting{}
	_ = proto.Unmarshal([]byte(s.Graph.readText(index)), content) // Pages have checksums.
	return content
}

// readInviteLevel returns the level that the setting at index, which may be noNode, requires of an invite in state. Version 3
// accepts any member's invite.
func (s Settings) readInviteLevel(index nodeIndex, state stateSet) int64 {
	if index == noNode && !s.Graph.isVersion4(state) {
		return 0
	}
	return InviteLevel.getNumber(s.readSetting(index))
}

// observeChange follows a change of key in the resolved state to current, which may be noNode.
func (s Settings) observeChange(key keyIndex, current nodeIndex) {
	index, content := &s.Graph.version4, s.readSetting(current)
	delete(index.unsupportedKeys, key)
	if known := findSetting(content.GetName()); content.GetIsCritical() && content.Value != nil && (known == nil || !known.supportsValue(content)) {
		if index.unsupportedKeys == nil {
			index.unsupportedKeys = make(map[keyIndex]bool)
		}
		index.unsupportedKeys[key] = true
	}
}

// checkSetting is the auth rule of a setting by a joined sender. It must not depend on settingTable.
func (s *authState) checkSetting(sender string, content *pb.RoomSetting) error {
	if level := content.GetLevel(); level < -maxLevel || level > maxLevel {
		return newForbiddenError("%s is %d, which is outside ±%d", content.Name, level, int64(maxLevel))
	}
	return cmp.Or(s.checkLevel(sender, "set "+content.Name, defaultModeratorLevel), s.checkLevel(sender, "set "+content.Name+" to that level", content.GetLevel()))
}

// HasInviteLevel reports whether the power level of userID suffices for an invite or a ring.
func (s Settings) HasInviteLevel(userID string) bool {
	return s.GetUserLevel(userID) >= min(s.GetNumber(InviteLevel), ModeratorLevel)
}
