package server

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/federation"
)

// predialTimeout is how long a socket waits for a run. It exceeds an election.
const predialTimeout = 3 * time.Second

// predialedSocket is valid once done is closed. socket is nil if the dial has failed.
type predialedSocket struct {
	done   chan struct{}
	socket net.Conn
}

// predialPeers opens a socket to each peer while the leader is silent, until ctx ends. A new leader needs four round trips for
// a link and its first summary, so at a round trip near 1 s the first must overlap the election (P1, P8).
func (s *server) predialPeers(ctx context.Context, isLeaderSilent func() bool) {
	for wasSilent := false; s.Clock.Sleep(ctx, relinkDelay) == nil; {
		isSilent := isLeaderSilent()
		if isSilent && !wasSilent {
			s.offerSockets(ctx)
		}
		wasSilent = isSilent
	}
}

// offerSockets returns after predialTimeout, when it has closed the sockets that takeSocket has not taken.
func (s *server) offerSockets(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var dials sync.WaitGroup
	defer dials.Wait()
	defer cancel()
	current := s.Directory.Get()
	for _, peer := range current.ListServers() {
		addresses, err := federation.ListAddresses(current, s.Config.Federation.AddressOverrides, peer.Name)
		if err != nil || peer.Name == s.Config.ServerName {
			continue
		}
		offered := &predialedSocket{done: make(chan struct{})}
		s.nodes.predialed.Store(peer.Name, offered)
		dials.Go(func() {
			if socket, err := s.Dial(ctx, "tcp", addresses[0]); err == nil {
				offered.socket = socket
			}
			close(offered.done)
			<-ctx.Done()
			if s.nodes.predialed.CompareAndDelete(peer.Name, offered) && offered.socket != nil {
				offered.socket.Close()
			}
		})
	}
	_ = s.Clock.Sleep(ctx, predialTimeout) // The sockets close in either case.
}

// takeSocket returns the socket of offerSockets to the server name once it is connected, or nil.
func (s *server) takeSocket(ctx context.Context, name string) net.Conn {
	if s.nodes == nil {
		return nil
	}
	value, isOffered := s.nodes.predialed.LoadAndDelete(name)
	if !isOffered {
		return nil
	}
	offered := value.(*predialedSocket)
	select {
	case <-offered.done:
		return offered.socket
	case <-ctx.Done():
		go offered.closeWhenDone()
		return nil
	}
}

func (p *predialedSocket) closeWhenDone() {
	if <-p.done; p.socket != nil {
		p.socket.Close()
	}
}
