package graph

import (
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/room"
)

// A server signs for all its users, so a promotion on the signer's own server gives that server nothing. Only a foreign promotion
// does. The number of those between a known moderator and a new one is bounded by the servers, however long the chain of users is.

// findPromotedServer returns the other server on which the stated effect of checked makes a moderator, or "".
func findPromotedServer(checked *event.Event) string {
	if userID := string(checked.Body.IntentUserId); room.PromotesToModerator(checked.Body, userID) && event.GetServerName(userID) != checked.Stream.Origin {
		return event.GetServerName(userID)
	}
	return ""
}

// waitingPromotions indexes the foreign promotions of a waitingSet.
type waitingPromotions struct {
	byIndex map[waitingIndex]delegation
	counts  map[delegation]int
}

type delegation struct{ origin, promotedServer string }

func (p *waitingPromotions) addEvent(index waitingIndex, added *event.Event) {
	promotedServer := findPromotedServer(added)
	if promotedServer == "" {
		return
	}
	if p.byIndex == nil {
		p.byIndex, p.counts = make(map[waitingIndex]delegation), make(map[delegation]int)
	}
	p.byIndex[index] = delegation{strings.Clone(added.Stream.Origin), promotedServer}
	p.counts[p.byIndex[index]]++
}

func (p *waitingPromotions) removeEvent(index waitingIndex) {
	if removed, isListed := p.byIndex[index]; isListed {
		delete(p.byIndex, index)
		if p.counts[removed]--; p.counts[removed] == 0 {
			delete(p.counts, removed)
		}
	}
}

// hasWaitingPromotion reports whether waiting foreign promotions lead to serverName from a server that hasAuthority accepts.
func (d *dag) hasWaitingPromotion(serverName string, hasAuthority func(serverName string) bool) bool {
	if d.waiting == nil || len(d.waiting.promotions.counts) == 0 {
		return false
	}
	for visited, index := []string{serverName}, 0; index < len(visited); index++ {
		for _, origin := range d.waiting.origins {
			if d.waiting.promotions.counts[delegation{origin.name, visited[index]}] == 0 || slices.Contains(visited, origin.name) {
				continue
			}
			if hasAuthority(origin.name) {
				return true
			}
			visited = append(visited, origin.name)
		}
	}
	return false
}
