package wire

import "google.golang.org/protobuf/encoding/protowire"

// ReadPacked appends the elements of a packed field of uint32 to values. It reports false if the field is malformed or
// would make values longer than maxCount.
func (r *Fields) ReadPacked(number protowire.Number, values []uint32, maxCount int) (extended []uint32, isDecoded bool) {
	for packed := r.ReadBytes(number); len(packed) > 0; {
		value, size := protowire.ConsumeVarint(packed)
		if size < 0 || len(values) == maxCount {
			return values, false
		}
		values, packed = append(values, uint32(value)), packed[size:]
	}
	return values, true
}
