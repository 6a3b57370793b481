package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	guestConcurrency = 32
	// guestProbeInterval is the time between two rounds of a waiting guest's attempts, and the timeout of each attempt.
	guestProbeInterval = 5 * time.Second
)

// guestTable has the guests of a call. It is constant after prepareGuests.
type guestTable struct {
	// userIDs has the IDs of the script's users who are guests.
	userIDs map[int]string
	// waiting has, by server, a guest whom nobody admits.
	waiting map[int]*pb.RedeemGuestLinkResponse
	// otherRoomID is a public room that no guest may enter.
	otherRoomID string
}

// isGuest spreads CallGroup.GuestFraction evenly over the users. The senders on a stage need a power level, which a guest cannot have.
func (c *call) isGuest(user int) bool {
	_, position := math.Modf(float64(user) * math.Phi)
	return position < c.Group.GuestFraction && (c.stage == nil || !c.stage.hasLevel[user])
}

func (c *call) withToken(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, userTokenKey{}, token)
}

// prepareGuests replaces the tokens of the users who are guests. Each redeems the link of a moderator on its server, and knocks until the creator admits it.
func (c *call) prepareGuests(ctx context.Context) error {
	if c.Group.GuestFraction == 0 {
		return nil
	}
	if c.driver.Split != nil {
		return errors.New("guest_fraction needs a call whose devices run in one process")
	}
	creator, creatorContext, err := c.driver.authenticateUser(ctx, c.Servers[0], c.formatCreatorLocalpart())
	if err != nil {
		return err
	}
	other, err := creator.Rooms.CreateRoom(creatorContext, &pb.CreateRoomRequest{JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC})
	c.guests = guestTable{userIDs: map[int]string{}, waiting: map[int]*pb.RedeemGuestLinkResponse{}, otherRoomID: other.GetRoomId()}
	secrets := map[int]string{}
	for _, server := range c.Servers {
		if err == nil {
			secrets[server], err = c.createGuestLink(creatorContext, creator, server)
		}
		if err == nil {
			c.guests.waiting[server], err = RedeemGuestLink(ctx, c.driver.Environment, server, c.roomID, secrets[server], "Waiting")
		}
	}
	if err != nil {
		return fmt.Errorf("prepare the guest links: %w", err)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(guestConcurrency)
	var mutex sync.Mutex
	isStarted := map[int]bool{}
	for _, device := range c.script.Devices {
		if server := c.Slots[device.Slot].Server; c.isGuest(device.User) && !isStarted[device.User] {
			isStarted[device.User] = true
			group.Go(func() error {
				guest, err := RedeemGuestLink(groupContext, c.driver.Environment, server, c.roomID, secrets[server], c.formatLocalpart(device.User))
				if err != nil {
					return err
				}
				mutex.Lock()
				c.guests.userIDs[device.User], c.tokens[device.User] = guest.UserId, guest.Token
				mutex.Unlock()
				return c.admitGuest(groupContext, creatorContext, creator, server, guest)
			})
		}
	}
	return group.Wait()
}

// createGuestLink returns the secret of a new moderator of server.
func (c *call) createGuestLink(creatorContext context.Context, creator *client.Services, server int) (string, error) {
	localpart := fmt.Sprintf("call%d-clerk", c.Index)
	clerk, ctx, err := c.driver.authenticateUser(creatorContext, server, localpart)
	if err != nil {
		return "", err
	}
	clerkID := "@" + localpart + ":" + c.driver.Environment.GetEndpoint(server).Name
	if _, err := creator.Rooms.SetPowerLevel(creatorContext, &pb.SetPowerLevelRequest{RoomId: c.roomID, UserId: clerkID, Level: 50}); err != nil {
		return "", err
	}
	for {
		_, err := clerk.Rooms.JoinRoom(ctx, &pb.JoinRoomRequest{RoomId: c.roomID})
		if err == nil {
			var created *pb.CreateGuestLinkResponse
			if created, err = clerk.Guests.CreateGuestLink(ctx, &pb.CreateGuestLinkRequest{RoomId: c.roomID}); err == nil {
				return created.Link.Secret, nil
			}
		}
		if runclock.Sleep(ctx, retryInterval) != nil { // The level may not have reached server yet.
			return "", err
		}
	}
}

func (c *call) admitGuest(ctx, creatorContext context.Context, creator *client.Services, server int, guest *pb.RedeemGuestLinkResponse) error {
	home, err := c.driver.getServices(server)
	if err != nil {
		return err
	}
	for {
		answer, err := home.Guests.WatchAdmission(c.withToken(ctx, guest.Token), &pb.WatchAdmissionRequest{RoomId: c.roomID, ReturnsAtOnce: true})
		if answer.GetIsAdmitted() {
			return nil
		}
		if err == nil {
			err = runclock.Sleep(ctx, retryInterval)
		}
		if err == nil {
			_, err = creator.Guests.AdmitKnocks(creatorContext, &pb.AdmitKnocksRequest{RoomId: c.roomID, UserIds: []string{guest.UserId}})
		}
		if err != nil && (!isRetryable(err) || runclock.Sleep(ctx, retryInterval) != nil) {
			return fmt.Errorf("admit guest %s: %w", guest.UserId, err)
		}
	}
}

// newAPIOptions returns options without a token for a program that reaches server as the driver's API requests do.
func newAPIOptions(environment Environment, server int) client.Options {
	endpoint := environment.GetEndpoint(server)
	return client.Options{
		ServerURL: endpoint.URL, FallbackURLs: endpoint.OtherURLs, TLSConfig: endpoint.TLSConfig, Dial: endpoint.HTTPClient.Transport.(*http.Transport).DialContext,
		Clock: environment.GetDeviceClock(), DeviceID: "device",
	}
}

// RedeemGuestLink returns a new guest of server.
func RedeemGuestLink(ctx context.Context, environment Environment, server int, roomID, secret, name string) (*pb.RedeemGuestLinkResponse, error) {
	options := newAPIOptions(environment, server)
	return client.RedeemGuestLink(ctx, options, client.GuestURL{ServerURL: options.ServerURL, RoomID: roomID, Secret: secret}, name)
}

// probeAsWaitingGuest keeps a guest of server in the waiting room, and has it try what P9 forbids until the run ends.
func (c *call) probeAsWaitingGuest(server int) {
	d, guest, checked := c.driver, c.guests.waiting[server], check.WaitingGuest{Call: c.checker.Call, Server: server}
	options := newAPIOptions(d.Environment, server)
	options.Token = client.NewStaticToken(guest.Token)
	device, deviceError := client.New(options)
	services, err := d.getServices(server)
	if err = cmp.Or(deviceError, err); err != nil {
		d.recordError("start a waiting guest", err)
		return
	}
	requests := map[string]func(context.Context) error{
		"CreateRoom": func(ctx context.Context) error {
			_, err := services.Rooms.CreateRoom(ctx, &pb.CreateRoomRequest{})
			return err
		},
		"GetRoster while it waits": func(ctx context.Context) error {
			_, err := services.Rooms.GetRoster(ctx, &pb.GetRosterRequest{RoomId: c.roomID})
			return err
		},
		"a knock at another room": func(ctx context.Context) error {
			_, err := services.Guests.WatchAdmission(ctx, &pb.WatchAdmissionRequest{RoomId: c.guests.otherRoomID, ReturnsAtOnce: true})
			return err
		},
	}
	for runclock.Sleep(d.ctx, guestProbeInterval) == nil && d.Clock.GetElapsed() < d.duration {
		ctx, cancel := context.WithTimeout(c.withToken(d.ctx, guest.Token), guestProbeInterval)
		_, _ = services.Guests.WatchAdmission(ctx, &pb.WatchAdmissionRequest{RoomId: c.roomID, ReturnsAtOnce: true}) // A fault only interrupts the knock.
		for operation, send := range requests {
			if err := send(ctx); err == nil || connect.CodeOf(err) == connect.CodePermissionDenied {
				checked.RecordProbe(d.Clock.GetElapsed(), operation, err == nil)
			}
		}
		if isAnswered, hadRoster, keyCount := attemptJoin(ctx, device, c.roomID); isAnswered {
			checked.RecordJoinAttempt(d.Clock.GetElapsed(), hadRoster, keyCount)
		}
		if isAnswered, hadRoster, _ := attemptJoin(ctx, device, c.guests.otherRoomID); isAnswered {
			checked.RecordProbe(d.Clock.GetElapsed(), "a join of another room", hadRoster)
		}
		cancel()
	}
}

// attemptJoin reports whether the server has refused or served a join before the end of ctx, and what it has sent.
func attemptJoin(ctx context.Context, device *client.Client, roomID string) (isAnswered, hadRoster bool, keyCount int) {
	var snapshotCount, receivedKeyCount atomic.Int32
	joined, err := device.StartJoin(roomID, client.JoinOptions{IsSender: true, Observer: &client.Observer{
		SnapshotApplied: func(client.MembershipID, int) { snapshotCount.Add(1) },
		KeyReceived:     func(client.Key) { receivedKeyCount.Add(1) },
	}})
	if err != nil {
		return false, false, 0
	}
	_, err = joined.WaitJoined(ctx)
	joined.Close()
	_, isRefused := errors.AsType[*client.ServerError](err)
	hadRoster, keyCount = err == nil || snapshotCount.Load() > 0, int(receivedKeyCount.Load())
	return isRefused || hadRoster || keyCount > 0, hadRoster, keyCount
}
