package core

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var removalActions = map[string]func(e *Engine, roomID, typedID string) (*pb.Receipt, error){
	"ban": func(e *Engine, roomID, typedID string) (*pb.Receipt, error) {
		return e.ChangeMember(context.Background(), roomID, "@owner:a", typedID, requests.ActionBan, "")
	},
	"kick": func(e *Engine, roomID, typedID string) (*pb.Receipt, error) {
		return e.ChangeMember(context.Background(), roomID, "@owner:a", typedID, requests.ActionLeave, "")
	},
	"removal": func(e *Engine, roomID, typedID string) (*pb.Receipt, error) {
		return e.RemoveFromCall(context.Background(), roomID, "@owner:a", typedID, "")
	},
	"suspension": func(e *Engine, _, typedID string) (*pb.Receipt, error) {
		return e.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: typedID, IsDenied: true})
	},
}

func TestModerationResolvesTheUserIDOrNamesTheMismatch(t *testing.T) {
	for name, remove := range removalActions {
		for _, test := range []struct {
			user, typedID string
			isRefused     bool
		}{
			{"dora", "@dora:a", false}, {"zoë", "@zoë:a", false}, {"zo=c3=ab", "@zo=c3=ab:a", false},
			{"zo=c3=ab", "@zoë:a", false}, {"urn=3a42", "@urn:42:a", false}, {"Ann=20Lee", "@Ann Lee:a", false}, {"YQ=3d=3d", "@YQ==:a", false},
			{"8f1c2a-dora", "@8F1C2A-dora:a", true}, {"McKay", "@mckay:a", true}, {"zo=c3=ab", "@ZOË:a", true},
			{"zo=c3=ab", "@zoe\u0308:a", true}, {"zo=c3=ab", "@zo=C3=AB:a", true},
		} {
			runFederation(t, []string{"a"}, func(f *testFederation) {
				a := f.servers["a"]
				roomID := a.createRoom()
				target := a.join(test.user, roomID)
				time.Sleep(time.Second)
				receipt, err := remove(a.engine, roomID, test.typedID)
				time.Sleep(time.Second)
				result, remaining := receipt.GetModeration(), a.listUsers(roomID)
				if test.isRefused {
					if err == nil || !strings.Contains(err.Error(), target.userID+" differs") {
						t.Errorf("%s of %s returned %v, expected a refusal that names %s", name, test.typedID, err, target.userID)
					}
				} else if len(remaining) > 0 || result.GetEndedMembershipCount() != 1 || !slices.Equal(result.GetUserIds(), []string{target.userID}) {
					t.Errorf("%s of %s returned %v and %v, and left %v in the call", name, test.typedID, result, err, remaining)
				}
			})
		}
	}
}

func TestExclusionOfAnUnknownUserCoversEachLoginID(t *testing.T) {
	for name, lift := range map[string]func(e *Engine, roomID string) (*pb.Receipt, error){
		"ban": func(e *Engine, roomID string) (*pb.Receipt, error) {
			return e.ChangeMember(context.Background(), roomID, "@owner:a", "@zoë:a", requests.ActionUnban, "")
		},
		"suspension": func(e *Engine, _ string) (*pb.Receipt, error) {
			return e.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: "@zoë:a"})
		},
	} {
		runFederation(t, []string{"a"}, func(f *testFederation) {
			a := f.servers["a"]
			roomID := a.createRoom()
			expectAdmission := func(expected bool) {
				for _, userID := range []string{"@zoë:a", "@zo=c3=ab:a"} {
					if _, err := a.engine.JoinRoom(context.Background(), roomID, userID); (err == nil) != expected {
						t.Errorf("%s: JoinRoom of %s returned %v, expected admission to be %v", name, userID, err, expected)
					}
				}
			}
			if result := must(removalActions[name](a.engine, roomID, "@zoë:a")).Moderation; result.GetIsKnownUser() || result.GetEndedMembershipCount() != 0 {
				t.Errorf("%s of an unknown user returned %v", name, result)
			}
			expectAdmission(false)
			must(lift(a.engine, roomID))
			expectAdmission(true)
		})
	}
}

func TestModerationThatCanAffectNobodyIsRefused(t *testing.T) {
	runFederation(t, []string{"a"}, func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		a.join("dora", roomID)
		time.Sleep(time.Second)
		if _, err := removalActions["kick"](a.engine, roomID, "@dorra:a"); err == nil {
			t.Error("the kick of a user who was never in the room succeeded")
		}
		if _, err := a.engine.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: "@dora:a", DeviceId: "Phone", IsDenied: true}); err == nil {
			t.Error("the revocation of Phone succeeded while phone is in the call")
		}
		if result := must(a.engine.RemoveFromCall(context.Background(), roomID, "@owner:a", "", "")).Moderation; result.GetEndedMembershipCount() != 1 {
			t.Errorf("the end of the call returned %v, expected 1 ended membership", result)
		}
	})
}
