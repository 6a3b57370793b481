// Package pages serves the call page and the federation view from the binary.
//
// The files in static are built from web/pages by "npm run build:pages". They are public: each page
// reads its credential from the URL's fragment, which browsers do not send.
package pages

import (
	"embed"
	"net/http"
	"regexp"
)

// contentSecurityPolicy permits no inline code and no resource from another host. WebSockets may go
// elsewhere, because a link names its media forwarder.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"connect-src 'self' wss: ws://127.0.0.1:* ws://localhost:*" + nodeSources

// nodeSources lets the SDK probe the other nodes of a server, and the page send them its requests. A page outlives any
// list of nodes, even a list of one, so these are the hosts that contentSecurityPolicy already allows for WebSockets.
const nodeSources = " https: http://127.0.0.1:* http://localhost:*"

// hostPattern excludes the separators and wildcards of a policy, which net/http accepts in a Host header.
var hostPattern = regexp.MustCompile(`^[A-Za-z0-9.-]+(:\d+)?$`)

//go:embed static
var files embed.FS

// Options says where the pages may send requests, besides their own origin.
type Options struct {
	// HasWildcardDomain allows its subdomains, which the SDK uses with a resume mark.
	HasWildcardDomain bool
}

// NewHandler returns the handler of the pages, for the root of a server.
func NewHandler(options Options) http.Handler {
	router := http.NewServeMux()
	router.HandleFunc("GET /", func(writer http.ResponseWriter, request *http.Request) {
		header, policy := writer.Header(), contentSecurityPolicy
		if options.HasWildcardDomain && hostPattern.MatchString(request.Host) {
			policy += " https://*." + request.Host
		}
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		// File names carry no version, so a cached script could outlive an upgrade of the server.
		header.Set("Cache-Control", "no-cache")
		serveAsset(writer, request)
	})
	return router
}
