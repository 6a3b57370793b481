package config

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// decodeTOML decodes text over the defaults in target, a pointer to a struct. Unlike standard TOML it allows a
// table to repeat, which happens when an operator appends a block from the docs to the file that `rollcall init`
// wrote. The later block may replace only default values.
func decodeTOML(path string, text []byte, target any) error {
	var settings []setting
	// A part can add the settings of an OIDC namespace, whose defaults are empty.
	formatValues := func() map[string]string {
		settings = listSettings("", reflect.ValueOf(target).Elem())
		values := map[string]string{}
		for _, s := range settings {
			values[s.key] = fmt.Sprint(s.value)
		}
		return values
	}
	defaults, previousLineNumbers := formatValues(), map[string]int{}
	for _, part := range splitAtRepeatedTables(text) {
		previous := formatValues()
		if err := decodePart(path, part, target); err != nil {
			return err
		}
		lineNumbers := map[string]int{}
		for next := range listExpressions(part) {
			if earlier := lineNumbers[next.key]; earlier != 0 {
				return newLineError(path, next.lineNumber, "%s: line %d has the same key in another letter case", next.key, earlier)
			}
			lineNumbers[next.key] = next.lineNumber
		}
		values := formatValues()
		for _, s := range settings {
			key := s.key
			if previous[key] != defaults[key] && previous[key] != values[key] {
				return newLineError(path, lineNumbers[key], "%s: line %d sets another value", key, previousLineNumbers[key])
			}
			previousLineNumbers[key] = max(previousLineNumbers[key], lineNumbers[key])
		}
	}
	return nil
}

// splitAtRepeatedTables splits text into parts in which no table repeats. Each part is padded with leading line
// feeds, so that errors have the original line numbers.
func splitAtRepeatedTables(text []byte) (parts [][]byte) {
	lines, tables, startIndex := bytes.SplitAfter(text, []byte("\n")), map[string]bool{}, 0
	addPart := func(endIndex int) {
		parts = append(parts, slices.Concat(bytes.Repeat([]byte("\n"), startIndex), bytes.Join(lines[startIndex:endIndex], nil)))
		startIndex = endIndex
		clear(tables)
	}
	for next := range listExpressions(text) {
		if next.isTable {
			if tables[next.key] && len(parts) < maxPartCount {
				addPart(next.lineNumber - 1)
			}
			tables[next.key] = true
		}
	}
	addPart(len(lines))
	return parts
}

// maxPartCount keeps the work linear in the size of the file.
const maxPartCount = 32

// settingKeyPattern matches a misspelt setting, but not a secret that a line break has made a key.
var settingKeyPattern = regexp.MustCompile(`^[a-z_]{1,19}$`)

// decodePart refuses unknown keys. Its errors name the line without quoting it, since that may hold a secret.
func decodePart(path string, text []byte, target any) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	settings := listSettings("", reflect.ValueOf(target).Elem())
	_, isKeyFile := target.(*keyFile)
	describe := func(at *toml.DecodeError, cause string) error {
		lineNumber, _ := at.Position()
		if key := strings.Join(at.Key(), "."); settingKeyPattern.MatchString(key) || key != "" && !isKeyFile {
			cause = fmt.Sprintf("%q: %s", key, cause)
		}
		return lineError{path, lineNumber, cause}
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var errs []error
		for i := range unknown.Errors {
			errs = append(errs, describe(&unknown.Errors[i], "unknown key"+suggestSetting(unknown.Errors[i].Key(), settings)))
		}
		return errors.Join(errs...)
	}
	malformed, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		if err != nil {
			err = fmt.Errorf("%s: %w", path, err)
		}
		return err
	}
	if errorLine, _ := malformed.Position(); isWellFormedThrough(text, errorLine) {
		lineNumbers := findLineNumbers(text)
		for _, s := range settings {
			if lineNumbers[s.key] == errorLine {
				return newLineError(path, errorLine, "%s: expected %s", s.key, s.describeType())
			}
		}
	}
	if lineNumber, _ := malformed.Position(); bytes.ContainsRune(bytes.Split(text, []byte("\n"))[lineNumber-1], '\u00a0') {
		return describe(malformed, "the line has a no-break space (U+00A0); replace it with a plain space")
	}
	if isKeyFile { // The decoder's message can quote a value.
		return describe(malformed, "expected key = 'value', with each key once")
	}
	return describe(malformed, strings.TrimPrefix(malformed.Error(), "toml: "))
}

// isWellFormedThrough reports whether text has no syntax error at or before lineNumber.
func isWellFormedThrough(text []byte, lineNumber int) bool {
	err := toml.Unmarshal(text, new(map[string]any))
	if malformed, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
		errorLine, _ := malformed.Position()
		return errorLine > lineNumber
	}
	return err == nil
}

// suggestSetting names the table of a key that was put under another one.
func suggestSetting(key toml.Key, settings []setting) string {
	for _, s := range settings {
		table, name, isInTable := strings.Cut(s.key, ".")
		switch {
		case len(key) == 0:
		case isInTable && name == key[len(key)-1]:
			return fmt.Sprintf("; [%s] has a key of that name", table)
		case s.key == key[len(key)-1]:
			return "; it belongs before the first table"
		}
	}
	return ""
}

// expression is a table's header or an assignment, under its dotted key. That is in lower case, because the decoder
// ignores letter case.
type expression struct {
	key        string
	lineNumber int
	isTable    bool
}

// listExpressions yields the table headers and assignments of text, up to the first syntax error.
func listExpressions(text []byte) iter.Seq[expression] {
	return func(yield func(expression) bool) {
		var parser unstable.Parser
		table, lineNumber, offset := "", 1, 0
		for parser.Reset(text); parser.NextExpression(); {
			node := parser.Expression()
			var parts []string
			for key := node.Key(); key.Next(); {
				keyOffset := int(key.Node().Raw.Offset)
				parts = append(parts, string(key.Node().Data))
				lineNumber, offset = lineNumber+bytes.Count(text[offset:keyOffset], []byte("\n")), keyOffset
			}
			next := expression{key: strings.ToLower(strings.Join(parts, ".")), lineNumber: lineNumber, isTable: node.Kind != unstable.KeyValue}
			if next.isTable {
				table = next.key + "."
			} else {
				next.key = table + next.key
			}
			if !yield(next) {
				return
			}
		}
	}
}

// findLineNumbers maps the dotted key of each table and assignment to its last line.
func findLineNumbers(text []byte) map[string]int {
	lineNumbers := map[string]int{}
	for next := range listExpressions(text) {
		lineNumbers[next.key] = next.lineNumber
	}
	return lineNumbers
}
