package test

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var hallSize = flag.Int("hall-size", 60, "the members in TestHallSurvivesLeaveStormsAndAFailover")

type hallMember struct {
	call *client.Call
	*participant
	leftAt time.Time
}

// runForEach calls action for up to concurrency members at a time.
func (s *site) runForEach(members []hallMember, concurrency int, action func(ctx context.Context, index int, member *hallMember) error) {
	s.Helper()
	var tasks errgroup.Group
	tasks.SetLimit(concurrency)
	for index := range members {
		tasks.Go(func() error {
			ctx, cancel := context.WithTimeout(s.Context(), stepTimeout)
			defer cancel()
			return action(ctx, index, &members[index])
		})
	}
	s.requireNoError(tasks.Wait())
}

// runLeaveStorm hangs up all leavers at once, and waits for their evictions.
func (s *site) runLeaveStorm(name string, leavers []hallMember) {
	s.Helper()
	s.runForEach(leavers, len(leavers), func(ctx context.Context, _ int, member *hallMember) error {
		if member.hasEnded() {
			return fmt.Errorf("membership %s lost its connection before its leave", member.call.GetMembershipID())
		}
		_, err := member.call.Leave(ctx)
		member.leftAt = time.Now()
		return err
	})
	var latencies []time.Duration
	for _, member := range leavers {
		latencies = append(latencies, member.waitForEviction().Sub(member.leftAt))
	}
	s.Logf("%s, from the acknowledgement of a leave to its eviction: %s", name, describeLatencies(latencies))
}

func TestHallSurvivesLeaveStormsAndAFailover(t *testing.T) {
	t.Parallel()
	s := startSite(t, cluster.ServerOptions{OtherNodes: make([]cluster.NodeOptions, 2)}, cluster.ServerOptions{}, cluster.ServerOptions{})
	roomID := s.createRoom(s.chair, pb.JoinRule_JOIN_RULE_PUBLIC)
	members := make([]hallMember, *hallSize)
	startedAt := time.Now()
	s.runForEach(members, 8, func(ctx context.Context, index int, member *hallMember) (err error) {
		if member.call, err = s.tryJoin(ctx, s.Servers[index%len(s.Servers)], fmt.Sprint("resident", index), roomID); err == nil {
			member.participant, err = s.tryConnect(ctx, member.call)
		}
		return err
	})
	s.waitForMetric(`participants{status="listed"}`, len(members))
	t.Logf("%d members connected in %v", len(members), time.Since(startedAt).Round(time.Millisecond))

	quarter := len(members) / 4
	s.runLeaveStorm("first storm", members[:quarter])
	leader, err := s.Servers[0].FindLeader(s.newStepContext())
	s.requireNoError(err)
	leader.Kill()
	s.runLeaveStorm("storm during the failover", members[quarter:2*quarter])

	stayers := members[2*quarter:]
	s.waitForMetric("ready", 1)
	s.waitForMetric(`participants{status="listed"}`, len(stayers))
	for _, member := range stayers {
		member.requireConnected()
	}
	s.runLeaveStorm("last storm", stayers)
}
