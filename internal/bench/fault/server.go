package fault

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// Server is a server as fault injection controls it. It is running when InjectFaults begins.
type Server interface {
	// Kill stops the server at once, even if it is paused.
	Kill() error
	// Start starts a killed server, without waiting until it is ready.
	Start() error
	Pause() error
	Resume() error
	// WipeData removes the database of a killed server.
	WipeData() error
	// CopyData takes a crash-consistent copy of the database, whether or not the server runs.
	CopyData(copyID int) error
	// RestoreData replaces the database of a killed server with an earlier copy.
	RestoreData(copyID int) error
	SetClockOffset(offset time.Duration) error
}

// machine is a Server that supports scenario.Fault.IsPowerLoss.
type machine interface {
	// CutPower kills the process, if there is one, and clears the machine's memory.
	CutPower()
}

// transitionKind orders transitions at the same instant, so that a fault of zero length begins
// before it ends, and adjacent faults merge.
type transitionKind int

const (
	transitionCopy transitionKind = iota
	transitionBegin
	transitionEnd
)

type transition struct {
	at         time.Duration
	kind       transitionKind
	faultIndex int
}

// InjectFaults is InjectNodeFaults for the first node of a server.
func (s *Schedule) InjectFaults(ctx context.Context, serverIndex int, server Server, notBefore time.Duration, waitUntil func(context.Context, time.Duration) error) error {
	return s.InjectNodeFaults(ctx, Node{Server: serverIndex}, server, notBefore, waitUntil)
}

// InjectNodeFaults applies and undoes the process, disk and clock faults of one node in time order.
// waitUntil blocks until a time of the run. Faults that ended before notBefore are skipped.
func (s *Schedule) InjectNodeFaults(ctx context.Context, node Node, server Server, notBefore time.Duration, waitUntil func(context.Context, time.Duration) error) error {
	state, faults := serverState{server: server}, slices.Clone(s.Faults)
	for _, f := range s.NodeFaults {
		faults = append(faults, f.Interval)
	}
	for _, t := range listTransitions(faults, node.Server, notBefore) {
		if err := waitUntil(ctx, t.at); err != nil {
			return err
		}
		// Every node takes the copy for a rollback, whose target is not known yet.
		if t.faultIndex >= len(s.Faults) && t.kind != transitionCopy {
			target, err := s.NodeFaults[t.faultIndex-len(s.Faults)].WaitForTarget(ctx)
			if err != nil {
				return err
			}
			if target != node.Index {
				continue
			}
		}
		f := faults[t.faultIndex]
		if err := state.applyTransition(t, f.Fault); err != nil {
			return fmt.Errorf("%s fault of server %d at %v: %w", f.Kind, node.Server, t.at, err)
		}
	}
	return nil
}

func listTransitions(faults []Interval, serverIndex int, notBefore time.Duration) []transition {
	var transitions []transition
	for index, f := range faults {
		if f.End < notBefore || !slices.Contains(f.Servers, serverIndex) {
			continue
		}
		if f.Kind == scenario.FaultRollback {
			transitions = append(transitions, transition{max(f.Start-f.Age.ToDuration(), 0), transitionCopy, index})
		}
		transitions = append(transitions, transition{f.Start, transitionBegin, index}, transition{f.End, transitionEnd, index})
	}
	slices.SortStableFunc(transitions, func(a, b transition) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.kind, b.kind)) })
	return transitions
}

// serverState counts the active faults of one server.
type serverState struct {
	server      Server
	killCount   int
	pauseCount  int
	clockOffset time.Duration
	// isKilled and isPaused are the process's actual state. A killed process is not paused.
	isKilled, isPaused bool
}

func (s *serverState) applyTransition(t transition, f scenario.Fault) error {
	if t.kind == transitionCopy {
		return s.server.CopyData(t.faultIndex)
	}
	change := 1
	if t.kind == transitionEnd {
		change = -1
	}
	switch f.Kind {
	case scenario.FaultKill, scenario.FaultWipe, scenario.FaultRollback:
		s.killCount += change
		if m, isMachine := s.server.(machine); isMachine && f.IsPowerLoss && t.kind == transitionBegin {
			m.CutPower()
		}
	case scenario.FaultPause:
		s.pauseCount += change
	case scenario.FaultClockSkew:
		s.clockOffset += time.Duration(change) * f.Offset.ToDuration()
		return s.server.SetClockOffset(s.clockOffset)
	}
	if err := s.updateProcess(); err != nil || t.kind == transitionEnd {
		return err
	}
	switch f.Kind {
	case scenario.FaultWipe:
		return s.server.WipeData()
	case scenario.FaultRollback:
		return s.server.RestoreData(t.faultIndex)
	default:
		return nil
	}
}

// updateProcess brings the process to the state that the counts describe. A server that is due to
// restart during a pause starts when the pause ends.
func (s *serverState) updateProcess() error {
	switch {
	case s.killCount > 0 && !s.isKilled:
		s.isKilled, s.isPaused = true, false
		return s.server.Kill()
	case s.isKilled && s.killCount == 0 && s.pauseCount == 0:
		s.isKilled = false
		return s.server.Start()
	case !s.isKilled && !s.isPaused && s.pauseCount > 0:
		s.isPaused = true
		return s.server.Pause()
	case s.isPaused && s.pauseCount == 0:
		s.isPaused = false
		return s.server.Resume()
	default:
		return nil
	}
}
