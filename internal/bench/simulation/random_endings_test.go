package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// In each round three moderators of different levels issue rights, and then exclude, demote and reverse both on either side of a cut. The
// model has no copy of the rules. It records what any server reports as ended, and checks that the report stays true:
//
//  1. A membership with a final reason is not listed again, and its home server has ended it after the heal (P3).
//  2. A floor, an admission or a link that was refused is refused from then on, and after the heal on every server (P9).

const endingRoundCount, endingStepCount = 3, 6

var errRightReturned = errors.New("an ended right has returned")

func TestEndingSchedules(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+getReducedSeedCount(); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			simulateEndingSchedule(t, seed, func(m *endingModel) {
				for range endingRoundCount {
					m.requireNoError(m.playRound())
				}
			})
		})
	}
}

// The planted fault rolls every server back to before the ending event.
func TestEndingModelCatchesALostEnding(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		end      func(*endingModel) error
		expected error
	}{
		"membership": {func(m *endingModel) error { return m.excludeOnlyOnServerA(m.members[serverB]) }, errMembershipReturned},
		"floor":      {func(m *endingModel) error { m.links = nil; return m.changeLevel(m.chair, m.moderatorIDs[serverB], 0) }, errRightReturned},
		"link":       {func(m *endingModel) error { m.floors = nil; return m.changeLevel(m.chair, m.moderatorIDs[serverB], 0) }, errRightReturned},
		"admission":  {func(m *endingModel) error { m.links = nil; return m.banUser(m.chair, m.guests[serverB].id) }, errRightReturned},
	} {
		t.Run(name, func(t *testing.T) {
			simulateEndingSchedule(t, 1, func(m *endingModel) {
				m.issueRights()
				m.memberships = []client.MembershipID{m.members[serverB].GetMembershipID()}
				for _, server := range m.Servers {
					m.requireNoError(server.CopyData(0))
				}
				m.requireNoError(test.end(m))
				time.Sleep(time.Second)
				m.requireNoError(m.observeAllEndings())
				for _, server := range m.Servers {
					server.CutPower()
				}
				m.Network.HealAll()
				for _, server := range m.Servers {
					m.requireNoError(errors.Join(server.RestoreData(0), server.Start()))
				}
				time.Sleep(2 * limits.ConvergenceTimeout)
				if err := m.observeAllEndings(); !errors.Is(err, test.expected) {
					m.Errorf("the check returned %v, expected %v", err, test.expected)
				}
			})
		})
	}
}

func (m *endingModel) excludeOnlyOnServerA(member *device) error {
	m.cutServer(serverA)
	return callExclusions["removal"](m.guestFixture, m.chair, member.client.GetUserID())
}

// endedRight is a right or a membership, and the server that has reported its end.
type endedRight struct {
	name   string
	server int
}

type endingModel struct {
	guestFixture
	random *rand.Rand
	// moderators, moderatorIDs, members and guests are by server. issueRights replaces the members and the guests.
	moderators   []*client.Services
	moderatorIDs []string
	members      []*device
	guests       []*knocker
	// devices has all of this round. floors has those with a floor.
	devices, floors []*device
	memberships     []client.MembershipID
	links           []guestLink
	ended           map[endedRight]bool
	nameCount       int
}

// endingLevels has the levels of the moderators of serverB and serverC.
var endingLevels = map[int]int64{serverB: 75, serverC: 50}

func simulateEndingSchedule(t *testing.T, seed int64, test func(*endingModel)) {
	simulate(t, Options{Seed: seed, ServerCount: 3, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		f.createRoom()
		f.setSetting("send_level", "50")
		m := &endingModel{guestFixture: newGuestFixture(f), random: rand.New(rand.NewPCG(uint64(seed), 0xe4d)), ended: map[endedRight]bool{}}
		for server, name := range []string{creatorName, "deputy", "clerk"} {
			moderator := m.chair
			if server != serverA {
				moderator = m.addModerator(server, name)
			}
			m.moderators, m.moderatorIDs = append(m.moderators, moderator), append(m.moderatorIDs, f.formatUserID(server, name))
		}
		test(m)
	})
}

func (m *endingModel) generateName(prefix string) string {
	m.nameCount++
	return fmt.Sprint(prefix, m.nameCount)
}

// issueRights opens the room, and has each moderator create a link, admit a guest and give a floor.
func (m *endingModel) issueRights() {
	for _, d := range m.devices {
		d.Close()
	}
	m.members, m.guests, m.devices, m.floors, m.memberships, m.links = nil, nil, nil, nil, nil, nil
	m.changeSetting("guest_rule", "")
	m.changeSetting("join_call_level", "")
	m.changeJoinRule(pb.JoinRule_JOIN_RULE_PUBLIC)
	m.requireNoError(errors.Join(m.changeLevel(m.chair, m.moderatorIDs[serverB], endingLevels[serverB]), m.changeLevel(m.chair, m.moderatorIDs[serverC], endingLevels[serverC])))
	time.Sleep(time.Second)
	for server := range m.moderators {
		m.members = append(m.members, m.join(server, m.generateName("member")))
	}
	if time.Sleep(time.Second); m.random.IntN(2) == 0 {
		m.changeJoinRule(pb.JoinRule_JOIN_RULE_INVITE)
		time.Sleep(time.Second)
	}
	for server, moderator := range m.moderators {
		link, speaker := m.createLink(server, moderator, &pb.CreateGuestLinkRequest{}), m.members[(server+1)%len(m.members)]
		guest := m.redeem(link, m.generateName("guest")).knock()
		m.admit(selectRandom(m.random, m.moderators), guest)
		_, err := moderator.Stage.GiveFloor(m.Context(), &pb.GiveFloorRequest{RoomId: m.roomID, UserId: speaker.client.GetUserID(), KeepsOthers: true})
		m.requireNoError(err)
		m.links, m.guests, m.floors, m.devices = append(m.links, link), append(m.guests, guest), append(m.floors, speaker), append(m.devices, speaker, guest.enter())
	}
	for _, d := range m.devices {
		m.memberships = append(m.memberships, d.GetMembershipID())
	}
	time.Sleep(limits.GracePeriod)
}

func (m *endingModel) playRound() error {
	m.issueRights()
	m.cutServer(m.random.IntN(len(m.Servers)))
	var reversals []func() error
	for range endingStepCount {
		if index := m.random.IntN(2*len(reversals) + 1); index < len(reversals) {
			m.Logf("reversal %d returned %v", index, reversals[index]())
		} else {
			reversals = append(reversals, m.restrictRandomly())
		}
		time.Sleep(time.Duration(m.random.IntN(1500)) * time.Millisecond)
		if m.random.IntN(6) == 0 {
			m.Network.HealAll()
			m.cutServer(m.random.IntN(len(m.Servers)))
		}
		if err := m.observeEndings(); err != nil {
			return err
		}
	}
	m.Network.HealAll()
	time.Sleep(limits.ConvergenceTimeout)
	if err := m.observeAllEndings(); err != nil {
		return err
	}
	for _, reverse := range reversals {
		m.Logf("a last reversal returned %v", reverse())
	}
	time.Sleep(limits.ConvergenceTimeout)
	for right := range maps.Clone(m.ended) {
		for server := range m.Servers {
			m.ended[endedRight{right.name, server}] = true
		}
	}
	err := m.observeAllEndings()
	for _, observer := range m.devices {
		for _, subject := range m.devices {
			err = errors.Join(err, observer.verifyEndIsFinal(subject.id))
		}
	}
	return err
}

// restrictRandomly returns the reversal. Either may be refused, since its moderator may have been demoted.
func (m *endingModel) restrictRandomly() (reverse func() error) {
	server, target := m.random.IntN(len(m.moderators)), 1+m.random.IntN(len(m.moderators)-1)
	moderator, userID := m.moderators[server], selectRandom(m.random, m.devices).client.GetUserID()
	kind := selectRandom(m.random, append(slices.Sorted(maps.Keys(callExclusions)), "guest_rule", "demotion", "demotion", "demotion"))
	var err error
	switch kind {
	case "guest_rule":
		err, reverse = m.changeSettingAs(moderator, kind, "refused"), func() error { return m.changeSettingAs(moderator, kind, "") }
	case "demotion":
		server = m.random.IntN(target)
		moderator, userID = m.moderators[server], m.moderatorIDs[target]
		err, reverse = m.changeLevel(moderator, userID, 0), func() error { return m.changeLevel(moderator, userID, endingLevels[target]) }
	case "closing":
		err, reverse = callExclusions[kind](m.guestFixture, moderator, userID), func() error { return m.changeSettingAs(moderator, "join_call_level", "") }
	default:
		err, reverse = callExclusions[kind](m.guestFixture, moderator, userID), func() error { return m.unbanUser(moderator, userID) }
	}
	m.Logf("%s of %s on server %d returned %v", kind, userID, server, err)
	return reverse
}

// recordRight records one server's report, of which hasEnded and isInForce may both be false.
func (m *endingModel) recordRight(right endedRight, hasEnded, isInForce bool, violation error) error {
	if m.ended[right] && isInForce {
		return fmt.Errorf("%w: %s on server %d", violation, right.name, right.server)
	}
	if hasEnded {
		m.ended[right] = true
	}
	return nil
}

func (m *endingModel) observeEndings() (failure error) {
	for server := range m.Servers {
		for _, id := range m.memberships {
			state := m.readMembershipState(server, id)
			hasEnded := isFinalReason(state.LeaveReason)
			failure = errors.Join(failure, m.recordRight(endedRight{fmt.Sprint("membership ", id), server}, hasEnded, state.IsListed, errMembershipReturned))
		}
		for _, speaker := range m.floors {
			state := m.readMembershipState(server, speaker.GetMembershipID())
			failure = errors.Join(failure, m.recordRight(endedRight{"floor of " + speaker.id, server}, state.IsListed && !state.MaySend, state.IsListed && state.MaySend, errRightReturned))
		}
	}
	for _, link := range m.links {
		_, err := m.tryRedeem(link, "probe")
		failure = errors.Join(failure, m.recordRight(endedRight{"link " + link.LinkId, link.server}, getDenialCause(err) == denialLinkRevoked, err == nil, errRightReturned))
	}
	return failure
}

// observeAllEndings adds the admissions. The servers must agree, since a revoked event returns an admission that it has suspended.
func (m *endingModel) observeAllEndings() error {
	failure := m.observeEndings()
	for _, guest := range m.guests {
		probe := m.startDevice(deviceOptions{server: guest.server, id: m.generateName("probe"), user: guest.user})
		ctx, cancel := context.WithTimeout(m.Context(), limits.ConvergenceTimeout)
		_, err := probe.WaitJoined(ctx)
		if cancel(); err == nil {
			probe.hangUp()
		}
		probe.Close()
		isRefused := getDenialCause(err) != pb.DenialCause_DENIAL_CAUSE_UNSPECIFIED
		failure = errors.Join(failure, m.recordRight(endedRight{"admission of " + guest.name, guest.server}, isRefused, err == nil, errRightReturned))
	}
	return failure
}
