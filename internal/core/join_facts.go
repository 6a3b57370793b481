package core

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxPartJoinCount bounds the joins that wait for the store reads of later ones.
const maxPartJoinCount = 16

// joinPrefetcher reads the stored facts of an edge's joins before they reach the event loop. It is safe for concurrent use.
type joinPrefetcher struct {
	// mutex guards the fields below.
	mutex    sync.Mutex
	sessions map[uint64]*pb.SessionOpen
	// pins has the joins that have been handled, until they are decided.
	pins []joinPin
}

type joinPin struct {
	*store.Pin
	session uint64
	device  *pb.SessionOpen
	message *pb.Join
	keys    *admission.Keys
}

// prefetchedPart is a sequence of a batch's inputs, without the closes.
type prefetchedPart struct {
	inputs []*pb.SessionInput
	// pins has the joins for which mayReadRows is true. Their Pins are set after reads.
	pins   []joinPin
	reads  sync.WaitGroup
	isRead atomic.Bool
	// releaseRooms is set after reads too.
	releaseRooms func()
}

// readFacts must not run in an iteration.
func (p *prefetchedPart) readFacts(e *Engine) {
	roomIDs := make([]string, len(p.pins))
	for index, join := range p.pins {
		roomIDs[index] = join.message.RoomId
	}
	p.releaseRooms = e.rooms.Prefetcher.PrefetchRooms(roomIDs)
	e.pinJoins(p.pins)
	p.isRead.Store(true)
}

// findKeys returns nil for a message that was not prefetched.
func (p *prefetchedPart) findKeys(message *pb.Join) *admission.Keys {
	for index := range p.pins {
		if p.pins[index].message == message {
			return p.pins[index].keys
		}
	}
	return nil
}

// splitInputs returns at least one part, and has read none of them.
func (p *joinPrefetcher) splitInputs(inputs []*pb.SessionInput, isGraceOver bool) []*prefetchedPart {
	parts := []*prefetchedPart{{}}
	for _, input := range inputs {
		if len(parts[len(parts)-1].pins) == maxPartJoinCount {
			parts = append(parts, &prefetchedPart{})
		}
		part := parts[len(parts)-1]
		if device, message := p.observeInput(input), input.GetRequest().GetJoin(); device != nil && message != nil && mayReadRows(message, isGraceOver) {
			part.pins = append(part.pins, joinPin{session: input.Session, device: device, message: message})
		}
		if input.GetClose() == nil {
			part.inputs = append(part.inputs, input)
		}
	}
	return parts
}

// mayReadRows is false for a resume whose membership is probably live, since that reads nothing.
func mayReadRows(message *pb.Join, isGraceOver bool) bool {
	leaseAge := time.Duration(max(message.LeaseAgeMs, message.UnconfirmedMs)) * time.Millisecond
	return !message.IsResume || leaseAge+limits.KeepAliveInterval >= limits.LeaseDelay && isGraceOver
}

// pinJoins sets each Pin. It must not run in an iteration.
func (e *Engine) pinJoins(pins []joinPin) {
	joins := make([]store.JoinKeys, len(pins))
	var baselines []func()
	for index, join := range pins {
		device, message := join.device, join.message
		request, keys := admission.NewRequest(message, device.UserId, device.DeviceId), admission.ComputeKeys(message.RoomId, device.UserId, device.DeviceId)
		joins[index], pins[index].keys = listJoinRows(&request, keys), keys
		if request.IsRejoin() && !message.IsResume {
			baselines = append(baselines, func() { e.addMissingBaseline(message.RoomId, keys.Device) })
		}
		e.rooms.Deferred.PrefetchUser(device.UserId)
	}
	for index, pin := range e.options.Store.GetRowCache().PinJoins(joins) {
		pin.DecodeExpiries()
		pins[index].Pin = pin
	}
	for _, addBaseline := range baselines {
		addBaseline()
	}
}

// listJoinRows returns the rows that package call reads for request. Those of a resume suffice if its membership has a leave.
func listJoinRows(request *admission.Request, keys *admission.Keys) store.JoinKeys {
	rows := store.JoinKeys{RoomID: request.Message.RoomId, Memberships: []event.MembershipID{request.ID}, Expiries: []event.MembershipID{keys.Device, keys.Operator}}
	switch {
	case request.Message.IsResume:
		rows.Expiries = append(rows.Expiries, request.ID)
		return rows
	case request.IsRejoin():
		rows.Memberships, rows.Expiries = append(rows.Memberships, request.PreviousID), append(rows.Expiries, keys.LastJoin, request.PreviousID)
	default:
		rows.JoiningUserID, rows.Removals, rows.Expiries = request.UserID, keys.Removals[:], append(rows.Expiries, keys.LastJoin)
	}
	writeepoch.RecordJoin(request.UserID, request.Message.WriteEpoch, func(digest writeepoch.Digest, _ uint64) uint64 { rows.WriteDigest = digest[:]; return 0 })
	return rows
}

// observeInput returns the device of the input's session, or nil.
func (p *joinPrefetcher) observeInput(input *pb.SessionInput) *pb.SessionOpen {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if open := input.GetOpen(); open != nil {
		p.sessions[input.Session] = open
	} else if input.GetClose() != nil {
		delete(p.sessions, input.Session)
	}
	return p.sessions[input.Session]
}

// takeDecided takes handled, and returns the joins that have been decided, for releasePins. It needs an iteration.
func (p *joinPrefetcher) takeDecided(edge *call.Edge, handled []joinPin) (decided []joinPin) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	decided = make([]joinPin, 0, len(handled))
	p.pins = slices.DeleteFunc(append(p.pins, handled...), func(pin joinPin) bool {
		isDecided := !edge.IsJoinUndecided(pin.session, pin.message)
		if isDecided {
			decided = append(decided, pin)
		}
		return isDecided
	})
	return decided
}

// releasePins needs no iteration.
func releasePins(pins []joinPin) {
	for _, pin := range pins {
		pin.Release()
	}
}

// addMissingBaseline gives an Expiry from before release 0.3 the parents of its leave, which are the heads of that time, as its
// baseline. It must not run in an iteration. After a failure the baseline stays empty, which admits no removed device.
func (e *Engine) addMissingBaseline(roomID string, deviceKey event.MembershipID) {
	var expiry *pb.Expiry
	_ = e.options.Store.RunRead(func() (err error) {
		expiry, err = e.options.Store.GetRowCache().FindExpiry(deviceKey[:])
		return err
	})
	isOld := len(expiry.GetControlParents()) == 0 || expiry.FirstJoin != nil
	if len(expiry.GetMembershipId()) != len(deviceKey) || !isOld || len(expiry.ObservedHeads)+len(expiry.FirstJoin.GetPrecedingEventIds()) > 0 {
		return
	}
	var leave *event.Event
	_ = e.options.Store.RunRead(func() (err error) {
		leave, err = e.options.Store.FindLeaveEvent(store.HashRoomID(roomID), e.options.ServerName, event.MembershipID(expiry.MembershipId))
		return err
	})
	_ = e.stage(func() error {
		if leave != nil && proto.Equal(rooms.CallHost{Table: e.rooms}.FindExpiry(deviceKey[:]), expiry) {
			expiry = proto.CloneOf(expiry)
			if expiry.MayFollowDeviceRemoval = expiry.FirstJoin == nil; expiry.MayFollowDeviceRemoval {
				expiry.ControlParents = leave.Body.ControlParents
			} else {
				expiry.FirstJoin.PrecedingEventIds = leave.Body.ControlParents
			}
			e.loop.GetWrites().PutExpiry(expiry)
		}
		return nil
	})
}
