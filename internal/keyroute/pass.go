package keyroute

import (
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// pass collects the parts that one goroutine routes under the locks of shards, and sends them afterwards.
type pass struct {
	router         *Router
	now, writtenAt clock.Time
	outputs        []*passOutput
}

// passOutput has the parts of one server for one node, and holds their tickets.
type passOutput struct {
	node       *Node
	source     *peer
	deliveries []*ticket
	payloadBuilder
}

func (r *Router) beginPass(writtenAt clock.Time) *pass {
	return &pass{router: r, now: r.options.Clock.Now(), writtenAt: writtenAt}
}

// addMessage copies message. delivery may be nil.
func (p *pass) addMessage(node *Node, source *peer, message *pb.KeyRouteMessage, delivery *ticket) {
	index := len(p.outputs) - 1
	for index >= 0 && (p.outputs[index].node != node || p.outputs[index].source != source) {
		index--
	}
	if index < 0 {
		index, p.outputs = len(p.outputs), append(p.outputs, &passOutput{node: node, source: source})
	}
	output := p.outputs[index]
	output.addMessage(message)
	if count := len(output.deliveries); delivery != nil && (count == 0 || output.deliveries[count-1] != delivery) {
		delivery.hold()
		output.deliveries = append(output.deliveries, delivery)
	}
}

// finish sends the parts. Those of this node go last, since its edge handles them on this goroutine.
func (p *pass) finish() {
	for _, output := range p.outputs {
		if output.node != p.router.local {
			p.sendOutput(output)
		}
	}
	for _, output := range p.outputs {
		if output.node == p.router.local {
			for _, payload := range output.takePayloads() {
				_ = p.router.options.Deliver(output.source.name, payload, p.writtenAt) // The edge counts a message that a server had no right to send.
			}
			output.releaseTickets()
		}
	}
}

func (p *pass) sendOutput(output *passOutput) {
	r := p.router
	var payload []byte
	for _, built := range output.takePayloads() {
		if payload == nil {
			payload = built
		} else {
			payload = append(payload, built...)
		}
	}
	finish := func(isAcknowledged bool) {
		defer output.releaseTickets()
		if isAcknowledged {
			return
		}
		routing := r.beginPass(r.options.Clock.Now())
		defer routing.finish()
		// Parts of several payloads share an envelope only after a hold. Their tickets then wait no longer.
		var delivery *ticket
		if len(output.deliveries) == 1 {
			delivery = output.deliveries[0]
		}
		_ = DecodePayload(payload, func(message *pb.KeyRouteMessage) error { // This Router has encoded it.
			r.findShard(message.RoomId).rerouteMessage(routing, output.node, output.source, message, delivery)
			return nil
		})
	}
	if output.node.outlet.sendEnvelope(&pb.KeyEnvelope{SourceName: output.source.name, Payload: payload, WrittenAtUs: int64(p.writtenAt)}, finish) == 0 {
		finish(false)
	}
}

func (o *passOutput) releaseTickets() {
	for _, delivery := range o.deliveries {
		delivery.release()
	}
}
