package driver

import (
	"cmp"
	"context"
	"net/http"
	"sync"

	"github.com/rollcall/rollcall/client"
)

// serviceTable has the SDK's API clients of each server. They alone find a node that works, with no help from the fault schedule.
type serviceTable struct {
	mutex    sync.Mutex
	byServer map[int]*client.Services
}

// userTokenKey holds the token of a request that is not the operator's.
type userTokenKey struct{}

// getServices returns the clients of server. They send its admin token, unless a request's context is from authenticateUser.
func (d *Driver) getServices(server int) (*client.Services, error) {
	table := &d.services
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if services := table.byServer[server]; services != nil {
		return services, nil
	}
	endpoint := d.Environment.GetEndpoint(server)
	services, err := client.NewServices(client.Options{
		ServerURL: endpoint.URL, FallbackURLs: endpoint.OtherURLs, TLSConfig: endpoint.TLSConfig, Dial: endpoint.HTTPClient.Transport.(*http.Transport).DialContext,
		Token: func(ctx context.Context) (string, error) {
			token, _ := ctx.Value(userTokenKey{}).(string)
			return cmp.Or(token, endpoint.AdminToken), nil
		},
	})
	if err == nil {
		table.byServer[server] = services
	}
	return services, err
}

// authenticateUser returns the clients of server, and the context in which they act as its user localpart.
func (d *Driver) authenticateUser(ctx context.Context, server int, localpart string) (*client.Services, context.Context, error) {
	token, err := d.Environment.IssueToken(server, localpart)
	if err != nil {
		return nil, nil, err
	}
	services, err := d.getServices(server)
	return services, context.WithValue(ctx, userTokenKey{}, token), err
}

func (t *serviceTable) closeConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, services := range t.byServer {
		services.Close()
	}
}
