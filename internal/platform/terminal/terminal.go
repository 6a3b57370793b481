// Package terminal formats values for a terminal, so that text from other users or servers cannot
// move the cursor, forge a line or, once pasted into a shell, run a command.
package terminal

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// Escape replaces each control character, line separator, direction override and invalid byte with
// its Go escape sequence. Joiners stay, because emoji and several scripts need them.
func Escape(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		if isHarmless(r) && (r != utf8.RuneError || size > 1) {
			escaped.WriteString(text[:size])
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteToASCII(text[:size]), `"`))
		}
		text = text[size:]
	}
	return escaped.String()
}

func isHarmless(r rune) bool { return unicode.IsGraphic(r) || unicode.Is(unicode.Join_Control, r) }

// EscapeJSON returns the same JSON value with Escape's characters as escape sequences. An encoder
// escapes only those below the space.
func EscapeJSON(encoded []byte) []byte {
	var escaped []byte
	for _, r := range string(encoded) {
		if r < ' ' || isHarmless(r) {
			escaped = utf8.AppendRune(escaped, r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	return escaped
}

// FormatCommand returns a POSIX shell command that has exactly these arguments.
func FormatCommand(arguments ...string) string {
	needsQuotes := func(r rune) bool {
		return r > unicode.MaxASCII || !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("-_./:@+=", r)
	}
	quoted := make([]string, len(arguments))
	for index, argument := range arguments {
		if argument == "" || strings.ContainsFunc(argument, needsQuotes) {
			argument = "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
		}
		quoted[index] = argument
	}
	return strings.Join(quoted, " ")
}

// FormatEnum returns the name of value in lower case and without its type's prefix, such as
// "hang_up" for LEAVE_REASON_HANG_UP. The zero value of the enum must end in "_UNSPECIFIED".
func FormatEnum(value protoreflect.Enum) string {
	values := value.Descriptor().Values()
	known := values.ByNumber(value.Number())
	if known == nil {
		return strconv.Itoa(int(value.Number()))
	}
	prefix := strings.TrimSuffix(string(values.ByNumber(0).Name()), "UNSPECIFIED")
	return strings.ToLower(strings.TrimPrefix(string(known.Name()), prefix))
}

// Table writes aligned columns, and escapes every cell.
type Table struct {
	writer *tabwriter.Writer
}

// NewTable returns a Table that starts with header, unless header is empty.
func NewTable(output io.Writer, header ...any) Table {
	table := Table{writer: tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	if len(header) > 0 {
		table.AddRow(header...)
	}
	return table
}

// AddRow adds a row of cells in their default formats.
func (t Table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = Escape(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// Flush writes the table.
func (t Table) Flush() error { return t.writer.Flush() }
