package client

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxFrameAge is the age beyond which a frame is late. P3: a member that it lists may have left since, and the rest of
// limits.RosterFreshness is for the leave's transit to the server.
const maxFrameAge = limits.RosterFreshness - time.Second

type datedFrame struct {
	frame  *pb.ServerFrame
	dating clock.Dating
}

// lateFrameBuffer holds a late frame that lists another member, and the frames after it, until they show which members have left.
type lateFrameBuffer struct {
	frames []datedFrame
	size   int
	// lateSince is the arrival of the first of the present consecutive late frames, or zero. A late frame that was written
	// after it shows a standing delay, which buffering would only double.
	lateSince clock.Time
}

// mustBuffer reports whether frame must pass through addFrame. It must be called for every frame, since it updates lateSince.
func (b *lateFrameBuffer) mustBuffer(frame *pb.ServerFrame, dating clock.Dating, now clock.Time) bool {
	if now.Sub(dating.WrittenAt) <= maxFrameAge {
		b.lateSince = 0
	} else if b.lateSince == 0 {
		b.lateSince = now
	}
	return len(b.frames) > 0 || dating.WrittenAt < b.lateSince && slices.ContainsFunc(frame.Messages, mayAddMember)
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
	if dating.WrittenAt < b.lateSince && !endsMembership && b.size <= limits.MaxServerFrameSize {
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
