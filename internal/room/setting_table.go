package room

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/sfuticket"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The settings that this release knows. The API, the SDKs and the CLI need nothing but a row of settingTable.
//
// Only InviteLevel affects the validity of an event. Every other setting must be a filter of the resolved state, because
// servers resolve the names that they do not know. Its default must be the behaviour of a server without it.
var (
	// InviteLevel is the power level that an invite needs.
	InviteLevel = &Setting{Name: "invite_level", Kind: SettingLevel, Default: defaultModeratorLevel}
	// LobbyNames lets everyone who may join see the members' names from a lobby.
	LobbyNames = &Setting{Name: "lobby_shows_names", Kind: SettingChoice, Choices: []string{"true", "false"}, Default: 1}
	// SFUURL is where the devices of the call find each other's media, and the default audience of their tickets.
	SFUURL = &Setting{Name: "sfu_url", Kind: SettingText, NormalizeText: sfuticket.NormalizeURL}
	// SendLevel is the power level that sending needs. Any value but LevelOff gives the room a stage.
	SendLevel = &Setting{Name: "send_level", Kind: SettingLevel, Default: LevelOff, IsCritical: true}
	// JoinCallLevel is the power level that a member of the call needs.
	JoinCallLevel = &Setting{Name: event.JoinCallLevelName, Kind: SettingLevel, Default: LevelOff, IsCritical: true}

	settingTable = []*Setting{
		InviteLevel,
		LobbyNames,
		GuestRule,
		KnockWhenLocked,
		SendLevel,
		JoinCallLevel,
		SFUURL,
	}
)

// LevelOff is the default of a SettingLevel that requires nothing. It is the least power level, and is shown as levelOffText.
const LevelOff, levelOffText = -maxLevel, "off"

// SettingKind is the type of a setting's value.
type SettingKind uint8

// The kinds of settings.
const (
	// SettingLevel is a power level from 0 on.
	SettingLevel SettingKind = iota
	// SettingChoice is an index into Setting.Choices.
	SettingChoice
	// SettingText has the default "".
	SettingText
)

// Setting describes one name of pb.RoomSetting.
type Setting struct {
	Name string
	Kind SettingKind
	// Default is a level, or an index into Choices.
	Default int64
	// Choices has the most restrictive value last, since the greatest index wins among concurrent events.
	Choices []string
	// NormalizeText may be nil. It validates a SettingText other than "". An event's text that it refuses counts as the default.
	NormalizeText func(string) (string, error)
	// IsCritical is set if a server that ignores a value other than the default would admit or show too much.
	IsCritical bool
}

// findSetting returns nil for an unknown name.
func findSetting(name string) *Setting {
	if index := slices.IndexFunc(settingTable, func(known *Setting) bool { return known.Name == name }); index >= 0 {
		return settingTable[index]
	}
	return nil
}

func listSettingNames() (names []string) {
	for _, known := range settingTable {
		names = append(names, known.Name)
	}
	return names
}

// supportsValue reports whether content has a value of the setting's kind and range.
func (s *Setting) supportsValue(content *pb.RoomSetting) bool {
	switch value := content.GetValue().(type) {
	case *pb.RoomSetting_Level:
		return s.Kind == SettingLevel && (value.Level >= 0 || value.Level == s.Default)
	case *pb.RoomSetting_Number:
		return s.Kind == SettingChoice && value.Number >= 0 && value.Number < int64(len(s.Choices))
	case *pb.RoomSetting_Text:
		return s.Kind == SettingText
	}
	return false
}

// getNumber returns the level or index in content, which may be nil, or else the default.
func (s *Setting) getNumber(content *pb.RoomSetting) int64 {
	if s.supportsValue(content) {
		return getSettingNumber(content)
	}
	return s.Default
}

// formatValue returns the value in content, which may be nil, or else the default.
func (s *Setting) formatValue(content *pb.RoomSetting) string {
	switch s.Kind {
	case SettingLevel:
		if s.getNumber(content) == LevelOff {
			return levelOffText
		}
		return strconv.FormatInt(s.getNumber(content), 10)
	case SettingChoice:
		return s.Choices[s.getNumber(content)]
	default:
		text, _ := s.normalizeText(content.GetText()) // It is "" after a failure.
		return text
	}
}

func (s *Setting) normalizeText(text string) (string, error) {
	if text == "" || s.NormalizeText == nil {
		return text, nil
	}
	return s.NormalizeText(text)
}

// parseValue reverses formatValue. For "" the result states the default, so that it is ordered among concurrent values.
func (s *Setting) parseValue(text string) (*pb.RoomSetting, error) {
	if text == "" {
		text = s.formatValue(nil)
	}
	content := &pb.RoomSetting{Name: s.Name}
	switch s.Kind {
	case SettingLevel:
		level, err := strconv.ParseInt(text, 10, 64)
		if text == s.formatValue(nil) {
			level = s.Default
		} else if err != nil || level < 0 || level > maxLevel {
			return nil, fmt.Errorf("%s is %.80q, expected a power level from 0 to %d", s.Name, text, int64(maxLevel))
		}
		content.Value = &pb.RoomSetting_Level{Level: level}
	case SettingChoice:
		index := slices.Index(s.Choices, text)
		if index < 0 {
			return nil, fmt.Errorf("%s is %.80q, expected one of: %s", s.Name, text, strings.Join(s.Choices, ", "))
		}
		content.Value = &pb.RoomSetting_Number{Number: int64(index)}
	default:
		normalized, err := s.normalizeText(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", s.Name, err)
		}
		content.Value = &pb.RoomSetting_Text{Text: normalized}
	}
	content.IsCritical = s.IsCritical && s.formatValue(content) != s.formatValue(nil)
	return content, nil
}

// ParseNumber returns what Settings.GetNumber does after a change to text, or the default if text is invalid.
func (s *Setting) ParseNumber(text string) int64 {
	content, _ := s.parseValue(text) // It is nil after a failure.
	return s.getNumber(content)
}

// getSettingNumber returns the level or the number in content, or 0.
func getSettingNumber(content *pb.RoomSetting) int64 { return content.GetLevel() + content.GetNumber() }
