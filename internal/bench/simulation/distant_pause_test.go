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
