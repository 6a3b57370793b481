package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// object reads the fields of one JSON object. Every read consumes its field, so the fields that
// remain at the end are unknown. encoding/json's own struct decoding is not used because it
// ignores the case of names, accepts duplicates, and does not give the path of an unknown field.
type object struct {
	path   string
	fields map[string]json.RawMessage
	// problems is shared by all objects of one file.
	problems *[]error
}

// maxProblemCount bounds the errors that are reported for one file.
const maxProblemCount = 10

func parseObject(path string, text json.RawMessage, problems *[]error) *object {
	o := &object{path: path, fields: map[string]json.RawMessage{}, problems: problems}
	decoder := json.NewDecoder(bytes.NewReader(text))
	if token, _ := decoder.Token(); token != json.Delim('{') {
		o.addProblem("", "expected an object, got %.40q", text)
		return o
	}
	// The caller has checked the syntax, so only the end of the object stops this loop.
	for decoder.More() {
		token, _ := decoder.Token()
		name, _ := token.(string)
		var value json.RawMessage
		if decoder.Decode(&value) != nil {
			break
		}
		if o.hasField(name) {
			o.addProblem("", "duplicate field %.80q", name)
		}
		o.fields[name] = value
	}
	return o
}

func (o *object) joinPath(name string) string { return strings.Trim(o.path+"."+name, ".") }

func (o *object) addProblem(name, format string, arguments ...any) {
	if len(*o.problems) == maxProblemCount {
		return
	}
	message := fmt.Sprintf(format, arguments...)
	if path := o.joinPath(name); path != "" {
		message = path + ": " + message
	}
	*o.problems = append(*o.problems, errors.New(message))
}

func (o *object) hasField(name string) bool { return o.fields[name] != nil }

func (o *object) requireFields(names ...string) {
	for _, name := range names {
		if !o.hasField(name) {
			o.addProblem(name, "required field is missing")
		}
	}
}

// rejectUnknownFields reports every field that was not read. context completes the message.
func (o *object) rejectUnknownFields(context string) {
	for _, name := range slices.Sorted(maps.Keys(o.fields)) {
		o.addProblem("", "unknown field %.80q%s", name, context)
	}
}

// readField returns the value of a field, or fallback if it is absent or invalid.
func readField[T any](o *object, name, expectedType string, fallback T) T {
	text, isPresent := o.fields[name]
	if !isPresent {
		return fallback
	}
	delete(o.fields, name)
	var value T
	if string(text) == "null" || json.Unmarshal(text, &value) != nil {
		o.addProblem(name, "expected %s, got %.40q", expectedType, text)
		return fallback
	}
	return value
}

// readNumber returns a number from least to greatest. If T is int, the number must be integral.
func readNumber[T ~int | ~float64](o *object, name string, fallback, least, greatest T) T {
	number := readField(o, name, "a number", math.NaN())
	switch {
	case math.IsNaN(number):
	case number < float64(least) || number > float64(greatest):
		o.addProblem(name, "%v is outside the range %v to %v", number, least, greatest)
	case float64(T(number)) != number:
		o.addProblem(name, "%v is not an integer", number)
	default:
		return T(number)
	}
	return fallback
}

// readChoice returns one of choices, or fallback.
func readChoice[T ~string](o *object, name string, fallback T, choices ...T) T {
	if !o.hasField(name) {
		return fallback
	}
	value := readField(o, name, "a string", fallback)
	if !slices.Contains(choices, value) {
		o.addProblem(name, "unknown value %.80q, expected one of %v", value, choices)
	}
	return value
}

// readObject returns a nested object, which is empty if the field is absent.
func (o *object) readObject(name string) *object {
	return parseObject(o.joinPath(name), readField(o, name, "an object", json.RawMessage("{}")), o.problems)
}

func (o *object) readObjects(name string) []*object {
	var objects []*object
	for index, text := range readField[[]json.RawMessage](o, name, "an array", nil) {
		objects = append(objects, parseObject(fmt.Sprintf("%s[%d]", o.joinPath(name), index), text, o.problems))
	}
	return objects
}

// readServers returns distinct server numbers below serverCount, or nil if the field is absent.
func (o *object) readServers(name string, serverCount int) []int {
	servers := readField[[]int](o, name, "an array of server numbers", nil)
	if servers != nil && len(servers) == 0 {
		o.addProblem(name, "expected at least one server number")
	}
	isListed := map[int]bool{}
	for _, server := range servers {
		if server < 0 || server >= serverCount {
			o.addProblem(name, "server %d is outside the range 0 to %d", server, serverCount-1)
		} else if isListed[server] {
			o.addProblem(name, "server %d is listed twice", server)
		}
		isListed[server] = true
	}
	return servers
}
