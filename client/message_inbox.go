package client

import (
	"github.com/rollcall/rollcall/internal/keyring"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxQueuedDeliveryCount bounds what waits for JoinOptions.OnMessage. Each connection adds at most two.
const maxQueuedDeliveryCount = 16

// Message is what another member has sent with SendMessage or SendToModerators.
type Message struct {
	// Sender has no ApplicationData. A summary roster may lack it.
	Sender          Member
	Data            []byte
	IsForModerators bool
}

// messageInbox passes the opened messages to the application, on a goroutine that runs while deliveries is not empty.
type messageInbox struct {
	onMessage  func(Message)
	deliveries []openedDelivery
}

type openedDelivery struct {
	source   *connection
	messages []Message
	receipts []*pb.MessageReceipt
}

func (m *messenger) applyDelivery(delivery *pb.MessageDelivery) {
	for _, receipt := range delivery.Receipts {
		m.applyReceipt(receipt)
	}
	c, inbox := m.owner, &m.inbox
	if len(delivery.Messages) == 0 {
		return
	}
	opened := openedDelivery{source: c.connection}
	if inbox.onMessage == nil || len(inbox.deliveries) == maxQueuedDeliveryCount {
		opened.acknowledge()
		return
	}
	if c.membership.messageWindows == nil {
		c.membership.messageWindows = keyring.MessageWindows{}
	}
	for _, sealed := range delivery.Messages {
		sender, cipher, _ := m.checkPeer(sealed.Sender, false)
		if cipher == nil {
			continue
		}
		data, isValid := cipher.OpenMessage(sealed.Sequence, sealed.IsForModerators, sealed.Ciphertext)
		if !isValid {
			continue
		}
		verdict := c.membership.messageWindows.RecordMessage(sender.ID, sealed.Sequence)
		if verdict == keyring.MessageNew {
			opened.messages = append(opened.messages, Message{Sender: sender, Data: data, IsForModerators: sealed.IsForModerators})
		}
		if verdict != keyring.MessageRefused {
			opened.receipts = append(opened.receipts, &pb.MessageReceipt{PeerPrefix: sender.ID.GetPrefix(), Sequence: sealed.Sequence, Tag: cipher.CreateReceipt(sealed.Sequence)})
		}
	}
	if inbox.deliveries = append(inbox.deliveries, opened); len(inbox.deliveries) == 1 {
		go m.dispatchDeliveries()
	}
}

func (d openedDelivery) acknowledge() {
	d.source.enqueue(&pb.ClientMessage{Body: &pb.ClientMessage_MessageAcknowledgement{MessageAcknowledgement: &pb.MessageAcknowledgement{Receipts: d.receipts}}})
}

// dispatchDeliveries acknowledges each delivery after the application has handled it, so the server sends no faster than that.
func (m *messenger) dispatchDeliveries() {
	c, inbox := m.owner, &m.inbox
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; len(inbox.deliveries) > 0; inbox.deliveries = inbox.deliveries[1:] {
		next := inbox.deliveries[0]
		c.mutex.Unlock()
		for _, message := range next.messages {
			inbox.onMessage(message)
		}
		c.mutex.Lock()
		if next.source == c.connection && c.endErr == nil {
			next.acknowledge()
			next.source.flush()
		}
	}
	inbox.deliveries = nil
}
