package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// listWatchedDevices returns the device IDs in the first response of a new WatchRosters stream.
func (f *fixture) listWatchedDevices(server int) (deviceIDs []string) {
	ctx, cancel := context.WithTimeout(f.Context(), limits.ConvergenceTimeout)
	defer cancel()
	stream, err := f.newOperatorClient(server).WatchRosters(ctx, &pb.WatchRostersRequest{})
	f.requireNoError(err)
	defer stream.Close()
	if !stream.Receive() {
		f.Fatal(stream.Err())
	}
	for _, change := range stream.Msg().Changes {
		deviceIDs = append(deviceIDs, change.DeviceId)
	}
	return deviceIDs
}

// P3: a new link to the leaver's server takes longer than limits.RecoveryTimeout.
func TestPausedServerAwaitsTheLeavesOfADistantPeer(t *testing.T) {
	simulate(t, Options{ServerCount: 3, RoundTrip: 950 * time.Millisecond}, func(f *fixture) {
		f.createRoom()
		a, b, leaver := f.join(serverB, "a"), f.join(serverA, "b"), f.join(serverA, "leaver")
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, leaver))
		f.requireNoError(f.Servers[serverB].Pause())
		time.Sleep(4 * time.Second)
		leaver.hangUp()
		time.Sleep(10 * time.Second)
		f.requireNoError(f.Servers[serverB].Resume())
		resumedAt := time.Now()
		if deviceIDs := f.listWatchedDevices(serverB); slices.Contains(deviceIDs, "leaver") {
			f.Errorf("%v after the pause the stream added %v, expected no leaver", time.Since(resumedAt), deviceIDs)
		}
		f.waitUntil(limits.ConvergenceTimeout-time.Since(resumedAt), f.verifyCall(a, b))
		f.requireSameMembership(a, b)
	})
}

// P5, P6: the wait for a distant peer that was lost during the pause is bounded.
func TestPausedServerResumesItsCallWithoutALostDistantPeer(t *testing.T) {
	simulate(t, Options{ServerCount: 3, RoundTrip: 950 * time.Millisecond}, func(f *fixture) {
		f.createRoom()
		a, b, c := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, c))
		f.requireNoError(f.Servers[serverA].Pause())
		f.Servers[serverB].CutPower()
		time.Sleep(25 * time.Second)
		f.requireNoError(f.Servers[serverA].Resume())
		f.requireNoError(f.Servers[serverA].WaitUntilReady(6500 * time.Millisecond))
		time.Sleep(limits.ConvergenceTimeout)
		f.waitUntil(time.Second, f.verifyCall(a, c))
		f.requireSameMembership(a, c)
	})
}

// P3: the second pause begins before the leaver's server has a new link.
func TestTwicePausedServerAwaitsTheLeavesOfADistantPeer(t *testing.T) {
	for _, secondPauseDuration := range []time.Duration{2500 * time.Millisecond, 5 * time.Second, 11 * time.Second} {
		t.Run(secondPauseDuration.String(), func(t *testing.T) {
			simulate(t, Options{ServerCount: 3, RoundTrip: 950 * time.Millisecond}, func(f *fixture) {
				f.createRoom()
				a, b, leaver := f.join(serverB, "a"), f.join(serverA, "b"), f.join(serverA, "leaver")
				f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, leaver))
				f.requireNoError(f.Servers[serverB].Pause())
				time.Sleep(4 * time.Second)
				leaver.hangUp()
				time.Sleep(6 * time.Second)
				f.requireNoError(f.Servers[serverB].Resume())
				time.Sleep(1900 * time.Millisecond)
				f.requireNoError(f.Servers[serverB].Pause())
				time.Sleep(secondPauseDuration)
				f.requireNoError(f.Servers[serverB].Resume())
				resumedAt := time.Now()
				if deviceIDs := f.listWatchedDevices(serverB); slices.Contains(deviceIDs, "leaver") {
					f.Errorf("%v after the second pause the stream added %v, expected no leaver", time.Since(resumedAt), deviceIDs)
				}
				f.waitUntil(limits.ConvergenceTimeout-time.Since(resumedAt), f.verifyCall(a, b))
				f.requireSameMembership(a, b)
			})
		})
	}
}

// P5: a series of pauses does not prolong the wait for a lost peer beyond the lifetime of its members' entries.
func TestRepeatedlyPausedServerStopsAwaitingALostDistantPeer(t *testing.T) {
	simulate(t, Options{ServerCount: 3, RoundTrip: 950 * time.Millisecond}, func(f *fixture) {
		f.createRoom()
		a, b, c := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, c))
		for index := range 6 {
			f.requireNoError(f.Servers[serverA].Pause())
			if index == 0 {
				f.Servers[serverB].CutPower()
			}
			time.Sleep(4 * time.Second)
			f.requireNoError(f.Servers[serverA].Resume())
			resumedAt := time.Now()
			err := f.Servers[serverA].WaitUntilReady(5 * time.Second)
			if index == 5 {
				f.requireNoError(err)
			}
			time.Sleep(5*time.Second - time.Since(resumedAt))
		}
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, c))
		f.requireSameMembership(a, c)
	})
}

// P3: serverA is linked, but awaits its mirror serverB for longer than the paused server awaits serverA.
func TestPausedServerAwaitsTheLeavesOfAStartingPeer(t *testing.T) {
	simulate(t, Options{ServerCount: 3, NodeCounts: []int{3}, RoundTrip: 4 * time.Millisecond}, func(f *fixture) {
		f.createRoom()
		leaver := f.join(serverA, "leaver")
		f.waitUntil(2*time.Second, f.verifyCall(leaver, f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")))
		time.Sleep(6 * time.Second)
		f.requireNoError(f.Servers[serverC].Pause())
		time.Sleep(time.Second)
		leaver.hangUp()
		time.Sleep(8 * time.Second)
		f.Servers[serverB].Crash()
		for _, node := range f.Servers[serverA].Nodes {
			node.Crash()
		}
		time.Sleep(time.Second)
		for _, node := range f.Servers[serverA].Nodes {
			f.requireNoError(node.Start())
		}
		time.Sleep(1700 * time.Millisecond)
		f.requireNoError(f.Servers[serverC].Resume())
		if deviceIDs := f.listWatchedDevices(serverC); slices.Contains(deviceIDs, "leaver") {
			f.Errorf("a new stream adds the devices %v, expected no leaver", deviceIDs)
		}
	})
}
