package runner

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/bench/limiter"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	"github.com/rollcall/rollcall/internal/platform/admission"
	"github.com/rollcall/rollcall/internal/platform/governor"
)

// joinPolicy starts no device while a worker stays behind with its running ones.
var joinPolicy = limiter.Policy{MaxGroupSize: 8, TargetBacklog: 20 * time.Millisecond}

// runWorker drives the assigned calls. Their devices stay connected until the process exits.
func runWorker(ctx context.Context, task *assignment, parent *parentConnection) error {
	wholePlan, err := plan.New(task.Scenario)
	if err != nil {
		return err
	}
	environment, err := newNetworkEnvironment(task.Federation)
	if err != nil {
		return err
	}
	monitor, err := admission.NewBacklogMonitor()
	if err != nil {
		return err
	}
	options := driver.Options{
		JoinLimiter: limiter.New(joinPolicy, func() { <-monitor.Start() }),
		Plan:        wholePlan, Environment: environment, Clock: &parent.clock, Split: task.Split,
		Schedule: parent.schedule, ExternalSchedule: parent.externalSchedule,
		PreviousSDK: PreviousSDK, PreviousFraction: task.Previous.DeviceFraction,
	}
	var joins joinLog
	if task.JoinLogPath != "" {
		options.ObserveJoin = joins.addJoin
	}
	parent.joinLimiter.Store(options.JoinLimiter)
	if task.isChecker() {
		listenerFile := os.NewFile(listenerDescriptor, "listener")
		task.Split.Listener, err = net.FileListener(listenerFile)
		if err := errors.Join(err, listenerFile.Close()); err != nil {
			return err
		}
	}
	for _, index := range task.CallIndexes {
		options.Calls = append(options.Calls, wholePlan.Calls[index])
	}
	callDriver, err := driver.New(options)
	if err != nil {
		return err
	}
	// The other workers' calls would only add to this heap.
	wholePlan.Calls = nil
	preparesLate := task.Split != nil && task.Start.IsZero()
	if !preparesLate {
		if err := callDriver.Prepare(ctx); err != nil {
			return err
		}
	}
	runtimeOptions := governor.Options{PollInterval: 50 * time.Millisecond, KeepsGCPercent: true}
	if task.HeapSize > 0 {
		runtimeOptions.Garbage = reserveHeap(task.HeapSize, task.BusyThreadCount)
	}
	go governor.Run(ctx, runtimeOptions)
	parent.sendMessage(childMessage{IsReady: true})
	<-parent.started
	if preparesLate {
		if err := callDriver.Prepare(ctx); err != nil {
			return err
		}
		if delay := parent.clock.GetElapsed(); delay > 0 {
			return fmt.Errorf("the split call was ready %v after time 0: use --hosts with a later --start", delay.Round(time.Millisecond))
		}
	}
	go func() {
		for runclock.Sleep(ctx, progressInterval) == nil {
			<-monitor.Start()
			parent.sendMessage(childMessage{Progress: new(callDriver.GetProgress())})
		}
	}()
	result, err := callDriver.Run(ctx)
	if err != nil {
		return err
	}
	if task.JoinLogPath != "" {
		if err := writeFile(task.JoinLogPath, joins.writeCSV); err != nil {
			return err
		}
	}
	parent.sendMessage(childMessage{IsDone: true, Load: result})
	return nil
}
