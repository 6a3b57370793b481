package core

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// admitWrite refuses the API write of ctx if it is superseded or a duplicate. It must run in the turn that executes the
// write, so that no later write runs in between, and the epoch is durable whenever the write is.
func (e *Engine) admitWrite(ctx context.Context) error {
	err := writeepoch.AdmitAttempt(ctx, e.raiseWriteValue)
	return cmp.Or(e.err, err)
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
