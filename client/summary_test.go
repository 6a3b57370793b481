package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var summaryOptions = client.JoinOptions{PrefersSummary: true}

func listLocalparts(members []client.Member) string {
	var names []string
	for _, member := range members {
		name, _, _ := strings.Cut(member.UserID[1:], ":")
		names = append(names, name)
	}
	return strings.Join(names, " ")
}

func requireRoster(t *testing.T, device testDevice, expected string, expectedSize client.RosterSize) {
	t.Helper()
	if actual, size := listLocalparts(device.GetRoster()), device.GetRosterSize(); actual != expected || size != expectedSize {
		t.Fatalf("the roster is %q of %+v, expected %q of %+v", actual, size, expected, expectedSize)
	}
}

func TestSummaryHasSendersModeratorsAndACount(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice := f.joinSender(0, "alice")
		bob, _ := f.joinListener(1, "bob", summaryOptions)
		carol, _ := f.joinListener(1, "carol", summaryOptions)
		f.joinListener(0, "moderator", summaryOptions)
		requireRoster(t, bob, "alice bob moderator", client.RosterSize{MemberCount: 4, IsSummary: true})
		requireError(t, passFrame(alice, bob), nil)
		if code := bob.GetSenderCode(); code == "" || code != alice.GetSenderCode() || code == alice.GetSafetyCode() || bob.GetSafetyCode() != "" {
			t.Errorf("a summary has the sender code %q and the safety code %q, expected %q and none", code, bob.GetSafetyCode(), alice.GetSenderCode())
		}

		for _, level := range []int64{50, 0} {
			requireValue(f.moderator.Rooms.SetPowerLevel(t.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: "@carol:" + f.Servers[1].Name, Level: level}))
			time.Sleep(time.Second)
			requireRoster(t, bob, "alice bob carol moderator", client.RosterSize{MemberCount: 4, IsSummary: true})
		}
		time.Sleep(24 * time.Second)
		requireRoster(t, bob, "alice bob moderator", client.RosterSize{MemberCount: 4, IsSummary: true})

		// A member that has left the summary can return to it, and a speaker has the whole roster.
		requireSuccess(carol.PrepareToSpeak(t.Context()))
		requireSuccess(carol.StartSpeaking(t.Context()))
		requireError(t, passFrame(carol, bob), nil)
		requireRoster(t, carol, "alice bob carol moderator", client.RosterSize{MemberCount: 4})
		if carol.GetSafetyCode() != alice.GetSafetyCode() || bob.GetSenderCode() != alice.GetSenderCode() {
			t.Error("the codes differ after carol has become a sender")
		}
	})
}

func TestSummaryOutlastsARestartAndAWholeRosterNeverShrinks(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		f.joinListener(0, "alice", summaryOptions)
		bob, _ := f.joinListener(1, "bob", summaryOptions)
		carol, _ := f.joinListener(1, "carol", summaryOptions)
		requireValue(carol.Update(t.Context(), true, nil))
		requireValue(carol.Update(t.Context(), false, nil))
		requireSuccess(f.stops[1]())
		f.startServer(1)
		time.Sleep(10 * time.Second)
		requireRoster(t, bob, "bob", client.RosterSize{MemberCount: 3, IsSummary: true})
		requireRoster(t, carol, "alice bob carol", client.RosterSize{MemberCount: 3})
	})
}

func TestBanErasesTheKeysOfAFormerSenderInASummary(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice := f.joinSender(0, "alice")
		bob, _ := f.joinListener(1, "bob", summaryOptions)
		lateFrame, frame := requireValue(alice.Encrypt(nil)), requireValue(alice.Encrypt(nil))
		requireValue(alice.Update(t.Context(), false, nil))
		time.Sleep(5 * time.Second)
		_, err := bob.Decrypt(lateFrame)
		requireError(t, err, nil)
		requireValue(f.moderator.Rooms.BanUser(t.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: "@alice:" + f.Servers[0].Name}))
		time.Sleep(100 * time.Millisecond)
		_, err = bob.Decrypt(frame)
		requireError(t, err, client.ErrUnknownSender)
	})
}

func TestPagesAreEqualInBothViews(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		whole := f.joinSender(0, "sender")
		summary, dialer := f.joinListener(1, "listener", summaryOptions)
		var last testDevice
		for index := range 5 {
			last, _ = f.joinListener(index%2, fmt.Sprint("user", index), summaryOptions)
		}
		for search, expected := range map[string][]string{
			"": {"listener sender user0", "user1 user2 user3", "user4"}, "R1": {"listener user1 user3"}, "nobody": {""},
		} {
			for _, device := range []testDevice{whole, summary} {
				var pages []string
				for query, hasMore := (client.RosterQuery{Search: search, Limit: 3}), true; hasMore; {
					page := requireValue(device.QueryRoster(t.Context(), query))
					if pages, hasMore = append(pages, listLocalparts(page.Members)), page.HasMore; hasMore {
						query.After = page.Members[2]
					}
				}
				if !slices.Equal(pages, expected) {
					t.Errorf("the pages for %q are %q with %+v, expected %q", search, pages, device.GetRosterSize(), expected)
				}
			}
		}
		requireRoster(t, summary, "listener sender", client.RosterSize{MemberCount: 7, IsSummary: true})
		for _, query := range []client.RosterQuery{{Limit: 501}, {Limit: -1}, {Search: strings.Repeat("x", 256)}, {Search: "\xff"}} {
			if _, err := summary.QueryRoster(t.Context(), query); err == nil {
				t.Errorf("QueryRoster accepted %+v", query)
			} else if query.Limit != 0 && !strings.Contains(err.Error(), fmt.Sprintf("is %d,", query.Limit)) {
				t.Errorf("the error %q does not name the limit %d", err, query.Limit)
			}
		}

		// A page that is read late would show a member 6 s after its leave.
		dialer.isStalled.Store(true)
		time.AfterFunc(100*time.Millisecond, func() { requireValue(last.Leave(t.Context())) })
		time.AfterFunc(6200*time.Millisecond, func() { dialer.isStalled.Store(false) })
		if page := requireValue(summary.QueryRoster(t.Context(), client.RosterQuery{Search: "user4"})); len(page.Members) > 0 {
			t.Errorf("the page has %+v, expected no member", page.Members)
		}
	})
}
