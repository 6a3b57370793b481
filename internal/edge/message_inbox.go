package edge

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// A key finds at most maxOpenDeliveryCount deliveries of about deliverySize ahead of it, in the socket or in the device.
	maxOpenDeliveryCount, deliverySize = 2, 16 << 10
	// maxInboxSize holds a short message of each member of the largest call. queuedMessageOverhead is the memory of one beyond its ciphertext.
	maxInboxSize, queuedMessageOverhead = 4 << 20, 128
	// deliverySpacing lets the messages of many senders share a write.
	deliverySpacing = 20 * time.Millisecond
	// maxExpectedReceiptCount bounds the receipts that other members can make the device read.
	maxExpectedReceiptCount = 8 * limits.MaxMessageRecipientCount
)

// messageInbox has the sealed messages and the receipts that wait for one attachment of an outbox. It is nil until the first.
// The room's mutex guards it.
type messageInbox struct {
	queue    []queuedMessage
	isQueued map[messageKey]bool
	size     int
	// openCounts has the number of messages of each unacknowledged delivery, oldest first.
	openCounts           []int
	receipts             []*pb.MessageReceipt
	expectedReceiptCount int
	writtenAt            clock.Time
}

type messageKey struct {
	sender   *member
	sequence uint64
}

type queuedMessage struct {
	messageKey
	isForModerators bool
	ciphertext      []byte
	queuedAt        clock.Time
}

func (m queuedMessage) getSize() int { return queuedMessageOverhead + len(m.ciphertext) }

func (o *outbox) ensureInbox() *messageInbox {
	if o.inbox == nil {
		o.inbox = &messageInbox{isQueued: map[messageKey]bool{}}
	}
	return o.inbox
}

// queueMessage drops the repetition of a message that still waits, so a slow device falls no further behind.
func (x *messageInbox) queueMessage(added queuedMessage) {
	if !x.isQueued[added.messageKey] && x.size+added.getSize() <= maxInboxSize {
		x.queue, x.isQueued[added.messageKey], x.size = append(x.queue, added), true, x.size+added.getSize()
	}
}

func (x *messageInbox) takeMessage() queuedMessage {
	taken := x.queue[0]
	x.queue[0], x.queue, x.size = queuedMessage{}, x.queue[1:], x.size-taken.getSize()
	delete(x.isQueued, taken.messageKey)
	return taken
}

func (x *messageInbox) expectReceipts(count int) {
	x.expectedReceiptCount = min(x.expectedReceiptCount+count, maxExpectedReceiptCount)
}

// queueReceipt, and the methods below, accept a nil x.
func (x *messageInbox) queueReceipt(receipt *pb.MessageReceipt) {
	if x != nil && x.expectedReceiptCount > 0 && len(x.receipts) < maxExpectedReceiptCount {
		x.receipts, x.expectedReceiptCount = append(x.receipts, receipt), x.expectedReceiptCount-1
	}
}

// acknowledgeDelivery returns the number of messages of the oldest open delivery, which bounds its receipts.
func (x *messageInbox) acknowledgeDelivery(own *outbox, now clock.Time) (messageCount int) {
	if x != nil && len(x.openCounts) > 0 {
		messageCount, x.openCounts = x.openCounts[0], x.openCounts[1:]
		x.scheduleWrite(own, now)
	}
	return messageCount
}

// isWriteNeeded ignores the window for receipts, which an application may await while it handles a message.
func (x *messageInbox) isWriteNeeded() bool {
	return x != nil && (len(x.receipts) > 0 || len(x.queue) > 0 && len(x.openCounts) < maxOpenDeliveryCount)
}

func (x *messageInbox) scheduleWrite(own *outbox, now clock.Time) {
	if x.isWriteNeeded() {
		own.writeBy(max(now, x.writtenAt.Add(deliverySpacing)), budget.Update, now)
	}
}

// appendDelivery follows the roster in frame. It drops the messages whose senders have left or given up, and those that own may not get.
func (x *messageInbox) appendDelivery(frame *frameBuffer, own *outbox, now clock.Time) {
	if !x.isWriteNeeded() {
		return
	}
	delivery, size := &pb.MessageDelivery{Receipts: x.receipts}, 0
	for len(x.queue) > 0 && len(x.openCounts) < maxOpenDeliveryCount && size < deliverySize && len(delivery.Messages) < limits.MaxMessageRecipientCount {
		next := x.takeMessage()
		if next.sender.isRemoved || next.sender.isUnconfirmed || now.Sub(next.queuedAt) > limits.MessageTimeout || !(messageRouter{own.room}).mayReceive(next.sender, own.member, next.isForModerators) {
			continue
		}
		sealed := &pb.SealedMessage{Sender: describeMessagePeer(next.sender), Sequence: next.sequence, IsForModerators: next.isForModerators, Ciphertext: next.ciphertext}
		delivery.Messages, size = append(delivery.Messages, sealed), size+proto.Size(sealed)
	}
	if len(delivery.Messages) > 0 {
		x.openCounts = append(x.openCounts, len(delivery.Messages))
	}
	if len(delivery.Messages)+len(delivery.Receipts) > 0 {
		frame.Messages = appendMessage(frame.Messages, &pb.ServerMessage{Body: &pb.ServerMessage_MessageDelivery{MessageDelivery: delivery}})
	}
	x.receipts, x.writtenAt = nil, now
	x.scheduleWrite(own, now)
}
