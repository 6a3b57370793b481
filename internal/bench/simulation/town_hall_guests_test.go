package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

var guestActions = []hallAction{
	{10, startRandomVisit},
	{6, func(h *townHall, random *rand.Rand) { decideRandomKnocks(h, random, true) }},
	{1, func(h *townHall, random *rand.Rand) { decideRandomKnocks(h, random, false) }},
	{3, banRandomGuest},
	{1, revokeRandomLink},
	{2, lockAndUnlockRoom},
	{1, changeAndRestoreGuestRule},
}

// hallGuests is what the actions have sent and got back.
type hallGuests struct {
	visits sync.WaitGroup
	mutex  sync.Mutex // guards the fields below, and those of their elements
	links  []*hallLink
	guests []*hallGuest
	// lateResidents arrived during the scenario, and take no random action.
	lateResidents []*hallUser
	directEntries []directEntry
}

// directEntry is a join that was served although no moderator had admitted its guest.
type directEntry struct {
	guest                 *hallGuest
	requestedAt, servedAt time.Duration
}

type hallLink struct {
	guestLink
	// isRevoked is set once a revocation is mirrored, and mayBeRevoked once one has been sent.
	isRevoked, mayBeRevoked bool
}

// hallGuest knocks and joins again whenever its call ends.
type hallGuest struct {
	*knocker
	link   *hallLink
	device *device
	// refusal is the answer to the last knock.
	refusal error
	// mayBeAdmitted and mayBeBanned are set before the request, and isBanned once it is mirrored.
	mayBeAdmitted, mayBeBanned, isBanned bool
}

func (g *hallGuests) update(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change()
}

func selectLocked[Value any](g *hallGuests, random *rand.Rand, values *[]*Value) (selected *Value) {
	g.update(func() {
		if len(*values) > 0 {
			selected = selectRandom(random, *values)
		}
	})
	return selected
}

func (h *townHall) listJoinedGuests() (devices []*device) {
	h.guests.update(func() {
		for _, guest := range h.guests.guests {
			if guest.device != nil && guest.device.GetState().Phase == client.Joined {
				devices = append(devices, guest.device)
			}
		}
	})
	return devices
}

func (h *townHall) newRequestContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(h.ctx, hallRequestTimeout)
}

func startRandomVisit(h *townHall, random *rand.Rand) {
	state, link := &h.guests, selectLocked(&h.guests, random, &h.guests.links)
	if moderator := selectRandom(random, h.moderators); link == nil || random.IntN(3) == 0 {
		ctx, cancel := h.newRequestContext()
		defer cancel()
		created, err := moderator.services.Guests.CreateGuestLink(ctx, &pb.CreateGuestLinkRequest{RoomId: h.roomID})
		if err != nil || !created.Receipt.IsMirrored {
			return
		}
		link = &hallLink{guestLink: guestLink{created.Link, moderator.server}}
		state.update(func() { state.links = append(state.links, link) })
	}
	var wasRevoked bool
	state.update(func() { wasRevoked = link.isRevoked })
	redeemed, err := guestFixture{fixture: h.fixture}.tryRedeem(link.guestLink, fmt.Sprint("guest", random.Uint32()))
	if err != nil {
		return
	}
	if wasRevoked {
		h.Errorf("link %s was redeemed after its revocation", link.LinkId)
	}
	guest := &hallGuest{knocker: redeemed, link: link}
	h.members.profiles.Store(guest.id, event.Profile{Name: guest.name, Kind: pb.MemberKind_MEMBER_KIND_GUEST})
	state.update(func() { state.guests = append(state.guests, guest) })
	state.visits.Go(func() { h.visitCall(guest) })
	if random.IntN(2) == 0 {
		time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
		decideRandomKnocks(h, random, true)
	}
}

// visitCall also joins after a refusal, as a modified client would.
func (h *townHall) visitCall(guest *hallGuest) {
	for count := 0; h.ctx.Err() == nil; count++ {
		ctx, cancel := context.WithTimeout(h.ctx, time.Duration(1+count%3*30)*time.Second)
		refusal := guest.services.WaitForAdmission(ctx, h.roomID, nil)
		cancel()
		requestedAt := h.Clock.GetElapsed()
		d := h.startDevice(deviceOptions{server: guest.server, id: guest.name, user: guest.user, hostName: fmt.Sprint(guest.name, "-", count), isListener: true, onMessage: h.newMessageHandler(guest.id)})
		h.guests.update(func() { guest.device, guest.refusal = d, refusal })
		_, err := d.WaitJoined(h.ctx)
		observed := d.getObservations()
		h.guests.update(func() {
			if !guest.mayBeAdmitted && (err == nil || len(observed.keys)+len(observed.changes) > 0) {
				h.guests.directEntries = append(h.guests.directEntries, directEntry{guest, requestedAt, h.Clock.GetElapsed()})
			}
		})
		if err == nil {
			h.followStage(d)
		}
		d.Close()
		time.Sleep(2 * time.Second)
	}
}

func decideRandomKnocks(h *townHall, random *rand.Rand, isAdmission bool) {
	ctx, cancel := h.newRequestContext()
	defer cancel()
	guests := selectRandom(random, h.moderators).services.Guests
	listed, _ := guests.ListKnocks(ctx, &pb.ListKnocksRequest{RoomId: h.roomID})
	var userIDs []string
	for _, knock := range listed.GetKnocks() {
		if random.IntN(3) > 0 {
			userIDs = append(userIDs, knock.UserId)
		}
	}
	if !isAdmission {
		_, _ = guests.RefuseKnocks(ctx, &pb.RefuseKnocksRequest{RoomId: h.roomID, UserIds: userIDs})
		return
	}
	h.guests.update(func() {
		for _, guest := range h.guests.guests {
			guest.mayBeAdmitted = guest.mayBeAdmitted || slices.Contains(userIDs, guest.id)
		}
	})
	_, _ = guests.AdmitKnocks(ctx, &pb.AdmitKnocksRequest{RoomId: h.roomID, UserIds: userIDs})
}

// banRandomGuest bans or kicks. A guest cannot return from either.
func banRandomGuest(h *townHall, random *rand.Rand) {
	if guest := selectLocked(&h.guests, random, &h.guests.guests); guest != nil {
		h.guests.update(func() { guest.mayBeBanned = true })
		h.moderate(random, func(ctx context.Context, services *client.Services) (*pb.Receipt, []check.StageWrite) {
			var response interface{ GetReceipt() *pb.Receipt }
			if random.IntN(3) > 0 {
				response, _ = services.Rooms.BanUser(ctx, &pb.BanUserRequest{RoomId: h.roomID, UserId: guest.id})
			} else {
				response, _ = services.Rooms.KickUser(ctx, &pb.KickUserRequest{RoomId: h.roomID, UserId: guest.id})
			}
			h.guests.update(func() { guest.isBanned = guest.isBanned || response.GetReceipt().GetIsMirrored() })
			return response.GetReceipt(), []check.StageWrite{{Fact: check.HasAdmission, UserID: guest.id}}
		})
	}
}

func revokeRandomLink(h *townHall, random *rand.Rand) {
	if link := selectLocked(&h.guests, random, &h.guests.links); link != nil {
		ctx, cancel := h.newRequestContext()
		defer cancel()
		h.guests.update(func() { link.mayBeRevoked = true })
		response, _ := h.moderators[link.server].services.Guests.RevokeGuestLink(ctx, &pb.RevokeGuestLinkRequest{RoomId: h.roomID, LinkId: link.LinkId})
		h.guests.update(func() { link.isRevoked = link.isRevoked || response.GetReceipt().GetIsMirrored() })
	}
}

func (h *townHall) addLateResident(random *rand.Rand) {
	user := h.newUser(deviceOptions{server: random.IntN(len(h.Servers)), id: fmt.Sprint("late", random.Uint32()), isListener: true})
	appendLocked(&h.guests.mutex, &h.guests.lateResidents, user)
	h.guests.visits.Go(func() { h.attendCall(user) })
}

// verifyLateResidents checks that each one is in the call, and on both moderators' servers' rosters.
func (h *townHall) verifyLateResidents() error {
	for _, moderator := range h.moderators {
		deviceIDs, err := h.readRoster(moderator.getDevice())
		for _, user := range h.guests.lateResidents {
			if state := user.getDevice().GetState(); err != nil || state.Phase != client.Joined || !slices.Contains(deviceIDs, user.id) {
				return fmt.Errorf("%s has the state %+v, and server %d lists %v with the error %w", user.userID, state, moderator.server, deviceIDs, err)
			}
		}
	}
	return nil
}

// lockAndUnlockRoom lets a member leave and a new account arrive after each change. The lock keeps only the former.
func lockAndUnlockRoom(h *townHall, random *rand.Rand) {
	for _, rule := range []pb.JoinRule{pb.JoinRule_JOIN_RULE_INVITE, pb.JoinRule_JOIN_RULE_PUBLIC} {
		ctx, cancel := h.newRequestContext()
		_, _ = selectRandom(random, h.moderators).services.Rooms.SetJoinRule(ctx, &pb.SetJoinRuleRequest{RoomId: h.roomID, JoinRule: rule})
		cancel()
		h.addLateResident(random)
		h.actAsMember(random, leaveCall)
		time.Sleep(time.Duration(random.IntN(10_000)) * time.Millisecond)
		decideRandomKnocks(h, random, true)
		time.Sleep(time.Duration(random.IntN(5000)) * time.Millisecond)
	}
}

func (h *townHall) setGuestRule(random *rand.Rand, rule string) {
	h.moderate(random, func(ctx context.Context, services *client.Services) (*pb.Receipt, []check.StageWrite) {
		response, _ := services.Rooms.SetRoomSetting(ctx, &pb.SetRoomSettingRequest{RoomId: h.roomID, Name: "guest_rule", Value: rule})
		writes := []check.StageWrite{{Fact: check.AdmitsDirectly, Value: rule == "direct"}}
		if rule == "refused" {
			writes = append(writes, check.StageWrite{Fact: check.HasAdmission})
		}
		return response.GetReceipt(), writes
	})
}

func changeAndRestoreGuestRule(h *townHall, random *rand.Rand) {
	for _, rule := range []string{selectRandom(random, []string{"direct", "refused", "refused"}), "knock"} {
		h.setGuestRule(random, rule)
		time.Sleep(time.Duration(random.IntN(10_000)) * time.Millisecond)
	}
}

// verifyDirectEntries checks P9 for each join that was served without a moderator's admission, and for each guest who is in the call
// without one. A guest whom the guest rule has let in stays admitted until a request ends that. It needs h.guests.mutex.
func (h *townHall) verifyDirectEntries() {
	enteredAtByGuest := map[*hallGuest]time.Duration{}
	mayBeAdmitted := func(entry directEntry) bool {
		enteredAt, hasEntered := enteredAtByGuest[entry.guest]
		return hasEntered && !h.stage.HasLostAdmission(entry.guest.id, entry.guest.server, enteredAt, entry.requestedAt, entry.servedAt)
	}
	for _, entry := range h.guests.directEntries {
		if h.stage.MayAdmitDirectly(entry.guest.id, entry.guest.server, entry.requestedAt, entry.servedAt) {
			enteredAtByGuest[entry.guest] = entry.servedAt
		} else if !mayBeAdmitted(entry) {
			h.Errorf("P9: nobody has admitted %s, whose join of %v got a roster or a key at %v", entry.guest.id, entry.requestedAt, entry.servedAt)
		}
	}
	now := h.Clock.GetElapsed()
	for _, guest := range h.guests.guests {
		if !guest.mayBeAdmitted && guest.device != nil && guest.device.GetState().Phase == client.Joined && !mayBeAdmitted(directEntry{guest, now, now}) {
			h.Errorf("P9: nobody has admitted %s, who is in the call with the guest_rule knock", guest.id)
		}
	}
}

// A random schedule seldom ends the admission of a guest who has entered directly.
func TestTownHallEndsDirectAdmissions(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for name, endAdmission := range map[string]func(*townHall, *rand.Rand, *hallGuest){
		"removal": func(h *townHall, random *rand.Rand, guest *hallGuest) {
			h.removeMember(random, func() string { return guest.id })
		},
		"call end": func(h *townHall, random *rand.Rand, _ *hallGuest) { closeAndOpenCall(h, random) },
		"refusal of guests": func(h *townHall, random *rand.Rand, _ *hallGuest) {
			h.setGuestRule(random, "refused")
			h.setGuestRule(random, "knock")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := GenerateScenario(1, SingleDisk)
			s.Faults = nil
			simulateTownHall(t, s, nil, func(h *townHall, _ *check.Report) {
				random, chair := rand.New(rand.NewPCG(1, 0)), guestFixture{h.fixture, h.moderators[0].services}
				chair.changeJoinRule(pb.JoinRule_JOIN_RULE_PUBLIC)
				h.setGuestRule(random, "direct")
				time.Sleep(limits.ConvergenceTimeout)
				guest := &hallGuest{knocker: chair.redeem(chair.createChairLink(), "direct")}
				h.members.profiles.Store(guest.id, event.Profile{Name: guest.name, Kind: pb.MemberKind_MEMBER_KIND_GUEST})
				appendLocked(&h.guests.mutex, &h.guests.guests, guest)
				h.guests.visits.Go(func() { h.visitCall(guest) })
				time.Sleep(limits.ConvergenceTimeout)
				h.setGuestRule(random, "knock")
				time.Sleep(hallSettleTimeout)
				h.guests.update(func() {
					if guest.device == nil || guest.device.GetState().Phase != client.Joined {
						h.Errorf("%s has entered directly, and is not in the call with the guest_rule knock", guest.id)
					}
					h.verifyDirectEntries()
				})
				endAdmission(h, random, guest)
				time.Sleep(hallSettleTimeout)
				h.guests.update(h.verifyDirectEntries)
			})
		})
	}
}

// verifyNewGuestsWait redeems a new link of each moderator.
func (h *townHall) verifyNewGuestsWait(chair guestFixture) {
	for _, moderator := range h.moderators {
		guest := chair.redeem(chair.createLink(moderator.server, moderator.services, &pb.CreateGuestLinkRequest{}), fmt.Sprint("new-guest", moderator.server))
		ctx, cancel := context.WithCancel(h.ctx)
		guest.knockUntil(ctx).requireRefusedJoin(pb.DenialCause_DENIAL_CAUSE_MUST_KNOCK)
		if err := guest.waitForAnswer(time.Second); !errors.Is(err, errStillWaiting) {
			h.Errorf("P9: the knock of %s has returned %v, expected it to wait", guest.id, err)
		}
		cancel()
	}
}

// verifyFinalGuests checks that guests wait, admits every guest whom nothing excludes, and then closes the room to guests.
func verifyFinalGuests(h *townHall) {
	chair := guestFixture{h.fixture, h.moderators[0].services}
	chair.changeJoinRule(pb.JoinRule_JOIN_RULE_PUBLIC)
	h.setSetting("join_call_level", "")
	h.setSetting("guest_rule", "knock")
	time.Sleep(limits.ConvergenceTimeout)
	h.verifyNewGuestsWait(chair)
	h.guests.update(func() {
		h.verifyDirectEntries()
		for _, guest := range h.guests.guests {
			guest.mayBeAdmitted = true
		}
	})
	// A refusal lasts a minute.
	h.waitUntil(2*time.Minute, func() error {
		_, err := h.moderators[1].services.Guests.AdmitKnocks(h.ctx, &pb.AdmitKnocksRequest{RoomId: h.roomID, All: true})
		h.requireNoError(err)
		return errors.Join(h.verifyGuestRosters(true), h.verifyLateResidents())
	})
	chair.changeSetting("guest_rule", "refused")
	h.waitUntil(10*time.Second, func() error { return h.verifyGuestRosters(false) })
	h.waitUntil(hallSettleTimeout, h.verifyAllJoined)
}

// verifyGuestRosters checks that the moderators' servers list exactly the guests whose devices are in the call.
func (h *townHall) verifyGuestRosters(takesGuests bool) (failure error) {
	var expected []string
	h.guests.update(func() {
		for _, guest := range h.guests.guests {
			isJoined := guest.device != nil && guest.device.GetState().Phase == client.Joined
			if isJoined {
				expected = append(expected, guest.id)
			}
			if isJoined && (guest.isBanned || !takesGuests) || !isJoined && takesGuests && !guest.mayBeBanned && !guest.link.mayBeRevoked {
				failure = fmt.Errorf("%s is in the call: %t, is banned: %t, and its last knock has returned %w", guest.id, isJoined, guest.isBanned, guest.refusal)
			}
		}
	})
	slices.Sort(expected)
	for _, moderator := range h.moderators {
		roster, err := moderator.services.Rooms.GetRoster(h.ctx, &pb.GetRosterRequest{RoomId: h.roomID})
		var actual []string
		for _, entry := range roster.GetEntries() {
			if event.IsGuestUserID(entry.UserId) {
				actual = append(actual, entry.UserId)
			}
		}
		if slices.Sort(actual); err != nil || !slices.Equal(actual, expected) {
			return fmt.Errorf("server %d lists the guests %v with the error %w, expected %v", moderator.server, actual, err, expected)
		}
	}
	return failure
}
