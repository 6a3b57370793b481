package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/platform/tcp"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const standbyPollInterval = 25 * time.Millisecond

var moveMessage = &pb.ServerMessage{Body: &pb.ServerMessage_Move{Move: &pb.Move{}}}

// standbyTable has the sessions that wait for the loss of another node. It is safe for concurrent use.
type standbyTable struct {
	mutex     sync.Mutex // guards byNodeURL
	byNodeURL map[string]map[Session]struct{}
}

// addStandby also lets the listener close the connection when descriptors run out.
func (r *reader) addStandby(nodeURL string) {
	t := &r.gateway.standbys
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byNodeURL == nil {
		t.byNodeURL = map[string]map[Session]struct{}{}
	}
	if t.byNodeURL[nodeURL] == nil {
		t.byNodeURL[nodeURL] = map[Session]struct{}{}
	}
	t.byNodeURL[nodeURL][r.session], r.standbyFor = struct{}{}, nodeURL
	tcp.AllowEviction(unwrapSocket(r.socket), 0, func() {})
}

func (r *reader) removeStandby() {
	if r.standbyFor == "" {
		return
	}
	tcp.ForbidEviction(unwrapSocket(r.socket))
	t := &r.gateway.standbys
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byNodeURL[r.standbyFor], r.session)
	r.standbyFor = ""
}

// runStandbys tells the devices of each lost node to move, until ctx ends.
func (g *Gateway) runStandbys(ctx context.Context) {
	for g.options.Clock.Sleep(ctx, standbyPollInterval) == nil {
		for _, nodeURL := range g.options.Nodes.ListLostURLs() {
			g.standbys.mutex.Lock()
			sessions := g.standbys.byNodeURL[nodeURL]
			delete(g.standbys.byNodeURL, nodeURL)
			g.standbys.mutex.Unlock()
			for session := range sessions {
				session.Send(moveMessage, 0)
			}
		}
	}
}

func (g *Gateway) isOtherNodeURL(nodeURL string) bool {
	return g.options.Nodes != nil && nodeURL != g.options.Config.Nodes.DeviceURL && slices.Contains(g.options.Nodes.ListURLs(), nodeURL)
}
