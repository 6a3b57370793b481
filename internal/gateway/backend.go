package gateway

import (
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Backend is what the device WebSocket needs from the server behind it.
type Backend interface {
	// OpenSession starts the session of an authenticated device. The gateway sends Welcome first.
	OpenSession(userID, deviceID string, connection Connection) (Session, error)
}

// Session is the server's side of one connection. One goroutine calls its methods.
type Session interface {
	// HandleMessage processes any message but Hello. It takes ownership of message, except that a key
	// bundle or a key acknowledgement is valid only during the call, and a keep-alive is shared and
	// read-only. writtenAt is a lower bound of when the device wrote it. The gateway reports an error
	// to the device, as a Reply if the message has a request ID, and keeps the connection open.
	HandleMessage(message *pb.ClientMessage, writtenAt clock.Time) error
	// MayHaveMembership reports whether an earlier copy of join may have started a lease that still runs.
	MayHaveMembership(join *pb.Join) bool
	// Close reports that the connection has ended. The lease keeps running.
	Close()
}

// Connection is the bounded outbound queue of one device. Its methods are safe for concurrent use
// and never block. The device receives a prefix of what was queued, in order, except that a key may
// move behind later messages. After an overflow the queue discards everything, the gateway keeps
// reading keep-alives, and it closes the connection once the blocked write returns.
type Connection interface {
	// Send queues a ServerFrame that has only its messages field, already encoded, so that one
	// encoding serves every recipient. The caller must not change encoded afterwards. The write
	// begins within maxDelay, together with whatever else is queued by then.
	Send(encoded []byte, maxDelay time.Duration)
	// SendKeys queues a copy of whole key records. It returns how many records the connection has
	// queued in total, which is the key_count of the acknowledgement that covers them.
	SendKeys(records []byte, needsAcknowledgement bool, maxDelay time.Duration) (keyCount uint64)
	// Close sends cause as an Error behind what is queued, and closes the connection.
	Close(cause error)
}
