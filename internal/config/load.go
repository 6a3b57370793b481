package config

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/rollcall/rollcall/internal/textfile"
)

const environmentPrefix = "ROLLCALL_"

// Load reads the configuration file at path, applies the environment's overrides and validates the
// result. It opens none of the files that the configuration names.
func Load(path string) (Config, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return Config{}, fmt.Errorf("read configuration: %w", err)
	}
	return parse(path, text, os.Environ())
}

func parse(path string, text []byte, environment []string) (Config, error) {
	c := NewDefault()
	if err := decodeTOML(path, text, &c); err != nil {
		return Config{}, err
	}
	settings := listSettings("", reflect.ValueOf(&c).Elem())
	variables, err := applyEnvironment(settings, environment)
	if err != nil {
		return Config{}, err
	}
	for _, s := range settings {
		baseDirectory := filepath.Dir(path)
		if variables[s.key] != "" {
			baseDirectory = "."
		}
		if err := s.normalize(baseDirectory); err != nil {
			return Config{}, err
		}
	}

	var errs []error
	lineNumbers := findLineNumbers(text)
	for _, problem := range c.findProblems() {
		source := path
		if variable := variables[problem.key]; variable != "" {
			source = variable
		} else if lineNumber := lineNumbers[problem.key]; lineNumber != 0 {
			source = fmt.Sprintf("%s:%d", path, lineNumber)
		}
		errs = append(errs, fmt.Errorf("%s: %w", source, problem))
	}
	if len(errs) > 0 {
		return Config{}, errors.Join(errs...)
	}
	return c, nil
}

// decodeTOML refuses unknown keys. Its errors name the line without quoting it.
func decodeTOML(path string, text []byte, target any) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	describe := func(at *toml.DecodeError, cause string) error {
		lineNumber, _ := at.Position()
		if key := at.Key(); len(key) > 0 {
			cause = fmt.Sprintf("%q: %s", strings.Join(key, "."), cause)
		}
		return fmt.Errorf("%s:%d: %s", path, lineNumber, cause)
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var errs []error
		for i := range unknown.Errors {
			errs = append(errs, describe(&unknown.Errors[i], "unknown key"))
		}
		return errors.Join(errs...)
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		return describe(malformed, strings.TrimPrefix(malformed.Error(), "toml: "))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// findLineNumbers maps the dotted key of each table and assignment of valid TOML to its line.
func findLineNumbers(text []byte) map[string]int {
	lineNumbers := map[string]int{}
	var parser unstable.Parser
	var table string
	for parser.Reset(text); parser.NextExpression(); {
		expression := parser.Expression()
		var parts []string
		var lineNumber int
		for key := expression.Key(); key.Next(); {
			parts = append(parts, string(key.Node().Data))
			lineNumber = parser.Shape(key.Node().Raw).Start.Line
		}
		key := strings.Join(parts, ".")
		if expression.Kind == unstable.KeyValue {
			key = table + key
		} else {
			table = key + "."
		}
		lineNumbers[key] = lineNumber
	}
	return lineNumbers
}

// setting is one field of a Config, under its dotted key.
type setting struct {
	key   string
	value reflect.Value
}

func listSettings(prefix string, table reflect.Value) []setting {
	var settings []setting
	for field, value := range table.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if value.Kind() == reflect.Struct {
			settings = append(settings, listSettings(prefix+name+".", value)...)
		} else {
			settings = append(settings, setting{prefix + name, value})
		}
	}
	return settings
}

func formatVariableName(key string) string {
	return environmentPrefix + strings.ToUpper(strings.ReplaceAll(key, ".", "_"))
}

// applyEnvironment returns the variable that set each key. It refuses an unknown variable only
// within a table's prefix, because the commands read other ROLLCALL_* variables.
func applyEnvironment(settings []setting, environment []string) (map[string]string, error) {
	variables := map[string]string{}
	for _, entry := range environment {
		name, text, _ := strings.Cut(entry, "=")
		isKnown, isInTable := false, false
		for _, s := range settings {
			if table, _, ok := strings.Cut(s.key, "."); ok && strings.HasPrefix(name, formatVariableName(table+".")) {
				isInTable = true
			}
			if name != formatVariableName(s.key) {
				continue
			}
			if err := s.assign(strings.TrimSpace(text)); err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			isKnown, variables[s.key] = true, name
		}
		if isInTable && !isKnown {
			return nil, fmt.Errorf("%s: unknown setting", name)
		}
	}
	return variables, nil
}

func (s setting) assign(text string) (err error) {
	switch target := s.value.Addr().Interface().(type) {
	case encoding.TextUnmarshaler:
		return target.UnmarshalText([]byte(text))
	case *string:
		*target = text
	case *int:
		if *target, err = strconv.Atoi(text); err != nil {
			return fmt.Errorf("expected an integer, not %q", text)
		}
	case *bool:
		if *target, err = strconv.ParseBool(text); err != nil {
			return fmt.Errorf("expected true or false, not %q", text)
		}
	case *[]string:
		*target = strings.Fields(strings.ReplaceAll(text, ",", " "))
	case *map[string]string:
		*target = map[string]string{}
		for pair := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
			name, value, ok := strings.Cut(pair, "=")
			if !ok {
				return fmt.Errorf("expected name=value pairs separated by commas, not %q", pair)
			}
			(*target)[strings.TrimSpace(name)] = strings.TrimSpace(value)
		}
	default:
		panic(fmt.Sprintf("config: setting %s has the unsupported type %T", s.key, target))
	}
	return nil
}

// normalize trims a string setting, and makes a path absolute.
func (s setting) normalize(baseDirectory string) (err error) {
	text, isString := s.value.Addr().Interface().(*string)
	if !isString {
		return nil
	}
	*text = strings.TrimSpace(*text)
	isPath := strings.HasSuffix(s.key, "_file") || strings.HasSuffix(s.key, "_directory")
	if isPath && *text != "" && !filepath.IsAbs(*text) {
		if *text, err = filepath.Abs(filepath.Join(baseDirectory, *text)); err != nil {
			return fmt.Errorf("%s: %w", s.key, err)
		}
	}
	return nil
}
