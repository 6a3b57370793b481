package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// guestFixture adds guest links and the waiting room. Its chair is the room's creator.
type guestFixture struct {
	*fixture
	chair *client.Services
}

func newGuestFixture(f *fixture) guestFixture {
	return guestFixture{f, f.newUserServices(serverA, creatorName)}
}

// addModerator returns the services of a new member with level 50.
func (f guestFixture) addModerator(server int, user string) *client.Services {
	f.Helper()
	services, userID := f.newUserServices(server, user), f.formatUserID(server, user)
	_, inviteError := f.chair.Rooms.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: f.roomID, UserId: userID})
	_, levelError := f.chair.Rooms.SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: userID, Level: 50})
	_, joinError := services.Rooms.JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
	f.requireNoError(errors.Join(inviteError, levelError, joinError))
	time.Sleep(time.Second)
	return services
}

func (f guestFixture) changeSetting(name, value string) {
	f.Helper()
	_, err := f.chair.Rooms.SetRoomSetting(f.Context(), &pb.SetRoomSettingRequest{RoomId: f.roomID, Name: name, Value: value})
	f.requireNoError(err)
}

func (f guestFixture) changeJoinRule(rule pb.JoinRule) {
	f.Helper()
	_, err := f.chair.Rooms.SetJoinRule(f.Context(), &pb.SetJoinRuleRequest{RoomId: f.roomID, JoinRule: rule})
	f.requireNoError(err)
}

// guestLink is a link with its server.
type guestLink struct {
	*pb.GuestLink
	server int
}

func (f guestFixture) createLink(server int, moderator *client.Services, request *pb.CreateGuestLinkRequest) guestLink {
	f.Helper()
	request.RoomId = f.roomID
	response, err := moderator.Guests.CreateGuestLink(f.Context(), request)
	f.requireNoError(err)
	return guestLink{response.Link, server}
}

func (f guestFixture) createChairLink() guestLink {
	return f.createLink(serverA, f.chair, &pb.CreateGuestLinkRequest{})
}

// knocker is a guest or an account that uses the waiting room.
type knocker struct {
	fixture        guestFixture
	server         int
	name, user, id string
	services       *client.Services
	// result gets that of WaitForAdmission.
	result chan error
}

func (f guestFixture) newKnocker(server int, name, user string) *knocker {
	return &knocker{fixture: f, server: server, name: name, user: user, id: f.formatUserID(server, user), services: f.newUserServices(server, user)}
}

func (f guestFixture) tryRedeem(link guestLink, name string) (*knocker, error) {
	guest, err := driver.RedeemGuestLink(f.Context(), f.Federation, link.server, f.roomID, link.Secret, name)
	if err != nil {
		return nil, err
	}
	user, _, _ := strings.Cut(guest.UserId[1:], ":")
	f.guestTokens.Store(user, guest.Token)
	return f.newKnocker(link.server, name, user), nil
}

func (f guestFixture) redeem(link guestLink, name string) *knocker {
	f.Helper()
	guest, err := f.tryRedeem(link, name)
	f.requireNoError(err)
	return guest
}

// knock returns once k waits, or has its answer.
func (k *knocker) knock() *knocker { return k.knockUntil(k.fixture.Context()) }

func (k *knocker) knockUntil(ctx context.Context) *knocker {
	result, started := make(chan error, 1), make(chan struct{}, 2)
	ctx, cancel := context.WithCancel(ctx)
	finished := make(chan struct{})
	k.result = result
	go func() {
		defer close(finished)
		result <- k.services.WaitForAdmission(ctx, k.fixture.roomID, func() { started <- struct{}{} })
		started <- struct{}{}
	}()
	k.fixture.Cleanup(func() { cancel(); <-finished })
	<-started
	return k
}

var errStillWaiting = errors.New("the knock has no answer")

func (k *knocker) waitForAnswer(timeout time.Duration) error {
	select {
	case err := <-k.result:
		return err
	case <-time.After(timeout):
		return errStillWaiting
	}
}

func (k *knocker) startDevice() *device {
	return k.fixture.startDevice(deviceOptions{server: k.server, id: k.name, user: k.user})
}

// enter waits for the admission, and joins.
func (k *knocker) enter() *device {
	k.fixture.Helper()
	k.fixture.requireNoError(k.waitForAnswer(time.Second))
	return k.startDevice().waitJoined()
}

// requireRefusedJoin also checks that the device was sent no key and no roster.
func (k *knocker) requireRefusedJoin(expected pb.DenialCause) {
	k.fixture.Helper()
	refused := k.fixture.startDevice(deviceOptions{server: k.server, id: k.name + "-refused", user: k.user})
	ctx, cancel := context.WithTimeout(k.fixture.Context(), 15*time.Second)
	defer cancel()
	_, err := refused.WaitJoined(ctx)
	k.fixture.requireDenial(err, expected)
	if observed := refused.getObservations(); len(observed.keys)+len(observed.changes) > 0 {
		k.fixture.Fatalf("the refused device of %s has observed %+v", k.name, observed)
	}
}

func getDenialCause(err error) pb.DenialCause {
	if refusal, isRefusal := errors.AsType[*client.ServerError](err); isRefusal {
		return refusal.Denial.Cause
	}
	if removal, isRemoval := errors.AsType[*client.RemovedError](err); isRemoval {
		return removal.Denial.Cause
	}
	return getRefusal(err).GetDenial().GetCause()
}

func (f guestFixture) requireDenial(err error, expected pb.DenialCause) {
	f.Helper()
	if getDenialCause(err) != expected {
		f.Fatalf("the error is %v with cause %v, expected %v", err, getDenialCause(err), expected)
	}
}

// verifyKnocks checks the names that moderator sees, in order.
func (f guestFixture) verifyKnocks(moderator *client.Services, expected ...string) func() error {
	return func() error {
		response, err := moderator.Guests.ListKnocks(f.Context(), &pb.ListKnocksRequest{RoomId: f.roomID})
		var names []string
		for _, knock := range response.GetKnocks() {
			names = append(names, knock.Name)
		}
		if err == nil && !slices.Equal(names, expected) {
			return fmt.Errorf("the knocks are %q, expected %q", names, expected)
		}
		return err
	}
}

// admit waits until moderator sees the knocks, and admits them.
func (f guestFixture) admit(moderator *client.Services, admitted ...*knocker) {
	f.Helper()
	for _, k := range admitted {
		f.waitUntil(2*time.Second, func() error {
			response, err := moderator.Guests.AdmitKnocks(f.Context(), &pb.AdmitKnocksRequest{RoomId: f.roomID, UserIds: []string{k.id}})
			if f.requireNoError(err); response.Count != 1 {
				return fmt.Errorf("the moderator has admitted %d knocks of %s", response.Count, k.name)
			}
			return nil
		})
	}
}

// addGuest returns a guest of link whom the chair has admitted, and its device in the call.
func (f guestFixture) addGuest(link guestLink, name string) (*knocker, *device) {
	f.Helper()
	guest := f.redeem(link, name).knock()
	f.admit(f.chair, guest)
	return guest, guest.enter()
}

func (f guestFixture) countControlEvents() (eventCount int) {
	for _, listed := range f.listEvents(serverA, creatorName) {
		if body := listed.Event; body.GetCallEntry() == nil && body.GetCallLeave() == nil && body.GetCallGrant() == nil {
			eventCount++
		}
	}
	return eventCount
}

// skipTime sets the wall clock of server to offset, across a downtime that nobody measures. Only then does a lifetime follow that clock.
func (f *fixture) skipTime(server int, offset time.Duration) {
	f.Helper()
	for _, s := range f.Servers {
		s.CutPower()
	}
	f.requireNoError(f.Servers[server].SetClockOffset(offset))
	for _, s := range f.Servers {
		f.requireNoError(s.Start())
	}
	time.Sleep(2 * limits.ConvergenceTimeout)
}
