package terminal

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"pgregory.net/rapid"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestEscape(t *testing.T) {
	for text, expected := range map[string]string{
		`plain "text" \ 市役所 é`: `plain "text" \ 市役所 é`,
		"👩\u200d🚒 \ufffd":      "👩\u200d🚒 \ufffd",
		"\x1b[2J\r\n\t":        `\x1b[2J\r\n\t`,
		"\u009b\u202e\u2028":   `\u009b\u202e\u2028`,
		"\x9b":                 `\x9b`,
	} {
		if escaped := Escape(text); escaped != expected {
			t.Errorf("Escape(%q) = %q, expected %q", text, escaped, expected)
		}
	}
}

func TestEscapeLeavesNoControlCharacter(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		escaped := Escape(string(rapid.SliceOf(rapid.Byte()).Draw(t, "bytes")) + rapid.String().Draw(t, "text"))
		if !utf8.ValidString(escaped) || strings.ContainsFunc(escaped, unicode.IsControl) {
			t.Fatalf("Escape returned %q", escaped)
		}
	})
}

func TestShellParsesFormattedCommand(t *testing.T) {
	expected := []string{"!room:a.test", "it's", "", "two words", "$HOME", "`id`", "*", "~", "#", `{"a":"b\\"}`, "é", "--flag=@a:b/c+d"}
	output, err := exec.Command("sh", "-c", FormatCommand(append([]string{"printf", `%s\n`}, expected...)...)).Output()
	if parsed := strings.Split(strings.TrimSuffix(string(output), "\n"), "\n"); err != nil || !slices.Equal(parsed, expected) {
		t.Errorf("the shell parsed %q with error %v, expected %q", parsed, err, expected)
	}
}

func TestFormatEnum(t *testing.T) {
	for reason, expected := range map[pb.LeaveReason]string{pb.LeaveReason_LEAVE_REASON_HANG_UP: "hang_up", 99: "99"} {
		if name := FormatEnum(reason); name != expected {
			t.Errorf("FormatEnum(%d) = %q, expected %q", reason, name, expected)
		}
	}
}

func TestTableCellCannotAddColumnOrRow(t *testing.T) {
	var output strings.Builder
	table := NewTable(&output, "NAME", "COUNT")
	table.AddRow("a\tb\nc", 1)
	if err := table.Flush(); err != nil || output.String() != "NAME     COUNT\na\\tb\\nc  1\n" {
		t.Errorf("table = %q, error = %v", output.String(), err)
	}
}
