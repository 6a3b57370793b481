package event

import (
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/limits"
)

func TestSanitizeName(t *testing.T) {
	for text, expected := range map[string]string{
		"Zoë O'Brien <b>":                         "Zoë O'Brien <b>",
		" The\t\n Mayor\u00a0":                    "The Mayor",
		"\u202eroyaM\u202c":                       "royaM",
		"Ma\u200dy\u200bo\u00adr\ufe0f\U000e0041": "Mayor",
		"\u3164\u2800\x00\xff\u0301":              "",
		"علی\u200cرضا":                            "علی\u200cرضا",
		"a" + strings.Repeat("\u0301", 40):        "a" + strings.Repeat("\u0301", maxMarkCount),
		strings.Repeat("語", 50):                   strings.Repeat("語", 42),
	} {
		if name := SanitizeName(text); name != expected {
			t.Errorf("SanitizeName(%+q) = %+q, expected %+q", text, name, expected)
		}
	}
}

func TestSanitizedNamesAreBoundedAndVisible(t *testing.T) {
	runes := rapid.OneOf(rapid.Rune(), rapid.RuneFrom([]rune("a \u200c\u200dع\u064e"), unicode.Cf, unicode.Mn, unicode.Zs))
	rapid.Check(t, func(t *rapid.T) {
		name := SanitizeName(rapid.StringOfN(runes, 0, 200, -1).Draw(t, "text") + string(rapid.SliceOf(rapid.Byte()).Draw(t, "bytes")))
		isHidden := func(r rune) bool { return !unicode.IsPrint(r) && !unicode.Is(unicode.Join_Control, r) }
		if len(name) > limits.MaxNameSize || !utf8.ValidString(name) || strings.ContainsFunc(name, isHidden) || name != strings.Join(strings.Fields(name), " ") {
			t.Fatalf("name is %+q", name)
		}
		if repeated := SanitizeName(name); repeated != name {
			t.Fatalf("a second call changes %+q to %+q", name, repeated)
		}
	})
}
