package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P2: the lease is not yet urgent at the takeover.
func TestLeaseFiresInTimeDuringALongAdoption(t *testing.T) {
	simulateNodesWith(t, Options{AdoptionDelay: 20 * time.Second}, func(f *nodeFixture) {
		f.devices[0].host.PowerOff() // No resume on another node may need the room.
		time.Sleep(limits.MaxSilence)
		getStayDuration := f.startVanishingDevice(1, "vanished")
		time.Sleep(13 * time.Second)
		f.nodes[0].CutPower()
		f.requireStayWithinLimits("vanished", getStayDuration())
	})
}

// P2: the renewal is not yet urgent at the takeover.
func TestEntryOfALostServerExpiresInTimeDuringALongAdoption(t *testing.T) {
	simulateNodesWith(t, Options{AdoptionDelay: time.Minute}, func(f *nodeFixture) {
		f.devices[0].hangUp() // No device is on the leader, so no resume needs the room.
		time.Sleep(limits.MaxSilence)
		f.Servers[serverB].CutPower()
		time.Sleep(10 * time.Second)
		f.nodes[0].CutPower()
		f.waitUntil(limits.EntryTTL-8*time.Second, func() error {
			if slices.Contains(f.devices[1].listRoster(), "b") {
				return errors.New("the roster of a1 still lists b")
			}
			return nil
		})
	})
}

// P3: there are more rooms than a request adopts by itself.
func TestStreamsListLocalRoomsBeforeTheirAdoption(t *testing.T) {
	const roomCount, adoptionDelay = 70, 20 * time.Second
	simulateNodesWith(t, Options{AdoptionDelay: adoptionDelay}, func(f *nodeFixture) {
		var locals []*device
		for index := range roomCount {
			f.createRoom()
			locals = append(locals, f.startDevice(deviceOptions{nodeIndex: 1, id: fmt.Sprint("local", index), isListener: true}).waitJoined())
			time.Sleep(200 * time.Millisecond) // The rooms' creator has a rate limit.
		}
		time.Sleep(2 * time.Second)
		f.nodes[0].CutPower()
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithTimeout(f.Context(), adoptionDelay+limits.ConvergenceTimeout)
		defer cancel()
		requestedAt, admin := time.Now(), f.newNodeServices(2, f.GetEndpoint(serverA).AdminToken).Admin
		stream, err := admin.WatchRosters(ctx, &pb.WatchRostersRequest{IncludesUpdates: true})
		f.requireNoError(err)
		defer stream.Close()
		if !stream.Receive() {
			f.Fatal(stream.Err())
		}
		if count, delay := len(stream.Msg().Changes), time.Since(requestedAt); count != roomCount+len(f.devices) || delay > time.Second {
			f.Fatalf("the first response had %d members after %v, expected %d within 1s", count, delay, roomCount+len(f.devices))
		}
		creator := f.watchRoomList(serverA, creatorName, f.newNodeServices(2, f.issueToken(serverA, creatorName)))
		requireCallSize := func(expected int) {
			f.waitUntil(2*time.Second, func() error {
				listed, err := creator.getList()
				if !slices.ContainsFunc(listed, func(room client.MyRoom) bool { return room.ID == f.roomID && room.CallSize == expected }) {
					return fmt.Errorf("the last room has no call of %d in %v (error %w)", expected, listed, err)
				}
				return nil
			})
		}
		requireCallSize(1)
		locals[roomCount-1].hangUp()
		requireCallSize(0)
		_, err = locals[0].Update(ctx, true, nil)
		f.requireNoError(err)
		var changes []string
		for stream.Receive() {
			for _, change := range stream.Msg().Changes {
				changes = append(changes, fmt.Sprint(change.DeviceId, " ", change.LeaveReason, " ", change.IsUpdate))
			}
		}
		if expected := []string{"local69 LEAVE_REASON_HANG_UP false", "local0 LEAVE_REASON_UNSPECIFIED true"}; !slices.Equal(changes, expected) {
			f.Errorf("the later changes are %q, expected %q", changes, expected)
		}
		f.requireNoError(verifyDevices(f.devices...)())
		f.requireSameMembership(locals[:roomCount-1]...)
	})
}

// P8: the dates that the rooms inherit become outdated around their adoption: before the stream's read, or during its commit.
func TestStreamThatAwaitsTheAdoptionListsEveryMemberOfAPeer(t *testing.T) {
	const roomCount = 70 // A request adopts fewer by itself.
	for adoptionDelay := 2500 * time.Millisecond; adoptionDelay <= 4500*time.Millisecond; adoptionDelay += 250 * time.Millisecond {
		t.Run(adoptionDelay.String(), func(t *testing.T) {
			simulateNodesWith(t, Options{AdoptionDelay: adoptionDelay}, func(f *nodeFixture) {
				for index := range roomCount {
					f.createRoom()
					f.startDevice(deviceOptions{server: serverB, id: fmt.Sprint("remote", index), isListener: true}).waitJoined()
					time.Sleep(200 * time.Millisecond) // The rooms' creator has a rate limit.
				}
				time.Sleep(2 * time.Second)
				for _, node := range f.nodes {
					f.Network.SetConditions(node.Name, f.Servers[serverB].Name, memnet.Conditions{Latency: 200 * time.Millisecond})
				}
				time.Sleep(2 * time.Second)
				f.nodes[0].CutPower()
				f.runUntilCleanup(func(ctx context.Context) {
					for index := 0; ctx.Err() == nil; index++ {
						f.runUntilCleanup(func(ctx context.Context) { _, _ = f.devices[1+index%2].Update(ctx, true, fmt.Append(nil, index)) }) // It only keeps a commit in flight.
						time.Sleep(250 * time.Millisecond)
					}
				})
				time.Sleep(time.Second)
				for _, node := range f.nodes[1:] {
					defer node.BeginDiskFault(DiskFault{SyncDelay: 300 * time.Millisecond})()
				}
				ctx, cancel := context.WithTimeout(f.Context(), limits.ConvergenceTimeout-time.Second)
				defer cancel()
				stream, err := f.newNodeServices(2, f.GetEndpoint(serverA).AdminToken).Admin.WatchRosters(ctx, &pb.WatchRostersRequest{})
				f.requireNoError(err)
				defer stream.Close()
				if !stream.Receive() {
					f.Fatal(stream.Err())
				}
				if first := stream.Msg(); len(first.Changes) != roomCount+len(f.devices) || len(first.AbsentMembers) > 0 {
					f.Errorf("the first response has %d members and %d absent ones, expected %d and 0", len(first.Changes), len(first.AbsentMembers), roomCount+len(f.devices))
				}
			})
		})
	}
}

// P8: the peer's renewals arrive, but cover a room only after its adoption.
func TestStreamThatBeginsDuringAPeersAdoptionListsItsMembers(t *testing.T) {
	simulateNodesWith(t, Options{AdoptionDelay: 6 * time.Second}, func(f *nodeFixture) {
		f.createRoom()
		f.joinNode(1, "local")
		f.join(serverB, "remote")
		time.Sleep(limits.GracePeriod) // A leader defers no room during that.
		f.nodes[0].CutPower()
		var readers sync.WaitGroup
		defer readers.Wait()
		readers.Go(func() { _, _ = f.devices[1].Update(f.Context(), true, []byte{1}) }) // It has the first room adopted, so the renewals resume.
		for range 32 {
			time.Sleep(250 * time.Millisecond)
			readers.Go(func() {
				ctx, cancel := context.WithTimeout(f.Context(), limits.ConvergenceTimeout)
				defer cancel()
				stream, err := f.newOperatorClient(serverB).WatchRosters(ctx, &pb.WatchRostersRequest{RoomIds: []string{f.roomID}})
				if err != nil {
					f.Error(err)
					return
				}
				defer stream.Close()
				if !stream.Receive() {
					f.Error(stream.Err())
				} else if first := stream.Msg(); len(first.Changes) != 2 || len(first.AbsentMembers) > 0 {
					f.Errorf("the first response has %d members and %d absent ones, expected 2 and 0", len(first.Changes), len(first.AbsentMembers))
				}
			})
		}
	})
}
