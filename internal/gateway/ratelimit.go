package gateway

import (
	"maps"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// accountTable enforces the limits of each account. It is safe for concurrent use.
type accountTable struct {
	limits config.Limits

	mutex sync.Mutex
	// accounts may omit an account that has no connection and a full budget.
	accounts map[string]account
}

type account struct {
	connectionCount int
	requests        clock.Allowance
	// unreportedCount is the requests of devices that the other nodes have not been told of.
	unreportedCount int
	// isAboveShareElsewhere is set while another node may have more than its share of the account's connections.
	isAboveShareElsewhere bool
	// frameMemory is nil until the account's first large frame.
	frameMemory *frameMemory
}

func newAccountTable(limits config.Limits) *accountTable {
	return &accountTable{limits: limits, accounts: map[string]account{}}
}

func (t *accountTable) getRequestCost() time.Duration {
	return (time.Second / time.Duration(t.limits.RequestsPerSecond)).Truncate(time.Microsecond)
}

// admitRequest counts one request of userID, or refuses it without counting.
func (t *accountTable) admitRequest(userID string, now clock.Time) error {
	cost := t.getRequestCost()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	account := t.accounts[userID]
	if overdraft := account.requests.Spend(now, cost, cost*time.Duration(t.limits.RequestBurst)); overdraft > 0 {
		// The hint travels in whole milliseconds, so it is rounded up.
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, overdraft+time.Millisecond-1,
			"%s is over its limit of %d requests a second", userID, t.limits.RequestsPerSecond)
	}
	t.accounts[userID] = account
	return nil
}

// updateAccount applies change to the account of userID, and returns the result.
func (t *accountTable) updateAccount(userID string, change func(*account)) account {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	updated := t.accounts[userID]
	change(&updated)
	t.accounts[userID] = updated
	return updated
}

// addConnection counts a connection until removeConnection, whether or not it is within the limit.
func (t *accountTable) addConnection(userID string) account {
	return t.updateAccount(userID, func(a *account) { a.connectionCount++ })
}

func (t *accountTable) removeConnection(userID string) {
	t.updateAccount(userID, func(a *account) { a.connectionCount-- })
}

// getFrameMemory needs a counted connection of userID, which keeps the account in the table.
func (t *accountTable) getFrameMemory(userID string) *frameMemory {
	return t.updateAccount(userID, func(a *account) {
		if a.frameMemory == nil {
			a.frameMemory = newFrameMemory()
		}
	}).frameMemory
}

func (t *accountTable) removeIdle(now clock.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.accounts, func(_ string, a account) bool {
		return a.connectionCount == 0 && !a.isAboveShareElsewhere && a.requests.IsFull(now)
	})
}
