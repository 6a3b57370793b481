package knocks

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func listUserIDs(w *WaitingRoom) (userIDs []string) {
	for knock := range w.ListKnocks {
		userIDs = append(userIDs, knock.UserId)
	}
	slices.Sort(userIDs)
	return userIDs
}

// Whatever updates are lost and whichever side restarts, the copy becomes the home server's set, which is that of a naive model.
func TestCopyConverges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now, linkEpoch, expiries := clock.Time(1), uint32(1), map[string]clock.Time{}
		home, moderator := New(Counts{}), New(Counts{})
		exchange := func(isLost bool) {
			home.SetRecipients([]string{"moderator"})
			if update := home.TakeUpdate("moderator", linkEpoch, now); update != nil && !isLost && !moderator.ApplyUpdate("home", update, now) {
				home.RestartUpdates("moderator")
			}
		}
		advance := func(duration time.Duration) {
			now = now.Add(duration)
			maps.DeleteFunc(expiries, func(_ string, expiresAt clock.Time) bool { return now >= expiresAt })
			home.Expire(now)
			moderator.Expire(now)
		}
		t.Repeat(map[string]func(*rapid.T){
			"knock": func(t *rapid.T) {
				first := rapid.IntRange(0, 300).Draw(t, "first")
				for number := range rapid.SampledFrom([]int{1, 200}).Draw(t, "count") {
					userID := fmt.Sprint(first + number)
					home.RenewKnock(&pb.Knock{UserId: userID}, "@"+userID, now)
					expiries[userID] = now.Add(limits.KnockLease)
				}
			},
			"remove": func(t *rapid.T) {
				digit := byte(rapid.IntRange('0', '9').Draw(t, "digit"))
				home.RemoveKnocks(func(userID string) bool { return userID[len(userID)-1] == digit })
				maps.DeleteFunc(expiries, func(userID string, _ clock.Time) bool { return userID[len(userID)-1] == digit })
			},
			"exchange":          func(t *rapid.T) { exchange(rapid.Bool().Draw(t, "isLost")) },
			"wait":              func(t *rapid.T) { advance(time.Duration(rapid.IntRange(1, 12).Draw(t, "seconds")) * time.Second) },
			"reconnect":         func(*rapid.T) { linkEpoch++ },
			"restart moderator": func(*rapid.T) { moderator = New(Counts{}) },
			"restart home":      func(*rapid.T) { home = New(Counts{}); clear(expiries) },
		})
		advance(updateInterval)
		for range 12 {
			exchange(false)
		}
		expected := slices.Sorted(maps.Keys(expiries))
		if own, copied := listUserIDs(home), listUserIDs(moderator); !slices.Equal(own, expected) || !slices.Equal(copied, expected) {
			t.Fatalf("the knocks are %v and their copy is %v, expected %v", own, copied, expected)
		}
		if home.counts[""] != len(expected) || moderator.counts["home"] != len(expected) {
			t.Fatalf("the counts are %v and %v, expected %d", home.counts, moderator.counts, len(expected))
		}
	})
}

func TestFullWaitingRoomOnlyRenews(t *testing.T) {
	counts := Counts{}
	for roomIndex := range limits.MaxServerKnockCount / limits.MaxRoomKnockCount {
		w := New(counts)
		for number := range limits.MaxRoomKnockCount {
			w.RenewKnock(&pb.Knock{UserId: fmt.Sprint(number)}, fmt.Sprint("@", number, " ", roomIndex), 1)
		}
		if w.RenewKnock(&pb.Knock{UserId: "late"}, "@late", 1) != nil || w.RenewKnock(&pb.Knock{UserId: "0"}, "", 1) == nil {
			t.Fatalf("the full waiting room %d has added a knock, or refused to renew one", roomIndex)
		}
	}
	if New(counts).RenewKnock(&pb.Knock{UserId: "late"}, "@late", 1) != nil {
		t.Error("a full server has added a knock")
	}
}

func TestGuestsOfOneSponsorLeaveKnocksForAnother(t *testing.T) {
	counts := Counts{}
	for roomIndex := range 2 * limits.MaxServerKnockCount / limits.MaxRoomKnockCount {
		w, knockCount := New(counts), 0
		for w.RenewKnock(&pb.Knock{UserId: fmt.Sprint(knockCount)}, "@flooder", 1) != nil {
			knockCount++
		}
		if roomIndex == 0 && knockCount != 20_000 {
			t.Errorf("one sponsor has %d knocks in an empty room, expected 20,000", knockCount)
		}
		if w.RenewKnock(&pb.Knock{UserId: "late"}, "@chair", 1) == nil {
			t.Fatalf("room %d refuses the first guest of another sponsor", roomIndex)
		}
	}
}
