package core

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxSuspendedWriteCount bounds the writes of a suspended user that add to the log and evict others' values from the store.
const maxSuspendedWriteCount = 100

// admitWrite refuses the API write of ctx if it is superseded or a duplicate. It must run in the turn that executes the
// write, so that no later write runs in between, and the epoch is durable whenever the write is.
func (e *Engine) admitWrite(ctx context.Context) error {
	if userID := writeepoch.GetUserID(ctx); userID != "" {
		if denial := e.requestHooks.CheckAccess(userID, ""); denial != nil {
			return e.admitSuspendedWrite(ctx, userID, denial)
		}
		delete(e.suspendedWriteCounts, userID)
	}
	err := writeepoch.AdmitAttempt(ctx, e.raiseWriteValue)
	return cmp.Or(e.err, err)
}

// admitSuspendedWrite is admitWrite for a suspended user. A final refusal needs a record, without which a second copy of the
// write could run after a reinstatement. So a write beyond maxSuspendedWriteCount gets RATE_LIMITED, which promises nothing.
func (e *Engine) admitSuspendedWrite(ctx context.Context, userID string, denial error) error {
	mayRecord, hasNewValue := e.suspendedWriteCounts[userID] < maxSuspendedWriteCount, false
	err := writeepoch.AdmitAttempt(ctx, func(digest writeepoch.Digest, value uint64) (previous uint64) {
		if mayRecord {
			previous = e.raiseWriteValue(digest, value)
		} else {
			previous = e.readWriteValue(digest)
		}
		hasNewValue = hasNewValue || value > previous
		return previous
	})
	if hasNewValue && mayRecord {
		e.suspendedWriteCounts[userID]++
	} else if hasNewValue {
		err = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, time.Minute, "%v, and has since sent over %d changes", denial, maxSuspendedWriteCount)
	}
	return cmp.Or(e.err, err)
}

func (e *Engine) readWriteValue(digest writeepoch.Digest) uint64 {
	value, err := e.getStore().ReadWriteValue(digest[:])
	e.checkStore(err)
	return value
}

// RefuseSupersededWrite returns the refusal of the API write of ctx, whose epoch is stale. That is
// writeepoch.ErrSuperseded, after which a client repeats the write, only if the store lacks its request ID.
func (e *Engine) RefuseSupersededWrite(ctx context.Context) error {
	_, err := requestHost{e}.Write(ctx, func(finish func(*event.Event, error)) { finish(nil, writeepoch.ErrSuperseded) })
	return err
}

// raiseWriteValue is a writeepoch.RaiseFunc. It logs a change, so a mirror that has a write also has its epoch.
func (e *Engine) raiseWriteValue(digest writeepoch.Digest, value uint64) uint64 {
	previous := e.storeWriteValue(digest, value)
	if value > previous {
		logged := &pb.WriteValue{Digest: digest[:], Value: value}
		record := e.getLogRecord(proto.Size(logged))
		record.WriteValues = append(record.WriteValues, logged)
	}
	return previous
}

func (e *Engine) replayWriteValues(values []*pb.WriteValue) {
	for _, logged := range values {
		var digest writeepoch.Digest
		copy(digest[:], logged.Digest)
		e.storeWriteValue(digest, logged.Value)
	}
}

func (e *Engine) storeWriteValue(digest writeepoch.Digest, value uint64) uint64 {
	previous, err := e.getStore().RaiseWriteValue(e.getWrites, digest, value)
	e.checkStore(err)
	return previous
}

// writeInResidentRoom is withResidentRoom for the API write of ctx, which a later one may supersede during a bootstrap.
func (e *Engine) writeInResidentRoom(ctx context.Context, roomID, userID string, resume residentRequest) {
	e.withResidentRoom(roomID, userID, func(r *room, err error) {
		if err == nil {
			err = e.admitWrite(ctx)
		}
		resume(r, err)
	})
}
