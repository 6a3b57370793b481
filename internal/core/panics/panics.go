// Package panics keeps one caller's input from restarting the core again and again.
//
// A panic on the event loop stops the core, and the server starts a new one. The Table outlives those cores. It counts the panics
// of which each Source is suspected, and refuses a Source from its second panic on, for a time that doubles with each further one.
// The first is free, because a new core cures a panic that came from the old one's state.
package panics

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	firstRefusalDuration = time.Minute
	maxDoublingCount     = 10
	// recordLifetime counts from the last panic of a Source, and exceeds the longest refusal.
	recordLifetime = 24 * time.Hour
)

// ErrPanic is wrapped by the error with which a panic stops the core.
var ErrPanic = errors.New("the event loop has panicked")

// Source is one kind of input from one caller.
type Source struct {
	// Caller is a user ID or a server name. It is empty for the admin's and the backends' tokens.
	Caller string
	// Kind is an API procedure, a kind of device request, or PeerMessages.
	Kind string
}

// PeerMessages is the Kind of all input from another server.
const PeerMessages = "messages"

type record struct {
	panicCount  int
	lastPanicAt clock.Time
}

// Table belongs to the event loop of the running core. Its zero value is empty.
type Table struct {
	// Observe is nil, or is told of each panic.
	Observe func(cause any, stack []byte)
	records map[Source]record
	// batchSources are the admitted inputs of the open batch. Those from iterationIndex on belong to the running iteration.
	batchSources   []Source
	iterationIndex int
}

// StartIteration precedes each iteration of the event loop.
func (t *Table) StartIteration() { t.iterationIndex = len(t.batchSources) }

// StartBatch follows the finalisation of each batch.
func (t *Table) StartBatch() { t.batchSources, t.iterationIndex = t.batchSources[:0], 0 }

// AdmitInput returns the refusal of an input of source, or records that the running iteration handles it.
func (t *Table) AdmitInput(source Source, now clock.Time) error {
	if known := t.records[source]; known.panicCount > 1 {
		if remaining := known.lastPanicAt.Add(firstRefusalDuration << min(known.panicCount-2, maxDoublingCount)).Sub(now); remaining > 0 {
			return apierror.New(pb.ErrorCode_ERROR_CODE_INTERNAL, "this caller's input (%s) is refused for %v, because a defect has restarted the server's core %d times while it handled such input",
				source.Kind, remaining.Round(time.Second), known.panicCount)
		}
	}
	t.batchSources = append(t.batchSources, source)
	return nil
}

// RecordPanic returns the error that stops the core, and the suspects. Those are the sources of the running iteration or, if it has
// none, the users with input in the open batch. Busy peers have input in every batch, so that says nothing about them.
func (t *Table) RecordPanic(cause any, stack []byte, now clock.Time) (suspects []Source, _ error) {
	if t.Observe != nil {
		t.Observe(cause, stack)
	}
	if t.records == nil {
		t.records = make(map[Source]record)
	}
	maps.DeleteFunc(t.records, func(_ Source, known record) bool { return now.Sub(known.lastPanicAt) > recordLifetime })
	candidates, isDirect := t.batchSources, t.iterationIndex < len(t.batchSources)
	if isDirect {
		candidates = candidates[t.iterationIndex:]
	}
	isCounted := make(map[Source]bool)
	for _, source := range candidates {
		if !isCounted[source] && (isDirect || source.Kind != PeerMessages) {
			isCounted[source], suspects = true, append(suspects, source)
			t.records[source] = record{t.records[source].panicCount + 1, now}
		}
	}
	t.StartBatch()
	refusal := apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second, "the server is restarting its core; a write may or may not have taken effect")
	return suspects, fmt.Errorf("%w: %w", ErrPanic, refusal)
}
