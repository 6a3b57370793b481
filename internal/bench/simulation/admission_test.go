package simulation

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/bench/limiter"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
	"github.com/rollcall/rollcall/test/slow"
)

var pastAttendeeCount = flag.Int("past-attendee-count", 15_000, "past attendees of the room in which a server's first join is timed")

// thinLinkBytesPerSecond is 3.3 Mbit/s, which P5 requires for a hall of 2,000 senders.
const thinLinkBytesPerSecond = 3_300_000 / 8

// addPastAttendees has users of serverA and serverB, two to one, join the call and hang up.
func (f *fixture) addPastAttendees(attendeeCount int) {
	var group errgroup.Group
	group.SetLimit(8)
	for index := range attendeeCount {
		group.Go(func() error {
			return driver.AttendCall(f.Context(), f.Federation, []int{serverA, serverA, serverB}[index%3], fmt.Sprint("past", index), f.roomID)
		})
	}
	f.requireNoError(group.Wait())
}

// timeFirstJoin returns how long the first user of serverC takes over a thin link until it and a call of two decrypt each other.
func (f *fixture) timeFirstJoin(bytesPerSecond int) time.Duration {
	first, second := f.join(serverA, "first"), f.join(serverB, "second")
	time.Sleep(15 * time.Second)
	f.degradeLinks(serverC, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: bytesPerSecond})
	startedAt := time.Now()
	members := []*device{first, second, f.startDevice(deviceOptions{server: serverC, id: "newcomer"})}
	for verifyMedia(members, members) != nil && time.Since(startedAt) < time.Minute {
		time.Sleep(10 * time.Millisecond)
	}
	duration := time.Since(startedAt)
	f.Logf("the first join took %v", duration)
	// The past attendees' events follow in the background.
	f.requireThroughout(20*time.Second, func() error { return verifyMedia(members, members) })
	return duration
}

// P5. A room of version 3 has a join of each past attendee, all of which a server fetches before its first user joins.
func TestFirstJoinOfAServerAfterManyPastAttendees(t *testing.T) {
	slow.SkipIfShort(t)
	for roomVersion, limit := range map[uint32]time.Duration{event.RoomVersion3: 10 * time.Second, event.RoomVersion4: time.Second} {
		t.Run(fmt.Sprint("version=", roomVersion), func(t *testing.T) {
			simulate(t, Options{ServerCount: 3, RoundTrip: defaultRoundTrip, MinimumRoomVersion: roomVersion}, func(f *fixture) {
				f.createRoom()
				f.addPastAttendees(*pastAttendeeCount)
				if duration := f.timeFirstJoin(thinLinkBytesPerSecond); duration > limit {
					f.Errorf("the first join took %v, expected at most %v", duration, limit)
				}
			})
		})
	}
}

// simulateLinkedServers runs test in a room with a member on each of the first two of four servers, which are all linked.
func simulateLinkedServers(t *testing.T, test func(f *fixture, members []*device)) {
	simulateRoom(t, 4, func(f *fixture) {
		for server, s := range f.Servers {
			s.SetSyncDelay(0)
			f.join(server, fmt.Sprint("linker", server))
		}
		f.createRoom()
		members := []*device{f.join(serverA, "a"), f.join(serverB, "b")}
		time.Sleep(time.Second)
		test(f, members)
	})
}

func TestIntroductionSavesAFirstJoinHalfARoundTrip(t *testing.T) {
	simulateLinkedServers(t, func(f *fixture, members []*device) {
		members = append(members, f.startDevice(deviceOptions{server: serverC, id: "c", latency: time.Microsecond}))
		time.Sleep(defaultRoundTrip * 7 / 4)
		f.requireNoError(members[2].verifyResumed())
		if roster := members[2].listRoster(); len(roster) != len(members) {
			f.Errorf("the roster is %v, expected the member of serverB too, before its answer to the newcomer could have arrived", roster)
		}
		f.waitUntil(time.Second, f.verifyCall(members...))
	})
}

func TestIntroductionConnectsServersThatEnterTogether(t *testing.T) {
	simulateLinkedServers(t, func(f *fixture, _ []*device) {
		joiners := []*device{
			f.startDevice(deviceOptions{server: serverC, id: "c", latency: time.Microsecond}),
			f.startDevice(deviceOptions{server: serverC + 1, id: "d", latency: time.Microsecond}),
		}
		time.Sleep(defaultRoundTrip * 11 / 4)
		f.requireNoError(verifyMedia(joiners, joiners))
	})
}

var pastGuestCount = flag.Int("past-guest-count", 1000, "past guests, and as many other attendees, of the room in which a server's first join is timed")

// addPastGuests has the chair admit guests of links in groups of 100, who then join the call and hang up.
func (f guestFixture) addPastGuests(guestCount int, links ...guestLink) {
	const groupSize = 100
	forEachGuest := func(guests []*pb.RedeemGuestLinkResponse, step func(index int, link guestLink) error) {
		var group errgroup.Group
		group.SetLimit(8)
		for index := range guests {
			group.Go(func() error { return step(index, links[index%len(links)]) })
		}
		f.requireNoError(group.Wait())
	}
	for addedCount := 0; addedCount < guestCount; addedCount += groupSize {
		guests := make([]*pb.RedeemGuestLinkResponse, min(groupSize, guestCount-addedCount))
		forEachGuest(guests, func(index int, link guestLink) (err error) {
			if guests[index], err = driver.RedeemGuestLink(f.Context(), f.Federation, link.server, f.roomID, link.Secret, "Resident"); err == nil {
				endpoint := f.GetEndpoint(link.server)
				knocker := rollcallv1connect.NewGuestServiceClient(cluster.BearerClient{Client: endpoint.HTTPClient, Token: guests[index].Token}, endpoint.URL)
				_, err = knocker.WatchAdmission(f.Context(), &pb.WatchAdmissionRequest{RoomId: f.roomID, ReturnsAtOnce: true})
			}
			return err
		})
		time.Sleep(time.Second)
		admitted, err := f.chair.Guests.AdmitKnocks(f.Context(), &pb.AdmitKnocksRequest{RoomId: f.roomID, All: true})
		if f.requireNoError(err); int(admitted.Count) != len(guests) {
			f.Fatalf("the chair has admitted %d guests after %d others, expected %d", admitted.Count, addedCount, len(guests))
		}
		forEachGuest(guests, func(index int, link guestLink) error {
			return driver.AttendCallWithToken(f.Context(), f.Federation, link.server, guests[index].UserId, guests[index].Token, f.roomID)
		})
	}
}

// P5. No end of the call and no expiry removes the admissions first.
func TestFirstJoinOfAServerAfterManyPastGuests(t *testing.T) {
	slow.SkipIfShort(t)
	simulateGuests(t, func(f guestFixture) {
		chairLink, clerkLink := f.createChairLink(), f.createLink(serverB, f.addModerator(serverB, "clerk"), &pb.CreateGuestLinkRequest{})
		f.addPastAttendees(*pastGuestCount)
		eventCount := f.countControlEvents()
		f.addPastGuests(*pastGuestCount, chairLink, chairLink, clerkLink)
		if count := f.countControlEvents(); count != eventCount {
			f.Errorf("the room has %d control events, expected %d as before the guests", count, eventCount)
		}
		duration := f.timeFirstJoin(thinLinkBytesPerSecond)
		if f.Logf("the first join took %v with %d past guests and as many other attendees", duration, *pastGuestCount); duration > time.Second {
			f.Error("expected at most 1s")
		}
	})
}

const gatedJoinCount = 3

// playLimiterdJoins runs a scenario of 30 s whose joins are due at time 0, and are admitted from openAt on.
func (f *fixture) playLimiterdJoins(openAt time.Duration) *driver.Result {
	s, err := scenario.Parse([]byte(`{"seed": 1, "duration_s": 30, "servers": {"count": 1},
		"call_groups": [{"name": "gated", "count": 1, "devices": 3, "phases": [{"at_s": 0, "action": "join"}]}]}`))
	f.requireNoError(err)
	planned, err := plan.New(s)
	f.requireNoError(err)
	joinLimiter := limiter.New(limiter.Policy{MaxGroupSize: 1}, func() {})
	defer time.AfterFunc(openAt, joinLimiter.Suspend()).Stop()
	calls, err := driver.New(driver.Options{Plan: planned, Calls: planned.Calls, Environment: f.Federation, Clock: &f.Clock, JoinLimiter: joinLimiter})
	f.requireNoError(err)
	defer calls.Close()
	f.Clock.SetStart(time.Now())
	f.requireNoError(calls.Prepare(f.Context()))
	result, err := calls.Run(f.Context())
	f.requireNoError(err)
	return result
}

func TestWaitAtTheJoinLimiterCountsAsLatencyAndLag(t *testing.T) {
	simulate(t, Options{ServerCount: 1}, func(f *fixture) {
		const delay = 12 * time.Second
		result := f.playLimiterdJoins(delay)
		for name, histogram := range map[string]*check.Histogram{"JoinToDecrypt": &result.MergeChecks().JoinToDecrypt, "ScheduleLag": &result.ScheduleLag} {
			if summary := histogram.Summarize(); summary.Count != gatedJoinCount || summary.P50 < float64(delay.Milliseconds()) {
				f.Errorf("%s is %+v, expected %d samples of at least %v", name, summary, gatedJoinCount, delay)
			}
		}
	})
}

func TestJoinsThatTheLimiterNeverAdmitsAreIncomplete(t *testing.T) {
	simulate(t, Options{ServerCount: 1}, func(f *fixture) {
		result := f.playLimiterdJoins(time.Hour)
		if count, lag := result.MergeChecks().IncompleteJoinCount, result.ScheduleLag.Summarize(); count != gatedJoinCount || lag.Count != gatedJoinCount {
			f.Errorf("IncompleteJoinCount is %d and ScheduleLag has %d samples, expected %d of each", count, lag.Count, gatedJoinCount)
		}
	})
}

// The default of max_devices_per_user is 32.
func TestScenarioAboveADefaultLimitHasNoRefusedJoin(t *testing.T) {
	simulateScenarioFile(t, `{"name": "one-user", "seed": 1, "duration_s": 20, "servers": {"count": 1}, "call_groups": [
		{"name": "call", "count": 1, "devices": 34, "devices_per_user": 34, "servers_per_call": 1, "sender_fraction": 0.05,
		 "phases": [{"at_s": 0, "action": "join", "over_s": 2}]}]}`)
}

func TestLiftedDenialForbidsARejoinWithAnExpiredToken(t *testing.T) {
	for name, test := range map[string]struct {
		user, deviceID string
		expected       pb.ErrorCode
	}{
		"user":         {"a", "", pb.ErrorCode_ERROR_CODE_UNAVAILABLE},
		"device":       {"a", "a", pb.ErrorCode_ERROR_CODE_UNAVAILABLE},
		"other device": {user: "a", deviceID: "b"},
		"other user":   {user: "b"},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 1, func(f *fixture) {
				d := f.connectRawDevice(serverA, "a")
				if refusal := d.request(f.newJoin(1)); refusal != nil {
					f.Fatalf("the join got %v", refusal)
				}
				f.requireNoError(f.Servers[serverA].SetClockOffset(366 * 24 * time.Hour)) // The token lasts 365 days.
				time.Sleep(limits.MaxLeaseDelay + time.Second)
				for _, isDenied := range []bool{true, false} {
					request := &pb.SetAccessRequest{UserId: f.formatUserID(serverA, test.user), DeviceId: test.deviceID, IsDenied: isDenied}
					_, err := f.newOperatorClient(serverA).SetAccess(f.Context(), request)
					f.requireNoError(err)
				}
				time.Sleep(time.Second)
				rejoin := f.newJoin(2)
				rejoin.GetJoin().IsRejoin, rejoin.GetJoin().PreviousPublicKey = true, newPublicKey(1)
				_ = d.send(rejoin) // If the server has closed the connection, readReply returns its reason.
				if reply := d.readReply(); reply.GetError().GetCode() != test.expected {
					f.Errorf("the rejoin got %v, expected the code %v", reply, test.expected)
				}
			})
		})
	}
}

func TestDenialThatANodeMissedForbidsARejoinWithAnExpiredToken(t *testing.T) {
	for name, rejoinDelay := range map[string]time.Duration{"before the link ends": 0, "after the next link": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			simulate(t, Options{ServerCount: 1, NodeCounts: []int{3}}, func(base *fixture) {
				f := &nodeFixture{fixture: base, nodes: base.Servers[serverA].Nodes}
				f.createRoom()
				time.Sleep(limits.ResumeGrace)
				home := f.nodes[0] // It has the raw device.
				if f.findLeaderNode() == home {
					f.restartLeader()
					time.Sleep(10 * time.Second)
				}
				leader := f.findLeaderNode()
				d := f.connectRawDevice(serverA, "a")
				if refusal := d.request(f.newJoin(1)); refusal != nil || leader == home {
					f.Fatalf("the join got %v, and %s leads", refusal, leader.Name)
				}
				f.requireNoError(home.SetClockOffset(366 * 24 * time.Hour)) // The token lasts 365 days.
				time.Sleep(limits.MaxLeaseDelay + time.Second)
				f.Network.Cut(home.Name, leader.Name)
				admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: leader.httpClient, Token: leader.identity.Secrets.AdminToken}, leader.URL)
				for _, isDenied := range []bool{true, false} {
					_, err := admin.SetAccess(f.Context(), &pb.SetAccessRequest{UserId: f.formatUserID(serverA, "a"), IsDenied: isDenied})
					f.requireNoError(err)
				}
				leader.CutPower()
				time.Sleep(rejoinDelay)
				rejoin := f.newJoin(2)
				rejoin.GetJoin().IsRejoin, rejoin.GetJoin().PreviousPublicKey = true, newPublicKey(1)
				if refusal := d.request(rejoin); refusal.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
					f.Errorf("the rejoin got %v, expected UNAVAILABLE", refusal)
				}
			})
		})
	}
}

func TestDeviceLearnsOfABanThatWasLiftedWhileItWasOffline(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		rooms, userID := f.newRoomClient(serverA, creatorName), f.formatUserID(serverB, "target")
		target := f.join(serverB, "target")
		time.Sleep(time.Second)
		target.disconnect()
		_, banErr := rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID, Reason: "spam"})
		_, unbanErr := rooms.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
		_, lockErr := rooms.SetJoinRule(f.Context(), &pb.SetJoinRuleRequest{RoomId: f.roomID, JoinRule: pb.JoinRule_JOIN_RULE_INVITE})
		f.requireNoError(errors.Join(banErr, unbanErr, lockErr))
		time.Sleep(time.Second)
		f.Network.HealAll()
		ban := client.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_BANNED, ModeratorID: f.formatUserID(serverA, creatorName), Reason: "spam"}
		f.waitUntil(15*time.Second, target.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, ban))

		_, err := f.newClient(serverB, "target").Join(f.Context(), f.roomID, client.JoinOptions{})
		if refusal, _ := errors.AsType[*client.ServerError](err); refusal == nil || refusal.Denial.Cause != pb.DenialCause_DENIAL_CAUSE_NOT_INVITED {
			f.Errorf("Join returned %#v, expected DENIAL_CAUSE_NOT_INVITED", refusal)
		}
	})
}
