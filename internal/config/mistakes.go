package config

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// maxMistakeCount bounds the passes over one file.
const maxMistakeCount = 32

// lineError is a mistake at a line of a file.
type lineError struct {
	path       string
	lineNumber int
	cause      string
}

func newLineError(path string, lineNumber int, format string, arguments ...any) error {
	return lineError{path, lineNumber, fmt.Sprintf(format, arguments...)}
}

func (e lineError) Error() string { return fmt.Sprintf("%s:%d: %s", e.path, e.lineNumber, e.cause) }

// These match the first line of an expression even in a file with a syntax error. The group is its name.
var headerPattern, assignmentPattern = regexp.MustCompile(`^\s*\[+\s*([\w.-]*)`), regexp.MustCompile(`^\s*([\w.-]+)\s*=`)

// partialConfig is a file without the expressions that do not decode.
type partialConfig struct {
	Config
	// text has empty lines in their place.
	text        []byte
	mistakes    []error
	omittedKeys []string
	// isComplete is false if the remaining text does not decode either.
	isComplete bool
}

// decodePartially repeats the decoding without each faulty expression, since the decoder stops at the first.
func decodePartially(path string, text []byte) (p partialConfig) {
	for p.text = text; len(p.mistakes) < maxMistakeCount; {
		p.Config = NewDefault()
		err := decodeTOML(path, p.text, &p.Config)
		if p.isComplete = err == nil; p.isComplete {
			break
		}
		mistake, hasLine := errors.AsType[lineError](err)
		if !hasLine {
			p.mistakes = append(p.mistakes, err)
			break
		}
		if p.mistakes = append(p.mistakes, mistake); !p.omitExpression(mistake.lineNumber) {
			break
		}
	}
	return p
}

// omitExpression empties the assignment or the table that begins at lineNumber, and reports whether there is one.
func (p *partialConfig) omitExpression(lineNumber int) bool {
	lines, table := bytes.Split(p.text, []byte("\n")), ""
	if lineNumber < 1 || lineNumber > len(lines) {
		return false
	}
	for _, line := range lines[:lineNumber] {
		if header := headerPattern.FindSubmatch(line); header != nil {
			table = string(header[1]) + "."
		}
	}
	omitted := lines[lineNumber-1:]
	assignment := assignmentPattern.FindSubmatch(omitted[0])
	if assignment == nil && !headerPattern.Match(omitted[0]) {
		return false
	}
	if assignment != nil {
		table += string(assignment[1]) + "."
	}
	p.omittedKeys = append(p.omittedKeys, strings.ToLower(table))
	for index, line := range omitted {
		if index > 0 && (headerPattern.Match(line) || assignment != nil && assignmentPattern.Match(line)) {
			break
		}
		omitted[index] = nil
	}
	p.text = bytes.Join(lines, []byte("\n"))
	return true
}

// isOmitted reports whether the file's value of key is unknown, so that it cannot be validated.
func (p *partialConfig) isOmitted(key string) bool {
	return slices.ContainsFunc(p.omittedKeys, func(prefix string) bool { return strings.HasPrefix(key+".", prefix) })
}
