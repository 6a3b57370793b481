package federation

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// MaxKeyWait is the wait of a key message in a link's queue from which the link counts as too slow for its keys.
const MaxKeyWait = 2 * time.Second

// hasKeyBacklog is false while the peer is silent, which is a cut and no backlog.
func (s *session) hasKeyBacklog(now clock.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := &s.outbound[LaneKeys]
	return !s.isClosed.Load() && queue.getLength() > 0 && now.Sub(queue.messages[queue.headIndex].queuedAt) > MaxKeyWait && s.getSilence(now) < MaxKeyWait
}

// ListKeyBacklogs returns the names of the peers for which a key message has waited for over MaxKeyWait, in no order.
func (n *Network) ListKeyBacklogs() (peerNames []string) {
	now := n.options.Clock.Now()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for name, p := range n.peers {
		if p.session != nil && p.session.hasKeyBacklog(now) {
			peerNames = append(peerNames, name)
		}
	}
	return peerNames
}

// ListKeyBacklogs is that of Network, for the key links.
func (k *KeyNetwork) ListKeyBacklogs() (peerNames []string) {
	now := k.network.options.Clock.Now()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for open := range k.links {
		if open.session.hasKeyBacklog(now) {
			peerNames = append(peerNames, open.session.GetPeerName())
		}
	}
	return peerNames
}
