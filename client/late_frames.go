package client

import (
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

// maxByteTransferTime is that of 16 kbit/s. A frame whose size explains its age is not late: the frames behind it would take as long.
const maxByteTransferTime = 500 * time.Microsecond

type datedFrame struct {
	frame  *pb.ServerFrame
	dating clock.Dating
}

// lateFrameBuffer holds a late frame that lists a member, and the frames after it, until they show which members have left.
type lateFrameBuffer struct {
	frames    []datedFrame
	size      int
	startedAt clock.Time
}

// mustBuffer reports whether frame must pass through addFrame.
func (b *lateFrameBuffer) mustBuffer(frame *pb.ServerFrame, dating clock.Dating, now clock.Time) bool {
	age := now.Sub(dating.WrittenAt)
	return len(b.frames) > 0 || age > maxFrameAge && slices.ContainsFunc(frame.Messages, hasMember) && age > time.Duration(proto.Size(frame))*maxByteTransferTime
}

func hasMember(message *pb.ServerMessage) bool {
	return message.GetSnapshot() != nil || len(message.GetDelta().GetMembers()) > 0
}

// addFrame buffers a copy of frame. If frame ends the wait, it returns all buffered frames, without the members that have left.
func (b *lateFrameBuffer) addFrame(frame *pb.ServerFrame, dating clock.Dating, now clock.Time) (released []datedFrame) {
	if len(b.frames) == 0 {
		b.startedAt = now
	}
	b.frames, b.size = append(b.frames, datedFrame{proto.CloneOf(frame), dating}), b.size+proto.Size(frame)
	mayBeLast := slices.ContainsFunc(frame.Messages, func(message *pb.ServerMessage) bool {
		return message.GetMembershipEnded() != nil || message.GetError() != nil
	})
	// startedAt ends the wait on a link on which every frame is late.
	if dating.WrittenAt < min(now.Add(-maxFrameAge), b.startedAt) && !mayBeLast && b.size <= limits.MaxServerFrameSize {
		return nil
	}
	released, *b = b.frames, lateFrameBuffer{}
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
