package federation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The search for a relay costs messages on links, not dials. A server that lacks a path asks its
// direct links who reaches the target, and if nobody does, it links to every server and asks them.
// A server that is asked dials the target on its ordinary schedule, however many ask. So in any
// failure each server dials each other one at most once a second, and a relay is dialled only once
// it has offered. Every function here runs under Network.mutex, or takes it where it says so.

// relaySearch holds the relays that have offered to reach one peer.
type relaySearch struct {
	// startsAt is when queries start, or zero while the peer needs no relay.
	startsAt clock.Time
	offers   map[string]relayOffer
	// needsRefusalsUntil is set by SearchRelay. Until then queries precede startsAt, and ask for refusals.
	needsRefusalsUntil clock.Time
	// refusals has the servers that have stated that they do not reach the peer.
	refusals map[string]bool
}

type relayOffer struct {
	expiresAt, lastTriedAt clock.Time
	// roundTrip is the sum of both halves of the path.
	roundTrip time.Duration
}

// findRelay returns the valid offer that was tried longest ago, and of those the fastest. A relay
// that offers and then fails therefore delays the next one by a single dial. isEligible may be nil.
func (s *relaySearch) findRelay(now clock.Time, isEligible func(name string, offer relayOffer) bool) (bestName string) {
	var best relayOffer
	for name, offer := range s.offers {
		isBetter := cmp.Or(cmp.Compare(offer.lastTriedAt, best.lastTriedAt), cmp.Compare(offer.roundTrip, best.roundTrip)) < 0
		if now < offer.expiresAt && (bestName == "" || isBetter) && (isEligible == nil || isEligible(name, offer)) {
			bestName, best = name, offer
		}
	}
	return bestName
}

// selectRelay is findRelay for a dial that starts now.
func (s *relaySearch) selectRelay(now clock.Time, isEligible func(name string, offer relayOffer) bool) string {
	name := s.findRelay(now, isEligible)
	if offer, ok := s.offers[name]; ok {
		offer.lastTriedAt = now
		s.offers[name] = offer
	}
	return name
}

// updateSearch reports whether a relay to p is needed, and whether the servers that already have a
// link have failed to provide one.
func (p *peer) updateSearch(now clock.Time) (isSearching, isExhausted bool) {
	s := p.getOpenSession()
	switch {
	case p.requireCount == 0 || p.directoryErr != nil || s != nil && s.getState(now).silence < suspectSilence:
		p.search.startsAt, p.search.refusals = 0, nil
		return false, false
	case p.search.startsAt != 0:
	case s != nil:
		p.search.startsAt = now
	default:
		p.search.startsAt = now.Add(relayQueryInterval) // The direct dial goes first.
	}
	duration := now.Sub(p.search.startsAt)
	return duration >= 0 || now < p.search.needsRefusalsUntil, duration >= relayQueryInterval && p.search.findRelay(now, nil) == "" || duration >= 3*relayQueryInterval
}

// SearchRelay asks the linked servers at once whether they reach the server name, which must be required. It reports
// whether a server that has responded directly has yet to refuse, and so may still offer a path. It takes n.mutex.
func (n *Network) SearchRelay(name string) (isPending bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	target := n.ensurePeer(name)
	target.search.needsRefusalsUntil = n.options.Clock.Now().Add(relayQueryLifetime)
	for _, p := range n.peers {
		if p != target && p.hasRespondedDirectly && p.directoryErr == nil && !target.search.refusals[p.name] {
			return true
		}
	}
	return false
}

// searchRelays sends the queries that are due.
func (n *Network) searchRelays(now clock.Time) {
	var targets, slowTargets []string
	needsAllServers, needsRefusals := false, false
	for _, p := range n.peers {
		if isSearching, isExhausted := p.updateSearch(now); isSearching {
			targets = append(targets, p.name)
			needsAllServers = needsAllServers || isExhausted
			needsRefusals = needsRefusals || now < p.search.needsRefusalsUntil
		} else if n.updateSlowness(p, now) {
			slowTargets = append(slowTargets, p.name)
		}
	}
	slices.Sort(targets)
	hasChanged := !slices.Equal(targets, n.relayTargets)
	n.relayTargets = targets
	if len(targets)+len(slowTargets) == 0 {
		return
	}
	query := &pb.LinkControl{RelayQueries: targets, SlowLinkQueries: slowTargets, NeedsRelayRefusals: needsRefusals}
	for _, p := range n.peers {
		if needsAllServers {
			p.interestUntil = now.Add(relayQueryLifetime)
		}
		if s := p.getOpenSession(); s != nil && (hasChanged || now.Sub(p.lastQueryAt) >= relayQueryInterval) && p.choice.hasDirectPath(s.getState(now), now) {
			p.lastQueryAt = now
			if len(slowTargets) > 0 {
				s.requestProbe(now)
			}
			s.sendControl(query)
		}
	}
}

// handleRelayControl records the queries, offers and refusals that sender sent. It takes n.mutex.
func (n *Network) handleRelayControl(sender *peer, control *pb.LinkControl) error {
	if count := len(control.RelayQueries) + len(control.SlowLinkQueries) + len(control.RelayOffers) + len(control.RelayRefusals); count > directory.MaxServerCount {
		return fmt.Errorf("%w: %d relay queries, offers and refusals, limit is %d", errProtocol, count, directory.MaxServerCount)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := n.options.Clock.Now()
	if len(control.RelayQueries)+len(control.SlowLinkQueries) > 0 {
		sender.queriedAt, sender.queriedTargets, sender.refusableTargets = now, sender.queriedTargets[:0], nil
	}
	for _, name := range control.RelayQueries {
		if target := n.peers[name]; target != nil && target != sender {
			sender.queriedTargets = append(sender.queriedTargets, target)
			target.interestUntil = now.Add(relayQueryLifetime)
			n.startDials(target, now)
		}
	}
	if control.NeedsRelayRefusals {
		sender.refusableTargets = slices.Clone(sender.queriedTargets)
	}
	for _, name := range control.SlowLinkQueries {
		if target := n.peers[name]; target != nil && target != sender && target.getOpenSession() != nil {
			sender.queriedTargets = append(sender.queriedTargets, target)
			target.session.requestProbe(now)
		}
	}
	for _, name := range control.RelayRefusals {
		if target := n.peers[name]; target != nil && now < target.search.needsRefusalsUntil {
			if target.search.refusals == nil {
				target.search.refusals = map[string]bool{}
			}
			target.search.refusals[sender.name] = true
		}
	}
	for _, received := range control.RelayOffers {
		target := n.peers[received.ServerName]
		if target == nil || target == sender || (target.search.startsAt == 0 || now < target.search.startsAt) && !target.choice.acceptsOffers(now) {
			continue // The direct dial goes first, and the next query repeats the offer.
		}
		if target.search.offers == nil {
			target.search.offers = map[string]relayOffer{}
		}
		offer := target.search.offers[sender.name]
		offer.expiresAt = now.Add(relayQueryLifetime)
		offer.roundTrip = sender.session.getState(now).getHopRoundTrip() + time.Duration(received.RoundTripUs)*time.Microsecond
		target.search.offers[sender.name] = offer
	}
	return nil
}

// answerRelayQueries offers source each target of its query once the link with that target works, and refuses
// those that are unreachable.
func (n *Network) answerRelayQueries(source *peer, now clock.Time) {
	s := source.getOpenSession()
	if s == nil || now.Sub(source.queriedAt) > relayQueryLifetime || n.checkRelayCapacity(source) != nil {
		return
	}
	var offers []*pb.LinkRelayOffer
	source.queriedTargets = slices.DeleteFunc(source.queriedTargets, func(target *peer) bool {
		targetSession := target.getOpenSession()
		if targetSession == nil {
			return false
		}
		state, maxSilence := targetSession.getState(now), healthySilence
		if slices.Contains(source.refusableTargets, target) {
			// source accepts offers from relayQueryInterval after its start, and takes one as evidence that target has run since.
			maxSilence = relayQueryInterval
		}
		if !target.choice.hasDirectPath(state, now) || state.silence > maxSilence {
			return false
		}
		offers = append(offers, &pb.LinkRelayOffer{ServerName: target.name, RoundTripUs: uint32(state.getHopRoundTrip().Microseconds())})
		return true
	})
	var refusals []string
	source.refusableTargets = slices.DeleteFunc(source.refusableTargets, func(target *peer) bool {
		isUnreachable := target.isUnreachable(now)
		if isUnreachable {
			refusals = append(refusals, target.name)
		}
		return isUnreachable
	})
	if len(offers)+len(refusals) > 0 {
		s.sendControl(&pb.LinkControl{RelayOffers: offers, RelayRefusals: refusals})
	}
}
