package edge

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// dueQueue has a room's outboxes by ascending outbox.dueAt, so that a round visits only those that it writes to. Most
// outboxes share a few times. An element is obsolete once its outbox has another dueAt.
type dueQueue []dueGroup

type dueGroup struct {
	dueAt    clock.Time
	outboxes []*outbox
}

func (q *dueQueue) addOutbox(added *outbox) {
	index, isPresent := slices.BinarySearchFunc(*q, added.dueAt, func(group dueGroup, dueAt clock.Time) int { return cmp.Compare(group.dueAt, dueAt) })
	if !isPresent {
		*q = slices.Insert(*q, index, dueGroup{dueAt: added.dueAt})
	}
	(*q)[index].outboxes = append((*q)[index].outboxes, added)
}

// takeDue calls visit for each outbox that is due at now, after it has reset its dueAt. It returns when the next is due.
func (q *dueQueue) takeDue(now clock.Time, visit func(*outbox)) (nextAt clock.Time) {
	for ; len(*q) > 0; (*q)[0], *q = (dueGroup{}), (*q)[1:] {
		for group := &(*q)[0]; len(group.outboxes) > 0; group.outboxes = group.outboxes[1:] {
			switch own := group.outboxes[0]; {
			case own.dueAt != group.dueAt:
			case own.dueAt > now:
				return own.dueAt
			default:
				own.dueAt = never
				visit(own)
			}
		}
	}
	*q = nil
	return never
}
