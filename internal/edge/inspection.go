package edge

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file describes a call for AdminService.DiagnoseCall. It reads the state that routing needs anyway. Only a device that
// requests a key or rejects a member has a deviceTrace.

// maxTracedSenderCount bounds deviceTrace.keyRequests.
const maxTracedSenderCount = 8

// deviceTrace is what one device has told the edge about its problems. The room's mutex guards it.
type deviceTrace struct {
	keyRequests []tracedRequest
	// rejectedHandles is the last PinReport.
	rejectedHandles []uint32
}

// tracedRequest is a series of unconditional key requests to one sender, which the next key of that sender ends.
type tracedRequest struct {
	senderPrefix    uint64
	firstAt, lastAt clock.Time
	requestCount    uint32
	isAnswered      bool
}

func (o *outbox) ensureTrace() *deviceTrace {
	if o.trace == nil {
		o.trace = &deviceTrace{}
	}
	return o.trace
}

// recordRequest replaces a series that is over if the list is full. So a request to many senders does not evict a long series.
func (t *deviceTrace) recordRequest(senderPrefix uint64, now clock.Time) {
	isOver := func(traced tracedRequest) bool {
		return traced.isAnswered || now.Sub(traced.lastAt) > limits.MaxKeyRequestGap
	}
	index := slices.IndexFunc(t.keyRequests, func(traced tracedRequest) bool { return traced.senderPrefix == senderPrefix })
	switch {
	case index >= 0 && !isOver(t.keyRequests[index]):
		t.keyRequests[index].lastAt = now
		t.keyRequests[index].requestCount++
		return
	case index >= 0:
	case len(t.keyRequests) < maxTracedSenderCount:
		index, t.keyRequests = len(t.keyRequests), append(t.keyRequests, tracedRequest{})
	default:
		index = slices.IndexFunc(t.keyRequests, isOver)
	}
	if index >= 0 {
		t.keyRequests[index] = tracedRequest{senderPrefix: senderPrefix, firstAt: now, lastAt: now, requestCount: 1}
	}
}

// recordKey accepts a nil t.
func (t *deviceTrace) recordKey(senderPrefix uint64) {
	for index := 0; t != nil && index < len(t.keyRequests); index++ {
		if traced := &t.keyRequests[index]; traced.senderPrefix == senderPrefix {
			traced.isAnswered = true
		}
	}
}

func (o *outbox) applyPinReport(report *pb.PinReport) error {
	if count := len(report.RejectedMembers); count > limits.MaxPinReportSize {
		return apierror.New(pb.ErrorCode_ERROR_CODE_TOO_LARGE, "rejected_members has %d elements, limit is %d", count, limits.MaxPinReportSize)
	}
	o.ensureTrace().rejectedHandles = slices.Compact(slices.Sorted(slices.Values(report.RejectedMembers)))
	return nil
}

// Inspector reads an Edge. It is safe for concurrent use.
type Inspector struct{ *Edge }

// InspectDevices describes each membership of a room that has an outbox on this edge.
func (e Inspector) InspectDevices(roomID string) *pb.NodeInspection {
	r := e.findRoom(roomID)
	if r == nil {
		return &pb.NodeInspection{}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, storage := e.options.Clock.Now(), make([]pb.DeviceInspection, len(r.outboxes))
	inspection := &pb.NodeInspection{Devices: make([]*pb.DeviceInspection, len(r.outboxes))}
	for index, own := range r.outboxes {
		inspection.Devices[index] = &storage[index]
		own.describeDevice(&storage[index], now)
	}
	return inspection
}

func (o *outbox) describeDevice(described *pb.DeviceInspection, now clock.Time) {
	described.MembershipPrefix, described.IsConnected, described.KeepAliveAgeMs = o.id.GetPrefix(), o.session != nil, o.lease.encodeKeepAliveAge(now)
	if described.UnacknowledgedKeyCount = uint32(o.keysSize / limits.KeyRecordSize); o.keysSize > 0 {
		described.UnacknowledgedKeyAgeMs = encodeAge(now.Sub(o.getOldestKeys().queuedAt))
	}
	if o.trace == nil {
		return
	}
	for _, traced := range o.trace.keyRequests {
		described.KeyRequests = append(described.KeyRequests, &pb.KeyRequestInspection{
			SenderPrefix: traced.senderPrefix, RequestCount: traced.requestCount, IsAnswered: traced.isAnswered,
			FirstAgeMs: encodeAge(now.Sub(traced.firstAt)), LastAgeMs: encodeAge(now.Sub(traced.lastAt)),
		})
	}
	for _, handle := range o.trace.rejectedHandles {
		if rejected := o.room.byHandle.findMember(handle); rejected != nil {
			described.RejectedPrefixes = append(described.RejectedPrefixes, rejected.prefix)
		}
	}
}

func (l *replicatedLease) encodeKeepAliveAge(now clock.Time) *uint32 {
	return encodeOptionalAge(clock.Time(max(l.keepAliveAt.Load(), l.receivedKeepAliveAt.Load())), now)
}

// encodeOptionalAge returns nil if at is zero.
func encodeOptionalAge(at, now clock.Time) *uint32 {
	if at == 0 {
		return nil
	}
	return proto.Uint32(encodeAge(now.Sub(at)))
}

// InspectRoster returns the members of a room, and the servers without their links. Each local member has a DeviceInspection with
// only the last keep-alive, which a voter's edge knows for the devices of all nodes.
func (e Inspector) InspectRoster(roomID string) (members []*pb.MemberInspection, servers []*pb.ServerInspection) {
	r := e.findRoom(roomID)
	if r == nil {
		return nil, nil
	}
	r.mutex.Lock()
	now, storage, ids := e.options.Clock.Now(), make([]pb.MemberInspection, len(r.byID)), make([]event.MembershipID, len(r.byID))
	members = make([]*pb.MemberInspection, 0, len(r.byID))
	for id, listed := range r.byID {
		index := len(members)
		described := &storage[index]
		ids[index], members = id, append(members, described)
		described.MembershipId, described.UserId, described.DeviceId = ids[index][:], listed.userID, listed.content.DeviceId
		described.IsSender, described.StageRole, described.IsUnconfirmed = listed.isSender, listed.stageRole, listed.isUnconfirmed
	}
	for _, o := range r.origins {
		servers = append(servers, &pb.ServerInspection{ServerName: o.server.name, MemberCount: uint32(o.memberCount), ConfirmationAgeMs: encodeOptionalAge(o.getConfirmedAt(), now)})
	}
	r.mutex.Unlock()
	for index, described := range members {
		if event.GetServerName(described.UserId) == e.options.ServerName {
			described.Device = &pb.DeviceInspection{MembershipPrefix: ids[index].GetPrefix(), KeepAliveAgeMs: e.leases.findLease(ids[index]).encodeKeepAliveAge(now)}
		}
	}
	return members, servers
}
