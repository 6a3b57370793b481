package gateway

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// Only its own node sees a device's request, so that node reports an account's requests to the others, in batches. API
// requests need no report, since the leader counts them all.

const (
	// requestReportPath is served only to other nodes.
	requestReportPath = "/v1/nodes/request-report"
	// reportsPerBurst makes a batch a small part of request_burst, which an ordinary account rarely reaches.
	reportsPerBurst = 20
)

// admitDeviceRequest is accountTable.admitRequest for a request on a WebSocket. It never waits for another node.
func (g *Gateway) admitDeviceRequest(ctx context.Context, userID string, now clock.Time) error {
	if err := g.accounts.admitRequest(userID, now); err != nil || g.options.Nodes == nil {
		return err
	}
	batchSize := max(g.options.Config.Limits.RequestBurst/reportsPerBurst, 1)
	counted := g.accounts.updateAccount(userID, func(a *account) { a.unreportedCount = (a.unreportedCount + 1) % batchSize })
	if counted.unreportedCount == 0 {
		query := url.Values{"user_id": {userID}, "count": {strconv.Itoa(batchSize)}}
		for _, address := range g.options.Nodes.ListOtherAddresses() {
			g.tasks.Go(func() { g.queryNode(ctx, address, requestReportPath, query) })
		}
	}
	return nil
}

func (g *Gateway) serveRequestReport(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	count, err := strconv.ParseUint(query.Get("count"), 10, 31)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	cost, now := time.Duration(count)*g.accounts.getRequestCost(), g.options.Clock.Now()
	g.accounts.updateAccount(query.Get("user_id"), func(a *account) { a.requests.Spend(now, cost, 0) }) // They have been executed.
}
