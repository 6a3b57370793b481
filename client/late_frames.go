package client

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxFrameAge is the age beyond which a frame is late. P3: a member that it lists may have left since, and the rest of
	// limits.RosterFreshness is for the leave's transit to the server. A frame beyond limits.RosterFreshness is stale too.
	maxFrameAge = limits.RosterFreshness - time.Second
	// maxFrameGap is the longest time between two frames on a link without a stall, since the server answers each keep-alive.
	maxFrameGap = limits.KeepAliveInterval + maxPace
)

// stallDetector tells a stall, after which a recent frame follows, from a standing delay, which buffering would only double.
type stallDetector struct {
	// lateSince is the time since which all frames have been late, or zero. staleSince is that for stale frames without a gap.
	lateSince, staleSince clock.Time
	lastArrivedAt         clock.Time
	// isStalled is whether the last frame was written before lateSince or staleSince.
	isStalled bool
}

func (d *stallDetector) observeFrame(writtenAt, now clock.Time) {
	extendSeries := func(since clock.Time, maxAge time.Duration) clock.Time {
		if now.Sub(writtenAt) <= maxAge {
			return 0
		}
		return cmp.Or(since, now)
	}
	if now.Sub(d.lastArrivedAt) > maxFrameGap {
		d.staleSince = 0
	}
	d.lateSince, d.staleSince = extendSeries(d.lateSince, maxFrameAge), extendSeries(d.staleSince, limits.RosterFreshness)
	d.lastArrivedAt, d.isStalled = now, writtenAt < max(d.lateSince, d.staleSince)
}

type datedFrame struct {
	frame  *pb.ServerFrame
	dating clock.Dating
}

// lateFrameBuffer holds a late frame that lists another member, and the frames after it, until they show which members have left.
type lateFrameBuffer struct {
	frames []datedFrame
	size   int
	stalls stallDetector
}

// mustBuffer reports whether frame must pass through addFrame. It must be called for every frame, since it updates b.stalls.
func (b *lateFrameBuffer) mustBuffer(frame *pb.ServerFrame, dating clock.Dating, now clock.Time) bool {
	b.stalls.observeFrame(dating.WrittenAt, now)
	return len(b.frames) > 0 || b.stalls.isStalled && slices.ContainsFunc(frame.Messages, mayAddMember)
}

// mayAddMember is false for a snapshot of one member, which is the device's own.
func mayAddMember(message *pb.ServerMessage) bool {
	return len(message.GetSnapshot().GetMembers()) > 1 || len(message.GetDelta().GetMembers()) > 0
}

func isErrorMessage(message *pb.ServerMessage) bool { return message.GetError() != nil }

// addFrame buffers a copy of frame. If frame ends the wait, it returns all buffered frames, without the members that have left.
// Otherwise it returns only the errors of frame, since the connection may close after one.
func (b *lateFrameBuffer) addFrame(frame *pb.ServerFrame, dating clock.Dating, now clock.Time) (released []datedFrame) {
	frame = proto.CloneOf(frame)
	b.frames, b.size = append(b.frames, datedFrame{frame, dating}), b.size+proto.Size(frame)
	endsMembership := slices.ContainsFunc(frame.Messages, func(message *pb.ServerMessage) bool { return message.GetMembershipEnded() != nil })
	if b.stalls.isStalled && !endsMembership && b.size <= limits.MaxServerFrameSize {
		for _, message := range frame.Messages {
			if isErrorMessage(message) {
				released = append(released, datedFrame{&pb.ServerFrame{Messages: []*pb.ServerMessage{message}}, dating})
			}
		}
		frame.Messages = slices.DeleteFunc(frame.Messages, isErrorMessage)
		return released
	}
	released, b.frames, b.size = b.frames, nil, 0
	omitRemovedMembers(released)
	return released
}

// omitRemovedMembers deletes from frames each member that the roster lacks after the last of them.
func omitRemovedMembers(frames []datedFrame) {
	getKey := func(member *pb.Member) [3]string {
		return [3]string{member.GetUserId(), member.GetDeviceId(), string(member.GetPublicKey())}
	}
	var lists []*[]*pb.Member
	byHandle := map[uint32]*pb.Member{}
	for _, dated := range frames {
		for _, message := range dated.frame.Messages {
			var list *[]*pb.Member
			switch body := message.Body.(type) {
			case *pb.ServerMessage_Snapshot:
				list = &body.Snapshot.Members
				clear(byHandle)
			case *pb.ServerMessage_Delta:
				list = &body.Delta.Members
				for _, removal := range body.Delta.Removals {
					delete(byHandle, removal.Handle)
				}
			case *pb.ServerMessage_MembershipEnded:
				// No removal follows, so only the device's own entry is kept, which a snapshot needs.
				maps.DeleteFunc(byHandle, func(_ uint32, member *pb.Member) bool {
					return !bytes.Equal(member.PublicKey, body.MembershipEnded.PublicKey)
				})
				continue
			default:
				continue
			}
			lists = append(lists, list)
			for _, member := range *list {
				byHandle[member.Handle] = member
			}
		}
	}
	isPresent := make(map[[3]string]bool, len(byHandle))
	for _, member := range byHandle {
		isPresent[getKey(member)] = true
	}
	for _, list := range lists {
		*list = slices.DeleteFunc(*list, func(member *pb.Member) bool { return !isPresent[getKey(member)] })
	}
}
