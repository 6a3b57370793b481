package edge

import (
	"cmp"
	"slices"
)

// memberTable lists a room's members by ascending handle. A rotation looks up every member for every sender under the
// room's mutex, so a row has all that routing needs, and a bundle reads the rows in order.
type memberTable []memberRow

type memberRow struct {
	handle, originHandle uint32
	prefix               uint64
	member               *member
}

// addMember appends a member, whose handle must be above all others.
func (t *memberTable) addMember(added *member) {
	*t = append(*t, memberRow{handle: added.handle, originHandle: added.origin.handle, prefix: added.prefix, member: added})
}

func (t *memberTable) removeMember(removed *member) {
	index, _ := t.findIndex(removed.handle, 0)
	*t = slices.Delete(*t, index, index+1)
}

// findIndex returns the index of the row of handle. It checks expectedIndex before it searches.
func (t memberTable) findIndex(handle uint32, expectedIndex int) (index int, isPresent bool) {
	if expectedIndex < len(t) && t[expectedIndex].handle == handle {
		return expectedIndex, true
	}
	return slices.BinarySearchFunc(t, handle, func(row memberRow, handle uint32) int { return cmp.Compare(row.handle, handle) })
}

// findMember returns nil if handle names no member.
func (t memberTable) findMember(handle uint32) *member {
	index, isPresent := t.findIndex(handle, 0)
	if !isPresent {
		return nil
	}
	return t[index].member
}
