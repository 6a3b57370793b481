// Package loopstate has what all parts of the core share in an iteration of its event loop: the time, the open batch
// of writes, and the error that stops the loop. It is not safe for concurrent use.
package loopstate

import (
	"errors"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// State belongs to the event loop. Other goroutines may use Store, Clock and ElapsedClock.
type State struct {
	Store        *store.Store
	Clock        clock.Clock
	ElapsedClock *elapsed.Clock
	Pipeline     *commit.Pipeline
	// ReportProgress is called at the start of each iteration, and regularly during a long one.
	ReportProgress func()
	// Now is read once for each iteration.
	Now clock.Time
	// Err is the cause of the first Stop.
	Err error
	// StoreError is nil, or the argument of the CheckStore that set Err. Err does not wrap it.
	StoreError error
	// checkpointsRequestedAt is the time of RequestCheckpoints, or zero.
	checkpointsRequestedAt, nextCheckpointAt clock.Time
	stepCount                                uint64
	// readAt is the last reading of Clock by RecordStep, and longestPause the longest time between two since that of Now.
	readAt       clock.Time
	longestPause time.Duration
}

// stepsPerReading is about 25 ms of the slowest steps.
const stepsPerReading = 256

// RecordStep counts a unit of work of bounded duration, so that a long iteration can be told from a pause of the process.
func (s *State) RecordStep() {
	if s.stepCount++; s.stepCount%stepsPerReading == 0 {
		s.readClock()
	}
}

func (s *State) readClock() {
	s.ReportProgress()
	previous := max(s.readAt, s.Now)
	s.readAt = s.Clock.Now()
	s.longestPause = max(s.longestPause, s.readAt.Sub(previous))
}

// StartIteration sets Now. It returns the time since the previous iteration began, and the longest part of that without known progress.
func (s *State) StartIteration() (gap, pause time.Duration) {
	s.readClock()
	gap, pause = s.readAt.Sub(s.Now), s.longestPause
	s.Now, s.longestPause = s.readAt, 0
	return gap, pause
}

// New returns a State whose owner must set Pipeline and ReportProgress.
func New(database *store.Store, source clock.Clock, elapsedClock *elapsed.Clock) *State {
	now := source.Now()
	return &State{Store: database, Clock: source, ElapsedClock: elapsedClock, Now: now, nextCheckpointAt: now.Add(maxCheckpointInterval)}
}

func (s *State) GetWrites() *store.Batch { return s.Pipeline.GetWrites() }

func (s *State) GetLogRecord(size int) *pb.LogRecord { return s.Pipeline.GetLogRecord(size) }

// GetStore returns the store for a read, with every write so far visible.
func (s *State) GetStore() *store.Store {
	s.ApplyWrites()
	return s.Store
}

func (s *State) ApplyWrites() {
	if s.Err == nil {
		s.CheckStore(s.Pipeline.ApplyWrites())
	}
}

// CheckStore stops the engine if err, from the store, is not nil. The caller may carry on with a
// zero result, since nothing that it does afterwards is written or released.
func (s *State) CheckStore(err error) {
	if err != nil && s.Err == nil {
		s.Err, s.StoreError = NewStorageError(err), err
	}
}

func (s *State) Stop(cause error) {
	if s.Err == nil {
		s.Err = cause
	}
}

// NewStorageError returns what callers are told while the store is failing.
func NewStorageError(cause error) error {
	if _, isReportable := errors.AsType[*apierror.Error](cause); isReportable {
		return cause
	}
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_STORAGE_FAILED, time.Second, "the server's storage has failed: %v", cause)
}

// A reboot loses the time since the last checkpoint. Each batch of writes has one, and these bound the interval on an idle server.
const minCheckpointInterval, maxCheckpointInterval = 10 * time.Second, time.Hour

// GetElapsedTime returns the reading of the elapsed clock in this iteration.
func (s *State) GetElapsedTime() elapsed.Time { return s.ElapsedClock.GetTimeAt(s.Now) }

// RequestCheckpoints stores checkpoints at doubling intervals, so that a reboot loses at most half of the age of a reading of
// this iteration, or minCheckpointInterval.
func (s *State) RequestCheckpoints() {
	s.checkpointsRequestedAt, s.nextCheckpointAt = s.Now, min(s.nextCheckpointAt, s.Now.Add(minCheckpointInterval))
}

func (s *State) StoreDueCheckpoint() {
	if s.Now >= s.nextCheckpointAt {
		s.GetWrites() // The pipeline adds the checkpoint.
		s.nextCheckpointAt = s.Now.Add(min(max(s.Now.Sub(s.checkpointsRequestedAt), minCheckpointInterval), maxCheckpointInterval))
	}
}
