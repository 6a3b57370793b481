package config

import (
	"encoding"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/rollcall/rollcall/internal/platform/textfile"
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
	decoded := decodePartially(path, text)
	c, errs := decoded.Config, decoded.mistakes
	if !decoded.isComplete {
		return Config{}, errors.Join(errs...)
	}
	settings := listSettings("", reflect.ValueOf(&c).Elem())
	variables, err := applyEnvironment(settings, environment)
	if err != nil {
		return Config{}, errors.Join(append(errs, err)...)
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

	lineNumbers := findLineNumbers(decoded.text)
	problems := c.findProblems()
	for _, s := range settings {
		// It would look like a way to publish no name.
		if strings.HasSuffix(s.key, ".name_claim") && s.value.IsZero() && (lineNumbers[s.key] != 0 || variables[s.key] != "") {
			problems = append(problems, problem{s.key, errors.New("a value is required: 'name' is the default, and 'none' publishes no name")})
		}
	}
	for _, problem := range problems {
		if decoded.isOmitted(problem.key) {
			continue
		}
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

// setting is one field of a Config, under its dotted key.
type setting struct {
	key   string
	value reflect.Value
}

func listSettings(prefix string, table reflect.Value) []setting {
	var settings []setting
	for field, value := range table.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		switch providers, isProviderTable := value.Interface().(map[string]*OIDC); {
		case name == "-":
		case isProviderTable:
			for _, namespace := range slices.Sorted(maps.Keys(providers)) {
				settings = append(settings, listSettings(prefix+name+"."+namespace+".", reflect.ValueOf(providers[namespace]).Elem())...)
			}
		case value.Kind() == reflect.Struct:
			settings = append(settings, listSettings(prefix+name+".", value)...)
		default:
			settings = append(settings, setting{prefix + name, value})
		}
	}
	return settings
}

// describeType returns the setting's type as it is named after "expected" in an error message.
func (s setting) describeType() string {
	switch s.value.Interface().(type) {
	case slog.Level:
		return "'DEBUG', 'INFO', 'WARN' or 'ERROR'"
	case Duration:
		return "a duration such as '90s' or '-5m'"
	case PublicKey:
		return fmt.Sprintf("a key of %d bytes in base64", keySize)
	case int:
		return "a whole number without quotes or a unit"
	case bool:
		return "true or false without quotes"
	case []string:
		return "a list such as ['a', 'b']"
	case map[string]string:
		return "a table such as {'name' = 'host:port'}"
	default:
		return "text in quotes"
	}
}

// serviceVariable matches the NAME=VALUE that Kubernetes adds for each Service, such as one named rollcall-federation.
var serviceVariable = regexp.MustCompile(`^\w+_(SERVICE_HOST=|SERVICE_PORT(_\w+)?=|PORT=\w+://|PORT_\d+_(TCP|UDP|SCTP)(_PROTO|_PORT|_ADDR)?=)`)

func formatVariableName(key string) string {
	return environmentPrefix + strings.ToUpper(strings.NewReplacer(".", "_", "-", "_").Replace(key))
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
		if isInTable && !isKnown && !serviceVariable.MatchString(entry) {
			return nil, fmt.Errorf("%s: unknown setting", name)
		}
	}
	return variables, nil
}

func (s setting) assign(text string) (err error) {
	switch target := s.value.Addr().Interface().(type) {
	case encoding.TextUnmarshaler:
		if err := target.UnmarshalText([]byte(text)); err != nil {
			return fmt.Errorf("expected %s, not %q", s.describeType(), text)
		}
	case *string:
		*target = text
	case *int:
		*target, err = strconv.Atoi(text)
		if err != nil {
			return fmt.Errorf("expected an integer, not %q", text)
		}
	case *bool:
		*target, err = strconv.ParseBool(text)
		if err != nil {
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

// normalize trims the strings of a setting, and makes a path absolute.
func (s setting) normalize(baseDirectory string) (err error) {
	elements, _ := s.value.Interface().([]string)
	for index, element := range elements {
		elements[index] = strings.TrimSpace(element)
	}
	text, isString := s.value.Addr().Interface().(*string)
	if !isString {
		return nil
	}
	*text = strings.TrimSpace(*text)
	isPath := strings.HasSuffix(s.key, "_file") || strings.HasSuffix(s.key, "_directory")
	if isPath && *text != "" && !filepath.IsAbs(*text) {
		*text, err = filepath.Abs(filepath.Join(baseDirectory, *text))
		if err != nil {
			return fmt.Errorf("%s: %w", s.key, err)
		}
	}
	return nil
}
