package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P4: server m has promoted the moderator of c through a chain, of which b has only the page that follows the ban.
func TestBanWithholdsKeysBeforeItsChainOfPromotionsArrives(t *testing.T) {
	serverNames := []string{"a", "b", "c", "m"}
	for name, test := range map[string]struct {
		promote  func(f *testFederation, roomID string)
		expected []string
	}{
		"m has a moderator": {func(f *testFederation, roomID string) { f.setLevel(roomID, "@owner:a", "@u:m", 50) }, []string{"@u:b"}},
		"its promotion waits": {func(f *testFederation, roomID string) {
			must(0, f.injectEvents("a", "b", roomID, f.signUnattachable(roomID, newPromotion("@owner:a", "@u:m"))))
		}, []string{"@u:b"}},
		"m has never had one": {func(f *testFederation, roomID string) {
			must(0, f.injectEvents("m", "b", roomID, f.signUnattachable(roomID, newPromotion("@u:m", "@u:c"))))
			must(0, f.injectEvents("c", "b", roomID, f.signUnattachable(roomID, newPromotion("@u:c", "@u:m"))))
		}, nil},
	} {
		for _, isPromotedFirst := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", isPromotedFirst=", isPromotedFirst), func(t *testing.T) {
				runFederation(t, serverNames, func(f *testFederation) {
					roomID, _ := f.startCall(serverNames)
					f.muteServer("m")
					f.muteServer("c")
					if isPromotedFirst {
						test.promote(f, roomID)
						time.Sleep(time.Second)
					}
					ban, promotion := f.signUnattachable(roomID, newBan("@u:c", "@u:b")), f.signUnattachable(roomID, newPromotion("@last:m", "@u:c"))
					promotionLink := newLink(promotion, f.signUnattachable(roomID, newPromotion("@previous:m", "@last:m")))
					promotionLink.IsExclusion = false
					must(0, f.injectEvents("c", "b", roomID, ban))
					must(0, f.injectProof("c", "b", roomID, false, newLink(ban, promotion), promotionLink))
					if time.Sleep(time.Second); !isPromotedFirst {
						test.promote(f, roomID)
						time.Sleep(time.Second)
					}
					f.servers["b"].expectSuspects(roomID, test.expected...)
				})
			})
		}
	}
}

// P5: server m signs at the parents oldHeads, at which @u:m is a moderator.
func TestOwnersDemotionEndsTheUnprovableBansOfAServer(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		b, m := f.servers["b"], f.servers["m"]
		roomID, _ := f.startCall(abm)
		f.addAdministrator(roomID)
		must(0, m.joinRoom("u", roomID))
		f.setLevel(roomID, "@owner:a", "@u:m", 60)
		time.Sleep(time.Second)
		f.setLevel(roomID, "@u:m", "@deputy:m", 50)
		time.Sleep(time.Second)
		oldHeads := b.listHeads(roomID)
		f.setLevel(roomID, "@admin:a", "@deputy:m", 0)
		f.setLevel(roomID, "@owner:a", "@u:m", 0)
		time.Sleep(time.Second)
		f.muteServer("m")
		inject := func(signed *event.Event) {
			must(0, f.injectEvents(signed.Stream.Origin, "b", roomID, signed))
			time.Sleep(time.Second)
		}
		inject(f.signUnattachable(roomID, newBan("@u:m", "@u:a")))
		b.expectSuspects(roomID, "@u:a") // A missing event may revoke the demotion of @deputy:m.

		f.setLevel(roomID, "@owner:a", "@deputy:m", 0)
		time.Sleep(time.Second)
		b.expectSuspects(roomID)

		inject(m.newForger(roomID).signEvent(newPromotion("@u:m", "@backdated:m"), oldHeads...))
		inject(m.newForger(roomID).signEvent(newDemotion("@u:m", "@u:m"), oldHeads...))
		inject(f.signUnattachable(roomID, newBan("@backdated:m", "@u:a")))
		b.expectSuspects(roomID)
		b.restart()
		f.muteServer("m")
		time.Sleep(10 * time.Second)
		b.expectSuspects(roomID)
	})
}

// P4: each of these can make the ban of a moderator whom the owner has demoted valid.
func TestBanOfAFormerModeratorWithholdsKeysWhileItsPromotionMayWait(t *testing.T) {
	serverNames := []string{"a", "b", "c", "m"}
	for name, promote := range map[string]func(f *testFederation, roomID string, ban *event.Event){
		"a waiting event of the owner's server": func(f *testFederation, roomID string, _ *event.Event) {
			must(0, f.injectEvents("a", "b", roomID, f.signUnattachable(roomID, event.NewMemberBody("@new:a", "@new:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))))
		},
		"a waiting promotion": func(f *testFederation, roomID string, _ *event.Event) {
			must(0, f.injectEvents("c", "b", roomID, f.signUnattachable(roomID, newPromotion("@u:c", "@u:m"))))
		},
		"a promotion in the proof": func(f *testFederation, roomID string, ban *event.Event) {
			promotion := f.signUnattachable(roomID, newPromotion("@new:c", "@u:m"))
			must(0, f.injectProof("m", "b", roomID, false, newLink(ban, promotion), newLink(promotion)))
		},
		"a promotion whose demotion can be revoked": func(f *testFederation, roomID string, _ *event.Event) {
			f.setLevel(roomID, "@u:c", "@other:m", 50)
			f.setLevel(roomID, "@u:c", "@other:m", 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, serverNames, func(f *testFederation) {
				roomID, _ := f.startCall(serverNames)
				f.setLevel(roomID, "@owner:a", "@u:c", 100)
				f.setLevel(roomID, "@owner:a", "@u:m", 50)
				f.setLevel(roomID, "@owner:a", "@u:m", 0)
				time.Sleep(time.Second)
				f.muteServer("m")
				ban := f.signUnattachable(roomID, newBan("@u:m", "@u:b"))
				must(0, f.injectEvents("m", "b", roomID, ban))
				time.Sleep(time.Second)
				f.servers["b"].expectSuspects(roomID)
				promote(f, roomID, ban)
				time.Sleep(time.Second)
				f.servers["b"].expectSuspects(roomID, "@u:b")
			})
		})
	}
}
