package keyroute

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// queueRequest skips a conditional request that the device would not answer. A device repeats its
// unconfirmed keys on each connection, so the endpoint sees all of them. It needs Call.mutex.
func (e *Endpoint) queueRequest(requester *member, isConditional bool) (isQueued bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if isConditional && !e.hasUnconfirmedKey.Load() && len(e.expectedReports[requester.home].reportIDs) == 0 {
		return false
	}
	if e.requesters == nil {
		e.requesters = map[uint32]bool{}
	}
	if _, isMerged := e.requesters[requester.Handle]; !isMerged || !isConditional {
		e.requesters[requester.Handle] = isConditional
	}
	e.scheduleFlush(e.call.table.getFlushDelay())
	return true
}

// scheduleFlush needs e.mutex.
func (e *Endpoint) scheduleFlush(delay time.Duration) {
	e.flushDelay = min(e.flushDelay, delay)
	if !e.isFlushQueued {
		e.isFlushQueued, e.flushDelay = true, delay
		e.call.router.flushes.push(e)
	}
}

// flush sends the waiting reports and requests as one frame.
func (e *Endpoint) flush(now clock.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isFlushQueued = false
	if e.isDetached {
		return
	}
	messages := e.takeReports()
	if len(e.requesters) > 0 {
		if now.Sub(e.requestedAt) < requestInterval {
			e.scheduleFlush(e.flushDelay)
		} else {
			for _, isConditional := range [...]bool{true, false} {
				handles := slices.DeleteFunc(slices.Sorted(maps.Keys(e.requesters)), func(handle uint32) bool { return e.requesters[handle] != isConditional })
				if len(handles) > 0 {
					request := &pb.KeyRequest{Members: handles, IsConditional: isConditional}
					messages = append(messages, &pb.ServerMessage{Body: &pb.ServerMessage_KeyRequest{KeyRequest: request}})
				}
			}
			e.requesters, e.requestedAt = nil, now
		}
	}
	e.sendMessages(messages, e.flushDelay)
}

// sendMessages needs e.mutex.
func (e *Endpoint) sendMessages(messages []*pb.ServerMessage, maxDelay time.Duration) {
	if len(messages) > 0 && !e.isDetached {
		encoded, _ := proto.Marshal(&pb.ServerFrame{Messages: messages}) // only an invalid string can fail, and messages have none
		e.connection.Send(encoded, maxDelay)
	}
}
