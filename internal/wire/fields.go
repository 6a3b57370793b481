package wire

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// ExtendList appends an element and returns it. It reuses the one in the spare capacity of list, if there is one.
func ExtendList[T any](list *[]*T) *T {
	count := len(*list)
	*list = slices.Grow(*list, 1)[:count+1]
	if (*list)[count] == nil {
		(*list)[count] = new(T)
	}
	return (*list)[count]
}

// Fields is the unread part of a protobuf message. A read consumes the next field only if it is
// well-formed and has the given number, which must be below 16. Otherwise it returns zero or nil.
type Fields []byte

func (r *Fields) hasTag(number protowire.Number, wireType protowire.Type) bool {
	return len(*r) > 0 && uint64((*r)[0]) == protowire.EncodeTag(number, wireType)
}

// ReadVarint reads an integer, a boolean or an enum.
func (r *Fields) ReadVarint(number protowire.Number) uint64 {
	if r.hasTag(number, protowire.VarintType) {
		if value, size := protowire.ConsumeVarint((*r)[1:]); size > 0 {
			*r = (*r)[1+size:]
			return value
		}
	}
	return 0
}

// ReadBytes reads a length-delimited field without copying it.
func (r *Fields) ReadBytes(number protowire.Number) Fields {
	if r.hasTag(number, protowire.BytesType) {
		if value, size := protowire.ConsumeBytes((*r)[1:]); size > 0 {
			*r = (*r)[1+size:]
			return value
		}
	}
	return nil
}

// AppendVarint appends an integer, a boolean or an enum. It omits a zero value, as proto.Marshal does.
func AppendVarint(output []byte, number protowire.Number, value uint64) []byte {
	if value == 0 {
		return output
	}
	return protowire.AppendVarint(protowire.AppendTag(output, number, protowire.VarintType), value)
}

// AppendBytes appends a length-delimited field, even if value is empty.
func AppendBytes(output []byte, number protowire.Number, value []byte) []byte {
	return append(AppendHeader(output, number, len(value)), value...)
}

// AppendHeader appends the tag and the length of a length-delimited field, whose size bytes must follow.
func AppendHeader(output []byte, number protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(output, number, protowire.BytesType), uint64(size))
}
