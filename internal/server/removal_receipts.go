package server

import (
	"context"

	"github.com/rollcall/rollcall/internal/limits"
)

// delayRemovalReceipt follows a removal that its servers have, or an unban, unless err is set. A server dates a Join early by up to
// limits.MaxDatingError, so that one in transit cannot outlive a removal. The delay keeps a Join that follows the receipt from
// being taken for such a one. A ban needs none, since it forbids the join until its unban. See journal/decisions/roster/joins-in-transit.md.
func (s *server) delayRemovalReceipt(ctx context.Context, err error) {
	if err == nil {
		_ = s.Clock.Sleep(ctx, limits.MaxDatingError) // The removal is in effect whatever ends the wait.
	}
}
