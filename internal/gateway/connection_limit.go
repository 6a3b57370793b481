package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An account can exceed max_connections_per_user only if some node has more than an equal share of that limit. Such a node asks
// the others for their counts at each new connection, and they then ask too. An account within its shares costs no message.

const (
	// connectionCountPath is served only to other nodes.
	connectionCountPath = "/v1/nodes/connection-count"
	// nodeQueryTimeout is the wait for a node, whose connections count as none afterwards.
	nodeQueryTimeout = 500 * time.Millisecond
)

// checkConnectionLimit fails if counted, the account of userID with a new connection, exceeds its limit.
func (g *Gateway) checkConnectionLimit(ctx context.Context, userID string, counted account, isResume bool) error {
	bounds, count := g.options.Config.Limits, counted.connectionCount
	if isResume {
		// P6: the connection that the device has lost counts until its resume closes it, so each membership needs a second.
		count -= bounds.MaxDevicesPerUser
	}
	if g.options.Nodes != nil && count <= bounds.MaxConnectionsPerUser {
		count += g.countRemoteConnections(ctx, userID, counted)
	}
	if count > bounds.MaxConnectionsPerUser {
		return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "%s has reached its limit of %d connections", userID, bounds.MaxConnectionsPerUser)
	}
	return nil
}

// countRemoteConnections returns the connections of userID on the other nodes, or zero if every node is within its share.
func (g *Gateway) countRemoteConnections(ctx context.Context, userID string, local account) (total int) {
	addresses := g.options.Nodes.ListOtherAddresses()
	share := g.options.Config.Limits.MaxConnectionsPerUser / (len(addresses) + 1)
	isAboveShare := local.connectionCount > share
	if !isAboveShare && !local.isAboveShareElsewhere {
		return 0
	}
	counts := g.queryNodes(ctx, addresses, connectionCountPath, url.Values{"user_id": {userID}, "is_above_share": {strconv.FormatBool(isAboveShare)}})
	g.accounts.updateAccount(userID, func(a *account) {
		a.isAboveShareElsewhere = slices.ContainsFunc(counts, func(count int) bool { return count > share })
	})
	for _, count := range counts {
		total += count
	}
	return total
}

// queryNodes calls queryNode for all addresses at once.
func (g *Gateway) queryNodes(ctx context.Context, addresses []string, path string, query url.Values) []int {
	counts := make([]int, len(addresses))
	var queries sync.WaitGroup
	for index, address := range addresses {
		queries.Go(func() { counts[index] = g.queryNode(ctx, address, path, query) })
	}
	queries.Wait()
	return counts
}

// queryNode returns the number in a node's answer. It is zero for a node that is down, or of a release that lacks path.
func (g *Gateway) queryNode(ctx context.Context, address, path string, query url.Values) (count int) {
	ctx, cancel := context.WithTimeout(ctx, nodeQueryTimeout)
	defer cancel()
	g.requestNode(ctx, address, path, query, func(body io.Reader) { _, _ = fmt.Fscan(body, &count) }) // After an error, count stays zero.
	return count
}

// requestNode calls read only if the node answers with success.
func (g *Gateway) requestNode(ctx context.Context, address, path string, query url.Values, read func(body io.Reader)) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+path+"?"+query.Encode(), nil)
	if err != nil {
		return
	}
	response, err := g.nodeTransport.RoundTrip(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		read(response.Body)
	}
}

func (g *Gateway) serveConnectionCount(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	local := g.accounts.updateAccount(query.Get("user_id"), func(a *account) {
		a.isAboveShareElsewhere = a.isAboveShareElsewhere || query.Get("is_above_share") == "true"
	})
	fmt.Fprintln(writer, local.connectionCount)
}
