package test

import (
	"fmt"
	"os"
	"testing"

	"github.com/rollcall/rollcall/client"
)

// restrictedHall is a town hall on two servers, with one restriction of each kind by each server's moderator.
type restrictedHall struct {
	t         *testing.T
	operators []*operator
	call      *monitoredCall
	// restrictions has one element for each call of addRestrictions.
	restrictions []hallRestrictions
}

// hallRestrictions has the targets of one addRestrictions, which are users of home.
type hallRestrictions struct {
	home                                     *operator
	banned, suspended, silenced, pardoned    string
	bannedGuestToken, revokedURL, silencedID string
}

// The test fails if this release writes a row or a mirrored record that release 0.4 cannot read, or reads as a weaker restriction.
func TestRollingUpgradeAndRollbackDuringATownHall(t *testing.T) {
	t.Parallel()
	removeDatabase := func(o *operator) { requireSuccess(o.t, os.RemoveAll(o.resolvePath("data"))) }
	// Each function prepares the database of a stopped server, with the commands of release 0.4.
	for name, prepareDatabase := range map[string]func(*operator){
		"same store":               func(*operator) {},
		"backup of release 0.4":    func(o *operator) { removeDatabase(o); o.runCommand("restore", "before-upgrade.tar") },
		"backup of this release":   func(o *operator) { removeDatabase(o); o.runCommand("restore", "after-upgrade.tar") },
		"restore from the mirrors": removeDatabase,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			previous := buildPreviousRelease(t)
			h := startRestrictedHall(t, previous)
			for _, o := range h.operators {
				o.runCommand("backup", "before-upgrade.tar")
				o.installRelease(executable)
				o.addMember(h.call, "upgraded")
				o.runCommand("doctor")
				h.addRestrictions(o, h.operators[0])
			}

			t.Log("This release restores a lost database from its mirror, and continues that log.")
			h.waitUntilMirrored()
			h.operators[0].process.Kill()
			h.operators[0].replaceDatabase()
			h.addRestrictions(h.operators[0], h.operators[1])
			h.requireRestrictions()

			for index, o := range h.operators {
				t.Log("Server", index, "returns to release 0.4.")
				h.waitUntilMirrored()
				o.runCommand("backup", "after-upgrade.tar")
				requireSuccess(t, o.process.Stop())
				o.executable = previous
				prepareDatabase(o)
				o.installRelease(previous)
				o.addMember(h.call, "downgraded")
				h.requireRestrictions()
			}

			t.Log("A second upgrade keeps what release 0.4 has written since.")
			h.addRestrictions(h.operators[1], h.operators[1])
			for _, o := range h.operators {
				o.installRelease(executable)
				o.addMember(h.call, "returned")
			}
			h.requireRestrictions()
		})
	}
}

// startRestrictedHall makes the user "chair" of each server a moderator. That of the first owns the room.
func startRestrictedHall(t *testing.T, installed string) *restrictedHall {
	north, south := startTwoOperators(t, installed)
	roomID := north.runCommand("room", "create", "Hall", "--public", "--as", "chair")
	north.runCommand("room", "set", roomID, "send_level", "0", "--as", "chair")
	north.runCommand("room", "set", roomID, "guest_rule", "direct", "--as", "chair")
	south.runCommand("room", "join", roomID, "--as", "chair")
	north.waitForSuccess("room", "power", roomID, "@chair:south.test", "50", "--as", "chair")
	south.waitForOutput("@chair:south.test 50", "room", "show", roomID, "--as", "chair")
	h := &restrictedHall{t: t, operators: []*operator{north, south}, call: startMonitoredCall(t, roomID)}
	north.addMember(h.call, "alice")
	south.addMember(h.call, "bob")
	return h
}

// addRestrictions has the chair of moderating restrict new users of home.
func (h *restrictedHall) addRestrictions(moderating, home *operator) {
	roomID, number := h.call.roomID, len(h.restrictions)
	added := hallRestrictions{home: home, banned: fmt.Sprint("banned", number), suspended: fmt.Sprint("suspended", number), silenced: fmt.Sprint("silenced", number), pardoned: fmt.Sprint("pardoned", number)}
	joinCall := func(token string) (userID string) {
		call := home.joinWithToken(roomID, token, client.JoinOptions{})
		userID = waitForMember(h.t, call, call).UserID
		moderating.waitForOutput(userID, "roster", roomID, "--as", "chair")
		return userID
	}
	moderate := func(group, command, userID string) {
		moderating.runCommand(group, command, roomID, userID, "--as", "chair")
	}

	moderate("room", "ban", joinCall(home.runCommand("token", added.banned)))
	home.runCommand("user", "suspend", joinCall(home.runCommand("token", added.suspended)))
	added.silencedID = joinCall(home.runCommand("token", added.silenced))
	moderate("stage", "silence", added.silencedID)
	pardonedID := joinCall(home.runCommand("token", added.pardoned))
	for _, command := range [][2]string{{"stage", "give"}, {"stage", "take"}, {"stage", "silence"}, {"stage", "unsilence"}, {"room", "ban"}, {"room", "unban"}} {
		moderate(command[0], command[1], pardonedID)
	}

	added.revokedURL = home.runCommand("guest", "link", roomID, "--max-uses", "2", "--as", "chair")
	added.bannedGuestToken = home.runCommand("guest", "redeem", added.revokedURL, "Heckler", "--ca-file", "certificate.pem")
	moderate("room", "ban", joinCall(added.bannedGuestToken))
	home.runCommand("guest", "revoke", roomID, added.revokedURL, "--as", "chair")
	h.restrictions = append(h.restrictions, added)
}

func (h *restrictedHall) waitUntilMirrored() {
	h.operators[0].waitForOutput("south.test true 0", "status")
	h.operators[1].waitForOutput("north.test true 0", "status")
}

func (h *restrictedHall) requireRestrictions() {
	t, roomID := h.t, h.call.roomID
	t.Helper()
	for _, added := range h.restrictions {
		home := added.home
		home.expectFailure("suspended", "room", "create", "--as", added.suspended)
		home.expectFailure("was revoked", "guest", "redeem", added.revokedURL, "Late", "--ca-file", "certificate.pem")
		for _, token := range []string{home.runCommand("token", added.banned), added.bannedGuestToken} {
			waitUntil(t, convergenceLimit, func() error {
				call, err := home.newTokenDevice(token).Join(newStepContext(t), roomID, client.JoinOptions{})
				if err == nil {
					call.Close()
				}
				return checkContains(fmt.Sprint(err), "banned")
			})
		}
		pardoned := home.joinWithToken(roomID, home.runCommand("token", added.pardoned), client.JoinOptions{})
		if own := waitForMember(t, pardoned, pardoned); !own.MaySend() {
			t.Errorf("%s has the role %v after the end of its silence", own.UserID, own.StageRole)
		}
		for _, observer := range h.call.settled {
			waitUntil(t, convergenceLimit, func() error {
				for _, member := range observer.call.GetRoster() {
					if member.UserID == added.silencedID && !member.MaySend() {
						return nil
					}
				}
				return fmt.Errorf("the roster of %s lacks %s as a silenced member", observer.name, added.silencedID)
			})
		}
	}
}
