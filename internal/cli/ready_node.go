package cli

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

// readinessTimeout bounds the probe of one node.
const readinessTimeout = 2 * time.Second

// preferReadyNode returns options with the first ready node as its ServerURL, or unchanged if there is none. The SDK moves
// only later requests off a node that has no majority, and most commands send one.
func preferReadyNode(options client.Options) client.Options {
	if len(options.FallbackURLs) == 0 {
		return options
	}
	prober := &http.Client{
		Transport: &http.Transport{TLSClientConfig: options.TLSConfig.Clone(), Proxy: http.ProxyFromEnvironment, DialContext: tcp.Dial, DisableKeepAlives: true},
		Timeout:   readinessTimeout,
	}
	urls := append([]string{options.ServerURL}, options.FallbackURLs...)
	resolveHosts(urls)
	readyIndex := slices.IndexFunc(urls, func(url string) bool {
		response, err := prober.Get(url + "/readyz")
		if err != nil {
			return false
		}
		response.Body.Close()
		return response.StatusCode == http.StatusOK
	})
	if readyIndex > 0 {
		options.ServerURL, options.FallbackURLs = urls[readyIndex], slices.Concat(urls[readyIndex+1:], urls[:readyIndex])
	}
	return options
}

// resolveHosts waits until one host of urls has addresses, and leaves the other lookups running. A lookup behind a dead
// name server takes longer than the timeout of a node.
func resolveHosts(urls []string) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var lookups sync.WaitGroup
	for _, text := range urls {
		request, err := http.NewRequest(http.MethodGet, text, nil)
		if err != nil {
			continue
		}
		proxy, _ := http.ProxyFromEnvironment(request) // The probe reports the same error.
		lookups.Go(func() {
			if _, err := tcp.LookupHost(ctx, cmp.Or(proxy, request.URL).Hostname()); err == nil {
				cancel()
			}
		})
	}
	lookups.Wait()
}
