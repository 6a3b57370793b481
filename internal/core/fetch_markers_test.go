package core

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// runAfterInterruptedFetch calls check after each kind of recovery of b, which has fetched its invitee's unban but not the
// later ban. The other servers are down.
func runAfterInterruptedFetch(t *testing.T, check func(f *testFederation, b *testServer, roomID string)) {
	for _, kind := range []string{"restart", "replay at the start", "late replay"} {
		t.Run(kind, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				b := f.servers["b"]
				var records [][]byte
				b.crash()
				emptyDisk := b.copyDisk()
				b.observeLogRecord = func(payload []byte) { records = append(records, slices.Clone(payload)) }
				b.start()
				time.Sleep(5 * time.Second)
				roomID := f.stallFetchAfterUnban("a")
				for _, name := range abc {
					f.servers[name].crash()
				}
				b.observeLogRecord = nil
				if kind != "restart" {
					b.disk = emptyDisk
				}
				b.start()
				switch kind {
				case "replay at the start":
					must(0, b.engine.Replay(records...))
				case "late replay":
					time.Sleep(time.Minute)
					b.replayLate(records...)
				}
				time.Sleep(3 * rooms.IdleTimeout)
				check(f, b, roomID)
			})
		})
	}
}

func TestInterruptedFetchAdmitsNobodyAfterARestart(t *testing.T) {
	slow.SkipIfShort(t)
	runAfterInterruptedFetch(t, func(f *testFederation, b *testServer, roomID string) {
		must(0, b.joinRoom("other", roomID))
		for range 2 {
			expectErrorCode(f.t, b.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "still fetching")
			b.restart()
			time.Sleep(time.Minute)
		}
		f.servers["c"].start()
		time.Sleep(20 * time.Second)
		expectErrorCode(f.t, b.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
		if markers := must(b.engine.options.Store.ListFetchMarkers()); len(markers) > 0 {
			f.t.Errorf("the store has the markers %v after the fetch, expected none", markers)
		}
	})
}

func TestModeratorsInviteOutlastsARestartDuringAnInterruptedFetch(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.stallFetchAfterUnban("a")
		f.servers["a"].crash()
		f.servers["c"].crash()
		b.applyMemberAction("u", roomID, "@invitee:b", requests.ActionInvite)
		b.restart()
		time.Sleep(time.Minute)
		if err := b.joinRoom("invitee", roomID); err != nil {
			t.Errorf("the invited invitee's join failed with %v, expected nil", err)
		}
	})
}

// Server d can get the backlog only from b, which has fetched the unban of d's invitee but not the later ban.
func TestInterruptedFetchAdmitsNobodyOnAnotherServer(t *testing.T) {
	slow.SkipIfShort(t)
	for _, kind := range []string{"bootstrap for the invitee", "bootstrap for another user", "participant"} {
		t.Run(kind, func(t *testing.T) {
			runFederation(t, []string{"a", "b", "d"}, func(f *testFederation) {
				a, b, d, roomID := f.servers["a"], f.servers["b"], f.servers["d"], f.shareRoom("a", "b")
				if kind == "participant" {
					must(0, d.joinRoom("u", roomID))
				}
				a.applyMemberAction("owner", roomID, "@invitee:d", requests.ActionBan)
				time.Sleep(time.Second)
				b.isolate()
				d.isolate()
				a.applyMemberAction("owner", roomID, "@invitee:d", requests.ActionUnban)
				a.applyMemberAction("owner", roomID, "@invited:d", requests.ActionInvite)
				f.interruptFetchBeforeInviteeBan(roomID)
				if kind == "bootstrap for another user" {
					must(0, d.joinRoom("other", roomID))
				}
				for range 2 {
					expectErrorCode(f.t, d.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "")
					d.restart()
					time.Sleep(20 * time.Second)
				}
				must(0, d.joinRoom("other", roomID))
				a.start()
				time.Sleep(20 * time.Second)
				expectErrorCode(f.t, d.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
				must(0, d.joinRoom("invited", roomID))
			})
		})
	}
}

// Server d is down while a moderator of b, which lacks the same events, writes the admission.
func TestNewAdmissionInABacklogAdmitsDespiteAnInterruptedFetch(t *testing.T) {
	slow.SkipIfShort(t)
	for _, kind := range []string{"invite", "unlock"} {
		t.Run(kind, func(t *testing.T) {
			runFederation(t, []string{"a", "b", "d"}, func(f *testFederation) {
				a, b, d, roomID := f.servers["a"], f.servers["b"], f.servers["d"], f.shareRoom("a", "b", "d")
				must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:b", 100))
				time.Sleep(time.Second)
				d.isolate()
				b.applyMemberAction("u", roomID, "@invitee:d", requests.ActionInvite)
				must(b.engine.SetJoinRule(context.Background(), roomID, "@u:b", pb.JoinRule_JOIN_RULE_INVITE))
				time.Sleep(time.Second)
				b.isolate()
				a.applyMemberAction("owner", roomID, "@invited:d", requests.ActionInvite)
				f.interruptFetchBeforeInviteeBan(roomID)
				d.crash()
				if kind == "invite" {
					b.applyMemberAction("u", roomID, "@new:d", requests.ActionInvite)
				} else {
					must(b.engine.SetJoinRule(context.Background(), roomID, "@u:b", pb.JoinRule_JOIN_RULE_PUBLIC))
				}
				d.start()
				time.Sleep(10 * time.Second)
				if err := d.joinRoom("new", roomID); err != nil {
					f.t.Errorf("the join after the new %s failed with %v, expected nil", kind, err)
				}
				expectErrorCode(f.t, d.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "still fetching")
			})
		})
	}
}

// interruptFetchBeforeInviteeBan leaves the isolated servers b and d with a part of a backlog that ends in a ban of @invitee:d.
func (f *testFederation) interruptFetchBeforeInviteeBan(roomID string) {
	a := f.servers["a"]
	for index := range 4000 {
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", fmt.Sprintf("@u%d:a", index), requests.ActionBan, strings.Repeat("x", limits.MaxReasonSize)))
	}
	a.applyMemberAction("owner", roomID, "@invitee:d", requests.ActionBan)
	f.connect("a", "b")
	link := f.getLink("b", "a")
	link.configure(func() {
		link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetHistoryRequest() != nil }
	})
	time.Sleep(3 * time.Second)
	a.crash()
	time.Sleep(time.Minute)
	f.connect("b", "d")
	time.Sleep(20 * time.Second)
}
