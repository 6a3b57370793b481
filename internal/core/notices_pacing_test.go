package core

import (
	"crypto/rand"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/notices"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

const maxPageNoticeCount = 256

// countNotices returns how many notices of announcer s stores. roomID is any room of s.
func (s *testServer) countNotices(roomID, announcer string) int {
	return inspectRoom(s, roomID, func(*rooms.Room) int {
		return len(must(store.ListNotices(s.engine.loop.GetStore(), announcer, s.name, &pb.NoticeRange{}, math.MaxInt)))
	})
}

// injectRings sends b one page of invented rings from m.
func (f *testFederation) injectRings(roomID string, userIDs ...string) {
	page := &pb.NoticePage{}
	for _, userID := range userIDs {
		ring := &pb.Notice{UserId: userID, SenderId: "@u:m", RoomId: roomID, Id: make([]byte, 32), IsRing: true, RemainingMs: uint32(limits.MaxRingDuration.Milliseconds())}
		rand.Read(ring.Id)
		page.Notices = append(page.Notices, ring)
	}
	must(0, f.inject("m", "b", &pb.ReplicationMessage{Body: &pb.ReplicationMessage_Notices{Notices: &pb.NoticeMessage{Body: &pb.NoticeMessage_Page{Page: page}}}}))
}

func TestRingsOfAServerThatAwaitsNoAcknowledgementAreBounded(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		for pageIndex := range 2 * notices.PacedNoticeBurstCount / maxPageNoticeCount {
			var userIDs []string
			for index := range maxPageNoticeCount {
				userIDs = append(userIDs, fmt.Sprintf("@callee%d.%d:b", pageIndex, index))
			}
			f.injectRings(roomID, userIDs...)
		}
		if count := f.servers["b"].countNotices(roomID, "m"); count < notices.PacedNoticeBurstCount || count > notices.PacedNoticeBurstCount+maxPageNoticeCount {
			f.t.Errorf("b stores %d rings, expected %d and at most one more page", count, notices.PacedNoticeBurstCount)
		}
	})
}

// The link is replaced while an acknowledgement waits.
func TestHonestServerLosesNoRingBeyondItsRate(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc[:2], func(f *testFederation) {
		const ringCount = notices.PacedNoticeBurstCount + 4000
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:2])
		inspectRoom(a, roomID, func(*rooms.Room) bool {
			for index := range ringCount {
				a.engine.rooms.Notices.Ring(&pb.Notice{UserId: fmt.Sprintf("@callee%d:b", index), SenderId: "@u:a", RoomId: roomID}, limits.MaxRingDuration)
			}
			return true
		})
		time.Sleep(12 * time.Second)
		f.cut("a", "b")
		f.connect("a", "b")
		time.Sleep(30 * time.Second)
		if count := f.servers["b"].countNotices(roomID, "a"); count != ringCount {
			f.t.Errorf("b stores %d rings, expected %d", count, ringCount)
		}
	})
}
