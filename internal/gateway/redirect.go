package gateway

import (
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A node that cannot admit a joiner sends it to another node that can (P8). The joiner may know only this node, and learns the
// others from its Welcome. So a node without CPU time still completes some handshakes at once, whatever its budget.

const (
	// redirectSpacing gives those handshakes 5% of a core.
	redirectSpacing = 20 * time.Millisecond
	redirectBurst   = time.Second
)

// redirectLimiter is safe for concurrent use.
type redirectLimiter struct {
	mutex     sync.Mutex // guards allowance
	allowance clock.Allowance
}

// admitRedirect reports whether a handshake of class may pass the budget's queue. P6: that of a member does on a node
// that closes its members' connections, since the budget of that node takes back only a few in each second.
func (g *Gateway) admitRedirect(class budget.Class) bool {
	isJoinerRedirected := class == budget.Handshake && g.options.ShouldRedirectHandshake != nil && g.options.ShouldRedirectHandshake()
	isMemberRedirected := class == budget.Resume && g.options.IsEvacuating != nil && g.options.IsEvacuating()
	if !isJoinerRedirected && !isMemberRedirected {
		return false
	}
	g.redirects.mutex.Lock()
	defer g.redirects.mutex.Unlock()
	return g.redirects.allowance.TrySpend(g.options.Clock.Now(), redirectSpacing, redirectBurst)
}

// closeShedJoiner sends a shed joiner to another node that has capacity (P8). Without CPU time, it otherwise sends it back to the
// listener's queue: its keep-alives and retries would cost half as much as a member, and nothing else bounds the number of such joiners.
func (r *reader) closeShedJoiner(cause error) {
	options := &r.gateway.options
	if r.markSentAt != 0 {
		return
	}
	if options.ShouldRedirectJoin != nil && options.ShouldRedirectJoin() {
		cause = errRedirected
	} else if !options.Budget.IsCPUExhausted() {
		return
	}
	r.session.Close()
	r.beginClose(reasonRefused, cause)
}

var errRedirected = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "this node is overloaded, and another node of the server has capacity for a new join")
