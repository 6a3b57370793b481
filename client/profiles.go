package client

import (
	"bytes"
	"math"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// profileTable holds the text of each member by handle, in one array. Strings would give the garbage
// collector three pointers to follow for each member. The zero value is empty.
type profileTable struct {
	// pages is keyed by handle / spansPerPage, and has no empty page.
	pages map[uint32]spanPage
	data  []byte
	// unusedSize counts the bytes of data that no span covers. It is at most half of data.
	unusedSize int
}

// spansPerPage lets the consecutive handles of new members share a cache miss.
const spansPerPage = 8

type spanPage [spansPerPage]profileSpan

// profileSpan locates a user ID, a device ID, a name and application data, which follow each other.
type profileSpan struct {
	offset                                   uint32
	applicationSize                          uint16
	userIDSize, deviceIDSize, nameSize, kind uint8
}

func (s profileSpan) getTextSize() int {
	return int(s.userIDSize) + int(s.deviceIDSize) + int(s.nameSize)
}

func (s profileSpan) getSize() int { return s.getTextSize() + int(s.applicationSize) }

func (t *profileTable) getSpan(handle uint32) profileSpan {
	return t.pages[handle/spansPerPage][handle%spansPerPage]
}

func (t *profileTable) setSpan(handle uint32, span profileSpan) {
	if span.getSize() == 0 {
		span = profileSpan{}
	}
	page := t.pages[handle/spansPerPage]
	page[handle%spansPerPage] = span
	if page == (spanPage{}) {
		delete(t.pages, handle/spansPerPage)
	} else {
		t.pages[handle/spansPerPage] = page
	}
}

// reserve allocates an empty table with capacity for members.
func (t *profileTable) reserve(members []*pb.Member) {
	size := 0
	for _, member := range members {
		size += len(member.UserId) + len(member.DeviceId) + len(member.Name) + len(member.ApplicationData)
	}
	t.pages, t.data = make(map[uint32]spanPage, len(members)/spansPerPage), make([]byte, 0, size)
}

// setProfile stores the text of member, whose sizes must be within their limits. reserve must have been called.
func (t *profileTable) setProfile(member *pb.Member) {
	t.deleteProfile(member.Handle)
	t.setSpan(member.Handle, profileSpan{
		offset: uint32(len(t.data)), applicationSize: uint16(len(member.ApplicationData)), kind: uint8(min(uint32(member.Kind), math.MaxUint8)),
		userIDSize: uint8(len(member.UserId)), deviceIDSize: uint8(len(member.DeviceId)), nameSize: uint8(len(member.Name)),
	})
	t.data = append(append(append(append(t.data, member.UserId...), member.DeviceId...), member.Name...), member.ApplicationData...)
}

// getProfile returns the fields that setProfile has stored.
func (t *profileTable) getProfile(handle uint32) Member {
	span := t.getSpan(handle)
	text, nameOffset := string(t.data[span.offset:][:span.getTextSize()]), span.getTextSize()-int(span.nameSize)
	profile := Member{UserID: text[:span.userIDSize], DeviceID: text[span.userIDSize:nameOffset], Name: text[nameOffset:], Kind: pb.MemberKind(span.kind)}
	if span.applicationSize > 0 {
		profile.ApplicationData = bytes.Clone(t.getApplicationData(handle))
	}
	return profile
}

// getApplicationData returns a member's application data. The result shares the table's memory.
func (t *profileTable) getApplicationData(handle uint32) []byte {
	span := t.getSpan(handle)
	return t.data[span.offset:][span.getTextSize():span.getSize()]
}

func (t *profileTable) deleteProfile(handle uint32) {
	t.unusedSize += t.getSpan(handle).getSize()
	t.setSpan(handle, profileSpan{})
	if 2*t.unusedSize <= len(t.data) {
		return
	}
	compacted := make([]byte, 0, len(t.data)-t.unusedSize)
	for number, page := range t.pages {
		for index, span := range page {
			if span.getSize() > 0 {
				page[index].offset = uint32(len(compacted))
				compacted = append(compacted, t.data[span.offset:][:span.getSize()]...)
			}
		}
		t.pages[number] = page
	}
	t.data, t.unusedSize = compacted, 0
}
