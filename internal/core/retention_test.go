package core

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/retention"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A device's lease fires, a moderator ends the call, and the sweep deletes the stay with the Expiry that would show that.
func TestDeviceWhoseStayWasDeletedDoesNotRejoinAnEndedCall(t *testing.T) {
	for _, isResume := range []bool{true, false} {
		runFederation(t, abc[:1], func(f *testFederation) {
			f.setRetention(map[string]time.Duration{"a": shortPeriod})
			roomID, _ := f.startCall(abc[:1])
			a := f.servers["a"]
			suspended := a.join("suspended", roomID)
			time.Sleep(time.Second)
			suspended.stopKeepAlives()
			time.Sleep(limits.LeaseDelay + 2*limits.ResumeGrace)
			must(a.engine.RemoveFromCall(context.Background(), roomID, "@owner:a", "", ""))
			time.Sleep(2 * shortPeriod)
			f.expectCallEventCounts(roomID, suspended.userID, map[string]int{"a": 0})

			suspended.session = must(a.edge.OpenSession(&pb.SessionOpen{UserId: suspended.userID, DeviceId: "phone"}, &struct{ *testDevice }{suspended}))
			suspended.endReason = pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
			message := suspended.newJoin(isResume)
			join := message.GetJoin()
			join.UnconfirmedMs = uint32(limits.MinRetentionPeriod.Milliseconds()) // shortPeriod stands for it.
			if !isResume {
				join.IsRejoin, join.PreviousPublicKey, join.PublicKey = true, join.PublicKey, append([]byte{^join.PublicKey[0]}, join.PublicKey[1:]...)
			}
			suspended.send(message)
			time.Sleep(time.Second)
			if reason := suspended.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
				t.Errorf("isResume = %t: the membership ended with %v, expected CALL_ENDED", isResume, reason)
			}
			f.expectRoster(roomID, abc[:1])
		})
	}
}

// hookedEngine calls beforeDelete between a sweep's scan and its deletion.
type hookedEngine struct {
	retention.Engine
	beforeDelete func()
}

func (e hookedEngine) DeleteRecords(ctx context.Context, batch retention.Batch) ([]*retention.MembershipRecord, error) {
	e.beforeDelete()
	return e.Engine.DeleteRecords(ctx, batch)
}

func TestStayThatEndsDuringASweepIsKeptWholeForThePeriod(t *testing.T) {
	for _, sweeperName := range abc[:2] {
		runFederation(t, abc[:2], func(f *testFederation) {
			roomID, devices := f.startCall(abc[:2])
			sweeper, leaver := f.servers[sweeperName], devices[0]
			time.Sleep(2 * shortPeriod)
			devices[1].leave() // The sweep then finds only one stay without a recent event.
			time.Sleep(time.Second)
			endStay := sync.OnceFunc(func() {
				leaver.leave()
				time.Sleep(time.Second)
			})
			worker := &retention.Worker{
				ServerName: sweeperName, Period: shortPeriod, Store: sweeper.engine.options.Store, Clock: f.clock, Logger: slog.New(slog.DiscardHandler),
				ElapsedClock: sweeper.engine.loop.ElapsedClock,
				Engine:       hookedEngine{sweeper.engine, endStay},
				CompactLog:   func(context.Context, [][]byte, func([]byte) ([]byte, error)) error { return nil },
			}
			ctx, cancel := context.WithCancel(context.Background())
			var running sync.WaitGroup
			defer running.Wait()
			defer cancel()
			running.Go(func() { _ = worker.Run(ctx) })
			time.Sleep(shortPeriod / 2)
			f.expectCallEventCounts(roomID, leaver.userID, map[string]int{sweeperName: 2})
			time.Sleep(shortPeriod)
			f.expectCallEventCounts(roomID, leaver.userID, map[string]int{sweeperName: 0})
		})
	}
}
