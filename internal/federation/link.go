package federation

import (
	"errors"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// Lane is an ordered, reliable message stream inside a link. Its messages never wait for the
// backlog of a later one of lanesByPriority, in a queue, a socket buffer or a handler.
type Lane uint8

// The lanes of a link.
const (
	// LaneEvents carries events and renewals.
	LaneEvents Lane = iota
	// LaneMirror carries the newest mirror records and their acknowledgements.
	LaneMirror
	// LaneKeys carries key bundles, key requests and delivery reports.
	LaneKeys
	// LaneHistory carries history and gap filling.
	LaneHistory
	// LaneMirrorBacklog carries old mirror records, to refill a mirror or recover from one.
	LaneMirrorBacklog
	// LaneSealed carries the members' sealed messages and their receipts.
	LaneSealed
	// LaneRestrictions carries copies of the restrictions on LaneEvents; see restrictions.go. It needs limits.RestrictionsLaneVersion.
	LaneRestrictions
	laneCount
)

// lanesByPriority differs from the lanes' numbers, which are part of the protocol.
var lanesByPriority = [laneCount]Lane{LaneRestrictions, LaneEvents, LaneMirror, LaneKeys, LaneHistory, LaneSealed, LaneMirrorBacklog}

// ErrBacklog is the cause with which a Handler closes a link whose messages it cannot apply in time.
var ErrBacklog = errors.New("this server is behind on the link's events")

// MaxMessageSize bounds the payload of one message on any lane.
const MaxMessageSize = 16 << 20

// Link is one authenticated session with a peer. A reconnection makes a new Link, and messages in
// flight on the old one may be lost. A return from a relay keeps the Link. Links are comparable.
type Link interface {
	// GetPeerName returns the peer's name in the directory.
	GetPeerName() string
	// Send queues payload, which the caller must not change afterwards. It never blocks. It returns
	// false if it dropped payload, because the link is closed or the lane's queue is full. A full
	// LaneEvents, LaneMirror or LaneRestrictions closes the link, so those lanes never have a gap.
	Send(lane Lane, payload []byte) bool
	// Close ends the link without blocking. It is dialled again while the peer is required.
	Close(cause error)
}

// FlowController is a Link whose lanes can have a backlog.
type FlowController interface {
	// GetQueuedSize returns the bytes that wait in the send queue of lane.
	GetQueuedSize(lane Lane) int
	// GetEventAllowance returns how many more bytes on LaneEvents the peer can apply in about a second. It may be negative, and
	// is math.MaxInt unless the peer or the path has recently been behind.
	GetEventAllowance() int
	// GetRestrictionBacklog returns zero unless this server is late with messages of the peer that may have a restriction. It then
	// returns when the first of them was written. A delay of the path never makes it late.
	GetRestrictionBacklog() (writtenAt clock.Time)
}

// EventProgress describes the inbound LaneEvents of a link.
type EventProgress struct {
	// RoundTrip is the link's latest.
	RoundTrip time.Duration
	// ConsumedCost grows with each message that the Handler finishes.
	ConsumedCost int64
	// IsWaiting is set while a message is arriving, or waits for the Handler.
	IsWaiting bool
	// OldestReceivedAt is the arrival of the first complete message that the Handler has not finished, or zero.
	OldestReceivedAt clock.Time
}

// GetEventProgress returns the zero value for nil, and for a Link without a handshake.
func GetEventProgress(link Link) (progress EventProgress) {
	s, isSession := link.(*session)
	if !isSession {
		return progress
	}
	lane := &s.inbound[LaneEvents]
	lane.mutex.Lock()
	progress.ConsumedCost, progress.IsWaiting = lane.consumedCost.Load(), len(lane.messages) > 0 || lane.hasBegun.Load()
	if len(lane.messages) > 0 {
		progress.OldestReceivedAt = lane.messages[0].ReceivedAt
	}
	lane.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	progress.RoundTrip = s.window.roundTrip
	return progress
}

// IsClosed reports whether link has ended. Its successor is announced only when the Handler has returned.
func IsClosed(link Link) bool {
	closable, isClosable := link.(interface{ IsClosed() bool })
	return isClosable && closable.IsClosed()
}

func (s *session) IsClosed() bool { return s.isClosed.Load() }

// GetProtocolVersion returns the LinkHello.protocol_version of the peer of link. A Link without a handshake has that of this release.
func GetProtocolVersion(link Link) uint32 {
	if versioned, hasHandshake := link.(interface{ GetProtocolVersion() uint32 }); hasHandshake {
		return versioned.GetProtocolVersion()
	}
	return limits.ProtocolVersion
}

// AcknowledgesKeys reports whether the LaneKeys of link carries KeyEnvelopes instead of bare payloads.
func AcknowledgesKeys(link Link) bool {
	s, hasHandshake := link.(*session)
	return hasHandshake && s.acknowledgesKeys()
}

// TakeKeyLoss reports, once, that the LaneKeys of link has dropped messages and now has none queued.
func TakeKeyLoss(link Link) bool {
	s, hasHandshake := link.(*session)
	if !hasHandshake {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := &s.outbound[LaneKeys]
	isDue := queue.hasDropped && queue.getLength() == 0
	queue.hasDropped = queue.hasDropped && !isDue
	return isDue
}

// Message is the payload of one Send, and when that was called.
type Message struct {
	Payload []byte
	Dating  clock.Dating
	// ReceivedAt is when the link read the last byte of Payload.
	ReceivedAt clock.Time
	// endCost is the total cost of the lane's messages up to and including this one.
	endCost int64
}

// Handler receives the links of a Network. For one peer, HandleLinkUp precedes every message of the
// link, and HandleLinkDown follows the last and precedes the HandleLinkUp of the next link.
type Handler interface {
	HandleLinkUp(link Link)
	// HandleMessages gets the next waiting messages of a lane, and takes ownership of their payloads. Each lane of each
	// link has its own goroutine, so blocking applies backpressure to that lane only. An error closes the link. The payloads
	// of LaneEvents must stay unchanged, because those of a peer without LaneRestrictions may be passed for that lane too.
	HandleMessages(link Link, lane Lane, messages []Message) error
	HandleLinkDown(link Link)
}
