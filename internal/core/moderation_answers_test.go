package core

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// moderatedRoom is a public room of @owner:a.
type moderatedRoom struct {
	*testServer
	roomID string
}

func runModeratedRoom(t *testing.T, test func(moderatedRoom)) {
	runFederation(t, []string{"a"}, func(f *testFederation) { test(moderatedRoom{f.servers["a"], f.servers["a"].createRoom()}) })
}

func (r moderatedRoom) enterRoom(userID string) {
	must(r.engine.JoinRoom(context.Background(), r.roomID, userID))
}

func (r moderatedRoom) changeMember(userID, typedID string, action requests.MemberAction) (*pb.Receipt, error) {
	return r.engine.ChangeMember(context.Background(), r.roomID, userID, typedID, action, "")
}

func (r moderatedRoom) setLevel(userID, typedID string, level int64) (*pb.Receipt, error) {
	return r.engine.SetPowerLevel(context.Background(), r.roomID, userID, typedID, level)
}

func (r moderatedRoom) getMembership(userID string) pb.RoomMembership {
	for _, member := range must(r.engine.GetRoom(context.Background(), r.roomID, "@owner:a")).Members {
		if member.UserId == userID {
			return member.Membership
		}
	}
	return pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED
}

func expectRefusalCode(t *testing.T, name string, err error, expected pb.ErrorCode) {
	t.Helper()
	if err == nil || apierror.Encode(err).Code != expected {
		t.Errorf("%s returned %v, expected %v", name, err, expected)
	}
}

func TestAnswersToANonModeratorRevealNoAttendance(t *testing.T) {
	type request func(r moderatedRoom, typedID string) (*pb.Receipt, error)
	newMemberRequest := func(action requests.MemberAction) request {
		return func(r moderatedRoom, typedID string) (*pb.Receipt, error) {
			return r.changeMember("@member:a", typedID, action)
		}
	}
	for name, send := range map[string]request{
		"kick": newMemberRequest(requests.ActionLeave), "ban": newMemberRequest(requests.ActionBan),
		"unban": newMemberRequest(requests.ActionUnban), "invite": newMemberRequest(requests.ActionInvite),
		"withdrawal": newMemberRequest(requests.ActionWithdrawInvite),
		"level":      func(r moderatedRoom, typedID string) (*pb.Receipt, error) { return r.setLevel("@member:a", typedID, 1) },
		"removal": func(r moderatedRoom, typedID string) (*pb.Receipt, error) {
			return r.engine.RemoveFromCall(context.Background(), r.roomID, "@member:a", typedID, "")
		},
	} {
		runModeratedRoom(t, func(r moderatedRoom) {
			for _, userID := range []string{"@member:a", "@left:a", "@gone:a", "@stayed:a"} {
				r.enterRoom(userID)
			}
			must(r.changeMember("@left:a", "@left:a", requests.ActionLeave))
			must(r.changeMember("@gone:a", "@gone:a", requests.ActionLeave))
			describeAnswer := func(user string) string {
				receipt, err := send(r, "@"+user+":a")
				answer := fmt.Sprint(receipt.GetModeration().GetIsKnownUser(), err)
				return strings.NewReplacer(user, "USER", r.roomID, "ROOM").Replace(answer)
			}
			for attendee, stranger := range map[string]string{"left": "absent", "GONE": "AWAY", "STAYED": "UNSEEN"} {
				if actual, expected := describeAnswer(attendee), describeAnswer(stranger); actual != expected {
					t.Errorf("%s of %s returned %q, and of a stranger %q", name, attendee, actual, expected)
				}
			}
		})
	}
}

func TestOwnIDIsNotResolvedToItsEscapedForm(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		const userID = "@zoë:a"
		must(r.changeMember("@owner:a", userID, requests.ActionInvite))
		r.enterRoom(userID)
		must(r.setLevel("@owner:a", userID, 50))
		if _, err := r.setLevel(userID, userID, 0); err != nil {
			t.Errorf("the change of the own level returned %v", err)
		}
		if _, err := r.changeMember(userID, userID, requests.ActionLeave); err != nil {
			t.Errorf("the leave returned %v", err)
		}
	})
}

func TestRefusalForOneLoginIDChangesNeither(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		must(r.changeMember("@owner:a", "@zoë:a", requests.ActionInvite))
		for _, userID := range []string{"@moderator:a", "@zo=c3=ab:a"} {
			r.enterRoom(userID)
			must(r.setLevel("@owner:a", userID, 50))
		}
		_, err := r.changeMember("@moderator:a", "@zoë:a", requests.ActionBan)
		expectRefusalCode(t, "the ban of an equal", err, pb.ErrorCode_ERROR_CODE_FORBIDDEN)
		if membership := r.getMembership("@zoë:a"); membership != pb.RoomMembership_ROOM_MEMBERSHIP_INVITE {
			t.Errorf("the refused ban changed the membership of @zoë:a to %v", membership)
		}
	})
}

func TestRemovalSkipsALoginIDThatIsNotInTheCall(t *testing.T) {
	for _, users := range [][2]string{{"zoë", "zo=c3=ab"}, {"zo=c3=ab", "zoë"}} {
		runModeratedRoom(t, func(r moderatedRoom) {
			target := r.join(users[0], r.roomID)
			r.enterRoom(r.getUserID(users[1]))
			time.Sleep(time.Second)
			receipt, err := removalActions["removal"](r.engine, r.roomID, "@zoë:a")
			if result := receipt.GetModeration(); result.GetEndedMembershipCount() != 1 || !slices.Equal(result.GetUserIds(), []string{target.userID}) {
				t.Errorf("the removal of %s returned %v and %v", target.userID, result, err)
			}
		})
	}
}

func TestClaimThatResemblesAnEscapeSequenceIsExcludedOrNamed(t *testing.T) {
	for name, remove := range removalActions {
		for suffix, isAmbiguous := range map[string]bool{"david": false, "1001": false, "7fa": false, "2001": true, "3dx": true, "c3=ab": true} {
			runModeratedRoom(t, func(r moderatedRoom) {
				target := r.join("uid=3d"+strings.ReplaceAll(suffix, "=", "=3d"), r.roomID)
				time.Sleep(time.Second)
				receipt, err := remove(r.engine, r.roomID, "@uid="+suffix+":a")
				isNamed := err != nil && strings.Contains(err.Error(), target.userID+" differs")
				if isAmbiguous && !isNamed || !isAmbiguous && receipt.GetModeration().GetEndedMembershipCount() != 1 {
					t.Errorf("%s of the claim uid=%s returned %v and %v", name, suffix, receipt.GetModeration(), err)
				}
			})
		}
	}
}

func TestEveryRoomViewSaysWhetherItIsRestricted(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@member:a")
		for view := range pb.RoomView_name {
			for userID, expected := range map[string]bool{"@member:a": true, "@owner:a": false} {
				if actual := must(r.engine.GetRoomView(context.Background(), r.roomID, userID, pb.RoomView(view))).IsRestricted; actual != expected {
					t.Errorf("%v for %s has is_restricted %v", pb.RoomView(view), userID, actual)
				}
			}
		}
	})
}

func TestLevelThatCannotBeSetIsRefusedWithItsCause(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		_, err := r.setLevel("@owner:a", "@owner:a", 0)
		expectRefusalCode(t, "the change of the creator's level", err, pb.ErrorCode_ERROR_CODE_FORBIDDEN)
		for index := range limits.MaxPowerLevelCount {
			must(r.setLevel("@owner:a", fmt.Sprintf("@%d:a", index), 10))
		}
		if _, err := r.setLevel("@owner:a", "@last:a", 10); err != nil {
			expectRefusalCode(t, "one level too many", err, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED)
		}
		must(r.setLevel("@owner:a", "@0:a", 0))
	})
}
