//go:build knownissues

package core

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A server that has confirmed an erasure stores no invitation that the erasure covers.
func TestAnnouncerConfirmsAnErasureAfterItHasDeletedTheInvitation(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		const userID = "@zoe:b"
		f.setRetention(nil)
		a, b := f.servers["a"], f.servers["b"]
		countNotices := func() (count int) {
			must(0, a.engine.update(func() error {
				notices, err := store.ListUserNotices(a.engine.rooms.GetStore(), "b", store.HashUserID(userID))
				count = len(notices)
				return err
			}))
			return count
		}
		a.applyMemberAction("owner", a.createRoom(), userID, requests.ActionInvite)
		time.Sleep(5 * time.Second)
		if count := countNotices(); count != 1 {
			f.t.Fatalf("server a has %d notices before the erasure, expected 1", count)
		}
		if !*omitsTrigger { // It stands for an acknowledgement that takes longer than the purge.
			f.dropSelected("b", "a", func(message *pb.ReplicationMessage) bool { return message.GetNotices() != nil })
		}
		b.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		if slices.Contains(must(b.engine.GetErasure(f.t.Context(), []string{userID})).ConfirmedServers, "a") && countNotices() > 0 {
			f.t.Error("server a has confirmed the erasure, and still stores the invitation")
		}
	})
}
