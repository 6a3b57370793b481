package cli

import (
	"net/http"
	"slices"
	"time"

	"github.com/rollcall/rollcall/client"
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
		Transport: &http.Transport{TLSClientConfig: options.TLSConfig.Clone(), Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true},
		Timeout:   readinessTimeout,
	}
	urls := append([]string{options.ServerURL}, options.FallbackURLs...)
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
