package core

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// replayGroupSize is the bytes of records that share a task. While devices reconnect, each task costs a pass of the scheduler.
const replayGroupSize = 64 << 10

type replayedRecord struct {
	*pb.LogRecord
	events []*event.Event
}

// Replay applies records of this server's log, in order. It is idempotent, and must precede MarkRecovered.
func (e *Engine) Replay(payloads ...[]byte) error {
	records, err := e.decodeRecords(payloads)
	if err != nil {
		return err
	}
	var group []replayedRecord
	groupSize := 0
	for index, record := range records {
		group, groupSize = append(group, record), groupSize+len(payloads[index])
		if groupSize >= replayGroupSize || index == len(payloads)-1 {
			if err := e.replayGroup(group); err != nil {
				return err
			}
			group, groupSize = nil, 0
		}
	}
	return nil
}

// decodeRecord checks no signature, because the record was sealed under this server's secret.
func decodeRecord(payload []byte) (replayedRecord, error) {
	record := replayedRecord{LogRecord: &pb.LogRecord{}}
	// The fields that this release lacks include the join times of earlier ones.
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(payload, record.LogRecord); err != nil {
		return record, err
	}
	for _, signed := range record.Events {
		decoded, err := event.Decode(signed)
		if err != nil {
			return record, err
		}
		record.events = append(record.events, decoded)
	}
	return record, nil
}

// replayGroup continues with the same record after a room was busy.
func (e *Engine) replayGroup(group []replayedRecord) error {
	return e.updateWhenIdle(context.Background(), writeLane, func() error {
		for ; len(group) > 0; group = group[1:] {
			if err := e.runTurn(func() error { return e.applyRecord(group[0]) }); err != nil {
				return err
			}
			e.unloadReplayedRooms()
		}
		return nil
	})
}

func (e *Engine) applyRecord(record replayedRecord) error {
	e.accounts.ReplayWriteValues(record.WriteValues)
	if err := e.replayFetchMarkers(record.FetchMarkers); err != nil {
		return err
	}
	for _, replayed := range record.events {
		r, err := e.ensureRoom(replayed.RoomID)
		if err != nil {
			return err
		}
		e.applyEvent(r, replayed, fromMirror)
	}
	for _, rule := range record.AccessRules {
		e.accounts.ReplayAccessRule(rule)
	}
	for _, deletion := range record.Deletions {
		if err := e.replayDeletion(deletion); err != nil {
			return err
		}
	}
	for _, replayed := range record.Erasures {
		e.erasures.ApplyErasure(replayed)
	}
	for _, readable := range record.ReadableRanges {
		e.getWrites().PutReadableRange(readable)
	}
	e.applyDecisions(record.LogRecord)
	e.deleteReplayedJoinTimes(record.events)
	e.applyWrites()
	return e.err
}
