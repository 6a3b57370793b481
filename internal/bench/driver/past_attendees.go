package driver

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// pastAttendeeConcurrency is how many past attendees of one call are in it at a time.
const pastAttendeeConcurrency = 32

// addPastAttendees has the group's past attendees join and leave the call, and returns once their servers have all of those events.
func (c *call) addPastAttendees(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(pastAttendeeConcurrency)
	var servers []int
	for index := 0; index < c.Group.PastAttendeeCount && groupContext.Err() == nil; index++ {
		_, fraction := math.Modf(float64(index) * math.Phi) // Any run of these is spread evenly.
		server := c.Slots[int(fraction*float64(len(c.Slots)))].Server
		if !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
		group.Go(func() error {
			return AttendCall(groupContext, c.driver.Environment, server, fmt.Sprintf("call%d-past%d", c.Index, index), c.roomID)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for !c.haveSameHeads(ctx, servers) {
		if err := runclock.Sleep(ctx, retryInterval); err != nil {
			return fmt.Errorf("wait until servers %v have the events of the past attendees: %w", servers, err)
		}
	}
	return ctx.Err()
}

func (c *call) haveSameHeads(ctx context.Context, servers []int) bool {
	var first [][]byte
	for _, server := range servers {
		services, err := c.driver.getServices(server)
		if err != nil {
			return false
		}
		roster, err := services.Admin.GetRoomRoster(ctx, &pb.GetRosterRequest{RoomId: c.roomID})
		if err != nil || first != nil && !slices.EqualFunc(first, roster.Heads, bytes.Equal) {
			return false
		}
		first = roster.Heads
	}
	return true
}

// AttendCall has the user localpart of server join the call of roomID as a listener, and hang up.
func AttendCall(ctx context.Context, environment Environment, server int, localpart, roomID string) error {
	token, err := environment.IssueToken(server, localpart)
	if err != nil {
		return err
	}
	return AttendCallWithToken(ctx, environment, server, "@"+localpart+":"+environment.GetEndpoint(server).Name, token, roomID)
}

// AttendCallWithToken is AttendCall for a user who has a token.
func AttendCallWithToken(ctx context.Context, environment Environment, server int, userID, token, roomID string) error {
	options := newAPIOptions(environment, server)
	options.Token, options.UserID = client.NewStaticToken(token), userID
	device, err := client.New(options)
	if err != nil {
		return err
	}
	joined, err := device.Join(ctx, roomID, client.JoinOptions{})
	if err == nil {
		_, err = joined.Leave(ctx)
	}
	if err != nil {
		return fmt.Errorf("past attendee %s of server %d: %w", userID, server, err)
	}
	return nil
}
