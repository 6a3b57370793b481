package account

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// MaxSuspendedWriteCount bounds the writes of a suspended user that add to the log and evict others' values from the store.
const MaxSuspendedWriteCount = 100

// AdmitWrite refuses the API write of ctx if it is superseded or a duplicate. It must run in the iteration that executes the
// write, so that no later write runs in between, and the epoch is durable whenever the write is.
func (t *Table) AdmitWrite(ctx context.Context) error {
	if userID := writeepoch.GetUserID(ctx); userID != "" {
		if denial := t.CheckAccess(userID, ""); denial != nil {
			return t.admitSuspendedWrite(ctx, userID, denial)
		}
		delete(t.suspendedWriteCounts, userID)
	}
	return writeepoch.AdmitAttempt(ctx, t.RaiseWriteValue)
}

// admitSuspendedWrite is AdmitWrite for a suspended user. A final refusal needs a record, without which a second copy of the
// write could run after a reinstatement. So a write beyond MaxSuspendedWriteCount gets RATE_LIMITED, which promises nothing.
func (t *Table) admitSuspendedWrite(ctx context.Context, userID string, denial error) error {
	mayRecord, hasNewValue := t.suspendedWriteCounts[userID] < MaxSuspendedWriteCount, false
	err := writeepoch.AdmitAttempt(ctx, func(digest writeepoch.Digest, value uint64) (previous uint64) {
		if mayRecord {
			previous = t.RaiseWriteValue(digest, value)
		} else {
			previous = t.ReadWriteValue(digest)
		}
		hasNewValue = hasNewValue || value > previous
		return previous
	})
	if hasNewValue && mayRecord {
		t.suspendedWriteCounts[userID]++
	} else if hasNewValue {
		err = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, time.Minute, "%v, and has since sent over %d changes", denial, MaxSuspendedWriteCount)
	}
	return err
}

// ReadWriteValue returns 0 for an absent digest.
func (t *Table) ReadWriteValue(digest writeepoch.Digest) uint64 {
	value, err := t.options.GetStore().ReadWriteValue(digest[:])
	t.options.CheckStore(err)
	return value
}

// RaiseWriteValue is a writeepoch.RaiseFunc. It logs a change, so a mirror that has a write also has its epoch.
func (t *Table) RaiseWriteValue(digest writeepoch.Digest, value uint64) uint64 {
	previous := t.storeWriteValue(digest, value)
	if value > previous {
		logged := &pb.WriteValue{Digest: digest[:], Value: value}
		record := t.options.Pipeline.GetLogRecord(proto.Size(logged))
		record.WriteValues = append(record.WriteValues, logged)
	}
	return previous
}

// ReplayWriteValues applies values from the mirrored log.
func (t *Table) ReplayWriteValues(values []*pb.WriteValue) {
	if len(values) > 0 {
		t.options.CheckStore(store.RaiseWriteValues(t.options.GetStore(), t.options.Pipeline.GetWrites, values))
	}
}

func (t *Table) storeWriteValue(digest writeepoch.Digest, value uint64) uint64 {
	if cached := t.options.Store.GetRowCache().FindWriteValue(digest[:]); cached > 0 && cached >= value {
		return cached
	}
	previous, err := t.options.GetStore().RaiseWriteValue(t.options.Pipeline.GetWrites, digest, value)
	t.options.CheckStore(err)
	return previous
}
