package commit

import (
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rollcall/rollcall/internal/platform/elapsed"
)

// readingSuffix ends the name of each int64 field of a LogRecord, at any depth, that is a reading of the elapsed clock.
const readingSuffix = "elapsed_us"

// ConvertReadings replaces each nonzero reading in message by the result of convert.
func ConvertReadings(message proto.Message, convert func(elapsed.Time) elapsed.Time) {
	reflected := message.ProtoReflect()
	reflected.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case strings.HasSuffix(string(field.Name()), readingSuffix):
			reflected.Set(field, protoreflect.ValueOfInt64(int64(convert(elapsed.Time(value.Int())))))
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for index := range value.List().Len() {
				ConvertReadings(value.List().Get(index).Message().Interface(), convert)
			}
		default:
			ConvertReadings(value.Message().Interface(), convert)
		}
		return true
	})
}
