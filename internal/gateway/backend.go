package gateway

import (
	"context"
	"math"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Backend is what the device WebSocket needs from the server behind it.
type Backend interface {
	// OpenSession starts the session of an authenticated device. It takes ownership of device.
	OpenSession(device *pb.SessionOpen, connection Connection) (Session, error)
}

// NoWrite is the maxDelay of a message that can wait for any later write.
const NoWrite = time.Duration(math.MaxInt64)

// Session is the server's side of one connection, and decides when that is written to. The connection's
// reader calls its methods, except HandleWritable.
type Session interface {
	// AdmitJoin precedes a Join that is neither a resume nor a rejoin. It may wait, and an error sheds the join.
	AdmitJoin(ctx context.Context, join *pb.Join) error
	// ContinuesMembership reports whether join is an automatic rejoin of the membership that this connection has, or has just lost
	// with its lease.
	ContinuesMembership(join *pb.Join) bool
	// CanMove reports whether the connection has a membership whose resume on another node costs its call little.
	CanMove() bool
	// HandleMessage processes any message but Hello. It takes ownership of message, except that a key
	// bundle or a key acknowledgement is valid only during the call, and a keep-alive is shared and
	// read-only. writtenAt is a lower bound of when the device wrote it. The gateway reports an error
	// to the device, as a Reply if the message has a request ID, and keeps the connection open.
	HandleMessage(message *pb.ClientMessage, writtenAt clock.Time) error
	// FinishFrame follows the last message of a frame.
	FinishFrame()
	// Send has a write take message within about maxDelay.
	Send(message *pb.ServerMessage, maxDelay time.Duration)
	// HandleWritable reports that Connection.IsWritable has become true.
	HandleWritable()
	// Close writes the messages that wait, and ends the session. The lease keeps running.
	Close()
}

// Frame is a ServerFrame without its stamp.
type Frame struct {
	// Messages is an encoded ServerFrame that has only its messages field.
	Messages             []byte
	Keys                 []byte
	HasShortRecords      bool
	NeedsAcknowledgement bool
	AnswersKeepAlive     bool
	Pace, RedialInterval time.Duration
	// CreatedAt, unless zero, is the time of the stamp, so that a pause before Write counts in the frame's age.
	CreatedAt clock.Time
}

// Connection is the outbound side of one device. Its methods are safe for concurrent use and never block.
type Connection interface {
	// IsWritable reports whether the socket has taken every earlier frame.
	IsWritable() bool
	// Write stamps and sends a copy of frame. What the socket does not take at once waits in memory.
	Write(frame Frame)
	// ReadCounters returns those of the socket.
	ReadCounters() tcp.Counters
	// SetPhase reports what the device would lose with the connection. It is Idle at first, and InCall from the arrival of the first resume.
	SetPhase(phase Phase)
	// Close sends cause as an Error behind the earlier frames, and closes the connection.
	Close(cause error)
}

// NewRefusal returns refusal as the Reply to requestID, or as an Error if that is zero.
func NewRefusal(requestID uint32, refusal *pb.Error) *pb.ServerMessage {
	if requestID == 0 {
		return &pb.ServerMessage{Body: &pb.ServerMessage_Error{Error: refusal}}
	}
	return &pb.ServerMessage{Body: &pb.ServerMessage_Reply{Reply: &pb.Reply{RequestId: requestID, Result: &pb.Reply_Error{Error: refusal}}}}
}
