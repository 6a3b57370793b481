package event

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxMarkCount bounds the combining marks of one character, which would otherwise cover the lines above and below.
const maxMarkCount = 4

// Profile is what a member's home server states about it, from its token.
type Profile struct {
	// Name is a result of SanitizeName, and may be empty.
	Name string
	// Kind is UNSPECIFIED in an entry that release 0.3 has written.
	Kind pb.MemberKind
}

// ReadProfile returns the profile in entry, which may be nil. No entry is refused for its name, because release 0.3 accepts
// and relays any. So every reader uses this function.
func ReadProfile(entry *pb.CallEntry) Profile {
	return Profile{Name: SanitizeName(string(entry.GetName())), Kind: entry.GetKind()}
}

// SanitizeName returns at most limits.MaxNameSize bytes of text that have only visible characters and single spaces between
// them. Joiners stay between two characters of the scripts that need them. It is idempotent.
func SanitizeName(text string) string {
	var name strings.Builder
	name.Grow(min(len(text), limits.MaxNameSize))
	// separator is a space or a joiner that is written only if a character follows.
	var previous, separator rune
	markCount := 0
	for _, r := range text {
		switch {
		case unicode.IsSpace(r):
			separator = ' '
			continue
		case r == '\u200c' || r == '\u200d':
			if separator == 0 {
				separator = r
			}
			continue
		case !isVisible(r):
			continue
		case r < utf8.RuneSelf || !unicode.IsMark(r):
			markCount = 0
		case previous == 0 || separator == ' ' || markCount == maxMarkCount:
			continue
		default:
			markCount++
		}
		added := string(r)
		if previous != 0 && (separator == ' ' || separator != 0 && usesJoiners(previous) && usesJoiners(r)) {
			added = string(separator) + added
		}
		if name.Len()+len(added) > limits.MaxNameSize {
			break
		}
		name.WriteString(added)
		previous, separator = r, 0
	}
	return name.String()
}

func isVisible(r rune) bool {
	const brailleBlank = '\u2800'
	return unicode.IsPrint(r) && (r < utf8.RuneSelf ||
		r != utf8.RuneError && r != brailleBlank && !unicode.In(r, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector))
}

// usesJoiners covers the blocks from Arabic to Sinhala.
func usesJoiners(r rune) bool { return r >= 0x0600 && r <= 0x0dff }

// ParseKind returns the kind that an account's token names. An empty text is a person. Only a guest link makes a guest.
func ParseKind(text string) (pb.MemberKind, error) {
	for kind := pb.MemberKind_MEMBER_KIND_PERSON; kind <= pb.MemberKind_MEMBER_KIND_CAPTIONER; kind++ {
		if text == "" || text == FormatKind(kind) && kind != pb.MemberKind_MEMBER_KIND_GUEST {
			return kind, nil
		}
	}
	return 0, fmt.Errorf("kind is %.40q, expected person, recorder or captioner", text)
}

// FormatKind reverses ParseKind. It returns "unknown" for UNSPECIFIED, and the number of a later release's kind.
func FormatKind(kind pb.MemberKind) string {
	if kind == pb.MemberKind_MEMBER_KIND_UNSPECIFIED {
		return "unknown"
	}
	return strings.ToLower(strings.TrimPrefix(kind.String(), "MEMBER_KIND_"))
}

// IsAutomated reports whether kind is a recorder, a captioner or a later release's kind. No roster view omits such a member.
func IsAutomated(kind pb.MemberKind) bool {
	return uint32(kind) > uint32(pb.MemberKind_MEMBER_KIND_GUEST)
}
