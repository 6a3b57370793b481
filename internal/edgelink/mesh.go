package edgelink

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/keyroute"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// meshHeartbeatInterval is longer than that of an edge's stream, since a server has one stream for each ordered pair of nodes.
	meshHeartbeatInterval = 500 * time.Millisecond
	// meshWriteSpacing lets the parts of many payloads share a packet.
	meshWriteSpacing = 2 * time.Millisecond
	meshPollInterval = 100 * time.Millisecond
	meshRedialDelay  = 200 * time.Millisecond
)

// Mesh connects the key router of this node to that of each other node.
type Mesh struct {
	Router *keyroute.Router
	Links  *link.Endpoint
	// ListAddresses returns the other nodes. A stream that works outlives the listing of its node.
	ListAddresses func() []string
	Clock         clock.Clock
}

// Run keeps the streams until ctx ends.
func (m Mesh) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		m.Links.HandleConnections(ctx, link.PurposeKeys, func(accepted net.Conn) { m.serveClient(ctx, accepted) })
	})
	tasks.Go(func() { m.Links.ServeTunnels(ctx, m.ListAddresses) })
	var dialed sync.Map
	for isRunning := true; isRunning; isRunning = m.Clock.Sleep(ctx, meshPollInterval) == nil {
		for _, address := range m.ListAddresses() {
			if _, isDialed := dialed.LoadOrStore(address, true); !isDialed {
				tasks.Go(func() {
					defer dialed.Delete(address)
					m.followNode(ctx, address)
				})
			}
		}
	}
}

// followNode returns when the node at address is neither connected nor listed. If the direct path to it is cut, the other nodes
// carry the stream in turn.
func (m Mesh) followNode(ctx context.Context, address string) {
	for dialCount := 0; ; dialCount++ {
		others := m.ListAddresses()
		if !slices.Contains(others, address) {
			return
		}
		openedAt := m.Clock.Now()
		if dialed, err := m.Links.DialOrTunnel(ctx, address, link.SelectTunnel(others, address, dialCount), link.PurposeKeys); err == nil {
			m.readNode(ctx, dialed, address, openedAt)
		}
		if m.Clock.Sleep(ctx, meshRedialDelay) != nil {
			return
		}
	}
}

func (m Mesh) readNode(ctx context.Context, dialed net.Conn, address string, openedAt clock.Time) {
	s, stop := m.startStream(ctx, dialed, openedAt, &pb.EdgeLinkMessage{})
	defer stop()
	node := m.Router.AddNode(address, s.sendEnvelope)
	defer node.Close()
	for {
		message, dating, err := s.readMessage()
		if envelope := message.GetKeyEnvelope(); envelope != nil {
			err = node.HandleEnvelope(envelope, dating.ConvertTime)
		}
		if err != nil {
			return
		}
	}
}

func (m Mesh) serveClient(ctx context.Context, accepted net.Conn) {
	s, stop := m.startStream(ctx, accepted, m.Clock.Now(), nil)
	defer stop()
	// The claims echo the time of the first message.
	if _, _, err := s.readMessage(); err != nil {
		return
	}
	client := m.Router.AddClient(s.sendEnvelope)
	if client == nil {
		return
	}
	defer client.Close()
	for {
		message, dating, err := s.readMessage()
		if err != nil {
			return
		}
		if envelope := message.GetKeyEnvelope(); envelope != nil {
			client.HandleEnvelope(envelope, dating.ConvertTime)
		}
	}
}

func (m Mesh) startStream(ctx context.Context, connection net.Conn, openedAt clock.Time, first *pb.EdgeLinkMessage) (_ *stream, stop func()) {
	return startTimedStream(ctx, spacedConnection{connection, ctx, m.Clock}, m.Clock, openedAt, first, meshHeartbeatInterval)
}

func (s *stream) sendEnvelope(envelope *pb.KeyEnvelope) {
	s.sendMessage(&pb.EdgeLinkMessage{Body: &pb.EdgeLinkMessage_KeyEnvelope{KeyEnvelope: envelope}})
}

// spacedConnection pauses after each write, while the stream collects the next.
type spacedConnection struct {
	net.Conn
	ctx   context.Context
	clock clock.Clock
}

func (c spacedConnection) Write(buffer []byte) (int, error) {
	size, err := c.Conn.Write(buffer)
	_ = c.clock.Sleep(c.ctx, meshWriteSpacing) // The end of ctx closes the connection.
	return size, err
}
