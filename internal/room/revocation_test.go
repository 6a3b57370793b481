package room

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
)

// conflictCase adds events to a new history after base, and returns those whose effect the state must have and lack.
type conflictCase func(h *history, base int) (held, lost []int)

var conflictCases = map[string]conflictCase{
	"lock after a lower moderator's unlock": func(h *history, base int) (held, lost []int) {
		base = h.sendStep(opInvite, 0, 5, h.sendStep(opUnlock, 2, 0, base))
		return []int{h.sendStep(opJoin, 5, 5, base), h.sendStep(opLock, 0, 0, base)}, nil
	},
	"ban by a moderator who returned before a lock": func(h *history, base int) (held, lost []int) {
		base = h.sendStep(opJoin, 1, 1, h.sendStep(opLeave, 1, 1, h.sendLevel(2, 4, 10, base)))
		base = h.sendStep(opInvite, 0, 5, h.sendStep(opLock, 0, 0, base))
		return []int{h.sendStep(opJoin, 5, 5, base), h.sendStep(opBan, 1, 2, base)}, nil
	},
	"old fork before a lock and a demotion": func(h *history, base int) (held, lost []int) {
		joined := h.sendStep(opJoin, 5, 5, base)
		banned := h.sendStep(opBan, 2, 4, joined)
		h.sendLevel(0, 2, 0, h.sendStep(opLock, 0, 0, banned))
		return []int{joined, banned}, []int{h.sendStep(opJoin, 6, 6, base)}
	},
	"join during an invite and a lock": func(h *history, base int) (held, lost []int) {
		return []int{h.sendStep(opLock, 0, 0, h.sendStep(opInvite, 0, 5, base)), h.sendStep(opJoin, 5, 5, base)}, []int{h.sendStep(opJoin, 6, 6, base)}
	},
	"join during a lock and an invite that arrives last": func(h *history, base int) (held, lost []int) {
		joined, locked := h.sendStep(opJoin, 5, 5, base), h.sendStep(opLock, 0, 0, base)
		h.sendLevel(0, 4, 20, h.sendLevel(0, 4, 10, joined, locked))
		h.sendStep(opInvite, 2, 5, locked)
		return []int{joined, locked}, nil
	},
	"join during a lock and a revoked invite": func(h *history, base int) (held, lost []int) {
		joined := h.sendStep(opJoin, 5, 5, base)
		return []int{h.sendStep(opLock, 0, 0, h.sendStep(opInvite, 4, 5, base)), h.sendStep(opBan, 2, 4, base)}, []int{joined}
	},
	"joins during a lock that invite each other": func(h *history, base int) (held, lost []int) {
		first, second := h.sendStep(opJoin, 5, 5, base), h.sendStep(opJoin, 6, 6, base)
		return []int{h.sendStep(opLock, 0, 0, base)}, []int{first, second, h.sendStep(opInvite, 5, 6, first), h.sendStep(opInvite, 6, 5, second)}
	},
	"ban during promotions of its sender and its target": func(h *history, base int) (held, lost []int) {
		return []int{h.sendLevel(0, 4, 50, h.sendLevel(0, 2, 100, base)), h.sendStep(opBan, 2, 4, base)}, nil
	},
	"ban during demotions of its sender and its target": func(h *history, base int) (held, lost []int) {
		return []int{h.sendLevel(0, 2, 0, h.sendLevel(0, 1, 50, base)), h.sendStep(opBan, 1, 2, base)}, nil
	},
	"ban during a promotion of its target and a reversed one of its sender": func(h *history, base int) (held, lost []int) {
		return []int{h.sendLevel(0, 2, 50, h.sendLevel(0, 4, 50, h.sendLevel(0, 2, 100, base)))}, []int{h.sendStep(opBan, 2, 4, base)}
	},
	"kick that would revoke its own grant": func(h *history, base int) (held, lost []int) {
		return []int{h.sendLevel(2, 2, 0, h.sendLevel(0, 1, 50, base))}, []int{h.sendStep(opKick, 1, 2, base)}
	},
	"ban that would revoke one of its two grants": func(h *history, base int) (held, lost []int) {
		base = h.sendLevel(0, 2, 75, base)
		return []int{h.sendStep(opBan, 1, 2, base)}, []int{h.sendLevel(2, 2, 0, h.sendLevel(0, 1, 75, h.sendLevel(0, 2, 50, base)))}
	},
	"kick against ban": func(h *history, base int) (held, lost []int) {
		return []int{h.sendStep(opBan, 2, 4, base)}, []int{h.sendStep(opKick, 3, 4, base)}
	},
	"kick after a revoked unban": func(h *history, base int) (held, lost []int) {
		banned := h.sendStep(opBan, 0, 4, base)
		h.sendLevel(0, 2, 0, banned)
		return []int{banned}, []int{h.sendStep(opKick, 3, 4, h.sendStep(opJoin, 4, 4, h.sendStep(opUnban, 2, 4, banned)))}
	},
	"unban of a revoked ban": func(h *history, base int) (held, lost []int) {
		h.sendLevel(0, 2, 0, base)
		return nil, []int{h.sendStep(opUnban, 3, 4, h.sendStep(opBan, 2, 4, base))}
	},
	"levels of different users": func(h *history, base int) (held, lost []int) {
		return []int{h.sendLevel(0, 2, 0, base), h.sendLevel(1, 4, 10, base)}, nil
	},
	"demotion against promotion": func(h *history, base int) (held, lost []int) {
		return []int{h.sendLevel(1, 2, 0, base)}, []int{h.sendLevel(0, 2, 75, base)}
	},
	"repeated level against a promotion": func(h *history, base int) (held, lost []int) {
		return []int{h.sendLevel(0, 4, 0, base)}, []int{h.sendLevel(1, 4, 70, base)}
	},
	"repeated level of a superior against its promotion": func(h *history, base int) (held, lost []int) {
		return []int{h.sendLevel(0, 1, 200, base)}, []int{h.sendLevel(2, 1, 100, base)}
	},
	"repeated level backdated before a promotion above its sender": func(h *history, base int) (held, lost []int) {
		return []int{h.sendLevel(0, 4, 100, base)}, []int{h.sendLevel(2, 4, 0, base)}
	},
	"lock against another moderator's later unlock": func(h *history, base int) (held, lost []int) {
		return []int{h.sendStep(opLock, 2, 0, base)}, []int{h.sendStep(opUnlock, 3, 0, base)}
	},
	"join during a lock that has ended": func(h *history, base int) (held, lost []int) {
		return []int{h.sendStep(opUnlock, 0, 0, h.sendStep(opLock, 0, 0, base)), h.sendStep(opJoin, 5, 5, base)}, nil
	},
	"unlock after a dropped join": func(h *history, base int) (held, lost []int) {
		joined := h.sendStep(opJoin, 5, 5, base)
		unlocked := h.sendStep(opUnlock, 0, 0, h.sendStep(opLock, 0, 0, base), joined)
		return []int{unlocked, h.sendStep(opInvite, 4, 6, joined)}, []int{joined}
	},
	"creator builds on a revoked ban": func(h *history, base int) (held, lost []int) {
		demoted, banned := h.sendLevel(1, 2, 0, base), h.sendStep(opBan, 2, 4, base)
		return []int{demoted, h.sendStep(opLock, 0, 0, banned)}, []int{banned}
	},
	"crossed demotions": func(h *history, base int) (held, lost []int) {
		first, second := h.sendStep(opBan, 2, 5, base), h.sendStep(opBan, 3, 6, base)
		return []int{h.sendLevel(0, 3, 0, first), h.sendLevel(1, 2, 0, second)}, []int{first, second}
	},
	"revoked ancestor of every head": func(h *history, base int) (held, lost []int) {
		demoted, banned := h.sendLevel(0, 2, 0, base), h.sendStep(opBan, 2, 4, base)
		return []int{h.sendStep(opJoin, 5, 5, demoted, banned), h.sendStep(opJoin, 6, 6, banned)}, []int{banned}
	},
	"ban by the target of a revoked promotion": func(h *history, base int) (held, lost []int) {
		h.sendLevel(0, 2, 0, base)
		return nil, []int{h.sendStep(opBan, 4, 5, h.sendLevel(2, 4, 50, base))}
	},
	"ban by the target of a revoked unban": func(h *history, base int) (held, lost []int) {
		base = h.sendStep(opBan, 0, 2, base)
		h.sendLevel(0, 1, 0, base)
		return []int{base}, []int{h.sendStep(opBan, 2, 4, h.sendStep(opJoin, 2, 2, h.sendStep(opUnban, 1, 2, base)))}
	},
	"backdated ban and unban": func(h *history, base int) (held, lost []int) {
		banned := h.sendStep(opBan, 0, 4, base)
		return []int{banned}, []int{h.sendStep(opJoin, 4, 4, h.sendStep(opUnban, 2, 4, h.sendStep(opBan, 2, 4, base)))}
	},
	"join after a ban that a revoked demotion had dropped": func(h *history, base int) (held, lost []int) {
		banned := h.sendStep(opBan, 2, 5, base)
		h.sendLevel(0, 1, 0, banned)
		return []int{banned}, []int{h.sendStep(opJoin, 5, 5, banned, h.sendLevel(1, 2, 0, base))}
	},
	"backdated lock": func(h *history, base int) (held, lost []int) {
		h.sendStep(opLock, 2, 0, base)
		return []int{h.sendStep(opBan, 5, 4, h.sendLevel(0, 5, 100, h.sendStep(opJoin, 5, 5, base)))}, nil
	},
	"backdated leave of an inviter": func(h *history, base int) (held, lost []int) {
		base = h.sendStep(opLock, 0, 0, base)
		h.sendStep(opLeave, 4, 4, base)
		joined := h.sendStep(opJoin, 5, 5, h.sendStep(opInvite, 4, 5, base))
		return []int{joined, h.sendStep(opBan, 5, 6, h.sendLevel(0, 5, 100, joined))}, nil
	},
	"ban backdated before a promotion": func(h *history, base int) (held, lost []int) {
		return []int{h.sendStep(opBan, 4, 6, h.sendLevel(0, 4, 100, base))}, []int{h.sendStep(opBan, 2, 4, base)}
	},
	"ban backdated before a self-demotion": func(h *history, base int) (held, lost []int) {
		return []int{h.sendLevel(2, 2, 0, base)}, []int{h.sendStep(opBan, 2, 4, base)}
	},
	"self-demotion backdated before an unban": func(h *history, base int) (held, lost []int) {
		base = h.sendStep(opBan, 3, 4, base)
		h.sendLevel(2, 2, 0, base)
		return []int{h.sendStep(opBan, 4, 6, h.sendLevel(0, 4, 100, h.sendStep(opJoin, 4, 4, h.sendStep(opUnban, 2, 4, base))))}, nil
	},
	"mutual bans": func(h *history, base int) (held, lost []int) {
		return []int{h.sendStep(opBan, 2, 1, h.sendLevel(0, 2, 200, base))}, []int{h.sendStep(opBan, 1, 2, base)}
	},
	"ban of a moderator that revokes its concurrent ban": func(h *history, base int) (held, lost []int) {
		return []int{h.sendStep(opBan, 2, 3, h.sendLevel(1, 3, 0, base))}, []int{h.sendStep(opBan, 3, 4, base)}
	},
	"lock and ban that would revoke each other": func(h *history, base int) (held, lost []int) {
		base = h.sendLevel(0, 5, 100, base)
		joined := h.sendStep(opJoin, 5, 5, base)
		return []int{joined, h.sendStep(opBan, 5, 2, joined)}, []int{h.sendStep(opLock, 2, 0, base)}
	},
	"demotion against its target's change of a level": func(h *history, base int) (held, lost []int) {
		base = h.sendLevel(0, 3, 75, base)
		return []int{h.sendLevel(1, 3, 0, base)}, []int{h.sendLevel(3, 2, 0, base)}
	},
}

func TestConcurrentEventsOfVersion3(t *testing.T) {
	for name, addEvents := range conflictCases {
		for _, roomVersion := range []uint32{event.RoomVersion, event.RoomVersion3} {
			t.Run(fmt.Sprintf("%s/created with version %d", name, roomVersion), func(t *testing.T) {
				h := newHistory(t, roomVersion)
				if roomVersion == event.RoomVersion {
					h.base = h.sendStep(opUpgrade, 4, 0, h.base)
				}
				held, lost := addEvents(h, h.base)
				h.expectEffects(held, lost)
			})
		}
	}
}

func (h *history) expectEffects(held, lost []int) {
	h.t.Helper()
	values := readValues(h.Graph)
	for _, index := range slices.Concat(held, lost) {
		if key, value := h.steps[index].getEffect(); (values[key] == value) != slices.Contains(held, index) {
			h.t.Fatalf("event %d (%s) sets key %d to %d, which is %d; expected effects of %v and none of %v", index, h.steps[index].operation, key, value, values[key], held, lost)
		}
	}
}

// A server that was cut off during the upgrade writes events of version 2.
func TestUpgradeAppliesToConcurrentEvents(t *testing.T) {
	h := newHistory(t, event.RoomVersion)
	joined := h.sendStep(opJoin, 5, 5, h.base)
	banned := h.sendStep(opBan, 2, 4, joined)
	demoted := h.sendLevel(0, 2, 0, h.sendStep(opLock, 0, 0, banned))
	h.sendStep(opUpgrade, 0, 0, demoted)
	lateJoin, lateBan, lateLevel := h.sendStep(opJoin, 6, 6, h.base), h.sendStep(opBan, 2, 5, h.base), h.sendLevel(1, 3, 10, h.base)
	h.sendStep(opUpgrade, 1, 0, lateJoin, lateBan, lateLevel)
	h.expectEffects([]int{joined, banned, demoted, lateLevel}, []int{lateJoin, lateBan})
}

func TestBackdatedUpgradeShieldsNoEvent(t *testing.T) {
	h := newHistory(t, event.RoomVersion)
	demoted := h.sendLevel(0, 2, 0, h.sendStep(opUpgrade, 0, 0, h.base))
	banned := h.sendStep(opBan, 2, 4, h.base)
	h.sendStep(opUpgrade, 2, 0, banned)
	h.expectEffects([]int{demoted}, []int{banned})
}

func TestUpgradeNeedsAMemberAndVersion2(t *testing.T) {
	f := newFixture(t)
	expectError(t, f.Authorize(NewUpgradeBody(nonMember, event.RoomVersion3)), "not joined")
	f.send(NewUpgradeBody(member, event.RoomVersion3))
	expectError(t, f.Authorize(NewUpgradeBody(member, event.RoomVersion3)), "version 3 already")
}

func TestLaterCallRemovalReplacesAnEarlierOneOfALowerLevel(t *testing.T) {
	h, second := newHistory(t, event.RoomVersion3), event.MembershipID{2}
	h.send(removeDevices(historyUsers[2], "", 1))
	promotion := h.BuildLevelChange(historyUsers[2], 100)
	promotion.Sender = creator
	base := h.send(promotion)
	h.send(removeDevices(historyUsers[2], "", second.GetPrefix()))
	h.sendAt(join(nonMember), base)
	if h.GetRemovalReason(creator, second) == 0 {
		t.Error("the second end of the call has no effect")
	}
}

func TestLevelsAboveTheLimitOfOneEventCanBeLowered(t *testing.T) {
	f := newEmptyFixtureOfVersion(t, event.RoomVersion3)
	head := f.send(join(creator))
	for index := range limits.MaxPowerLevelCount + 2 {
		userID := fmt.Sprintf("@user%d:b", index)
		head = f.sendAt(setIntent(setUserLevels(creator, map[string]int64{userID: 1}), intentPromote, userID), head)
	}
	expected, demotion := f.GetPowerLevels().Users, f.BuildLevelChange("@user0:b", 0)
	demotion.Sender = creator
	f.send(demotion)
	if delete(expected, "@user0:b"); len(expected) != limits.MaxPowerLevelCount+1 || !maps.Equal(f.GetPowerLevels().Users, expected) {
		t.Errorf("%d users have a level, expected %d", len(f.GetPowerLevels().Users), limits.MaxPowerLevelCount+1)
	}
}

func TestOverlappingBansCostTimeInProportionToTheRoom(t *testing.T) {
	var stepCounts []int
	for _, eventCount := range []int{1000, 4000} {
		f := newFixture(t)
		f.send(NewUpgradeBody(creator, event.RoomVersion3))
		f.sendJoinsAndBans(eventCount, 40)
		stepCounts = append(stepCounts, f.GetStepCount())
	}
	if stepCounts[1] > 6*stepCounts[0] {
		t.Errorf("1,000 and 4,000 events took %v steps, expected at most 6 times as many", stepCounts)
	}
}
