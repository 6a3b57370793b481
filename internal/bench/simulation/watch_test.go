package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// The watched server finalises a batch with a join, and releases it long after the member has left.
func TestWatchAddsNoDepartedMemberAfterASlowCommit(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.join(serverA, "a")
		f.join(serverB, "b").hangUp()
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithTimeout(f.Context(), 4*limits.RosterFreshness)
		defer cancel()
		endpoint := f.GetEndpoint(serverA)
		admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: endpoint.HTTPClient, Token: endpoint.AdminToken}, endpoint.URL)
		stream, err := admin.WatchRosters(ctx, &pb.WatchRostersRequest{})
		f.requireNoError(err)
		defer stream.Close()
		if !stream.Receive() {
			f.Fatal(stream.Err())
		}

		f.Servers[serverA].SetSyncDelay(2 * limits.RosterFreshness)
		f.join(serverB, "b").hangUp()
		leftAt := time.Now()
		f.Servers[serverA].SetSyncDelay(0)
		for stream.Receive() {
			for _, change := range stream.Msg().Changes {
				if delay := time.Since(leftAt); change.DeviceId == "b" && change.LeaveReason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && delay > limits.RosterFreshness {
					f.Fatalf("the stream added a member %v after its leave", delay)
				}
			}
		}
		if refusal := getRefusal(stream.Err()); refusal.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			f.Errorf("the stream ended with %v, expected UNAVAILABLE", stream.Err())
		}
	})
}

// The watched server reads the first response, and releases it long after a member has left.
func TestFirstWatchResponseHasNoDepartedMemberAfterASlowCommit(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.join(serverA, "a")
		leaver := f.join(serverB, "leaver")
		time.Sleep(2 * time.Second)
		f.Servers[serverA].SetSyncDelay(2 * limits.RosterFreshness)
		f.join(serverB, "b")
		defer time.AfterFunc(time.Second, func() { leaver.hangUp(); f.Servers[serverA].SetSyncDelay(0) }).Stop()
		endpoint := f.GetEndpoint(serverA)
		admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: endpoint.HTTPClient, Token: endpoint.AdminToken}, endpoint.URL)
		startedAt := time.Now()
		stream, err := admin.WatchRosters(f.Context(), &pb.WatchRostersRequest{})
		f.requireNoError(err)
		defer stream.Close()
		if stream.Receive() {
			f.Errorf("the stream began after %v with %d members, expected UNAVAILABLE", time.Since(startedAt), len(stream.Msg().Changes))
		} else if refusal := getRefusal(stream.Err()); refusal.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			f.Errorf("the stream ended with %v, expected UNAVAILABLE", stream.Err())
		}
	})
}
