// Package pages serves the call page and the federation view from the binary.
//
// The files in static are built from web/pages by "npm run build:pages". They are public: each page
// reads its credential from the URL's fragment, which browsers do not send.
package pages

import (
	"embed"
	"io/fs"
	"net/http"
	"regexp"
)

// contentSecurityPolicy permits no inline code and no resource from another host. WebSockets may go
// elsewhere, because a link names its media forwarder.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"connect-src 'self' wss: ws://127.0.0.1:* ws://localhost:*"

// hostPattern excludes the separators and wildcards of a policy, which net/http accepts in a Host header.
var hostPattern = regexp.MustCompile(`^[A-Za-z0-9.-]+(:\d+)?$`)

//go:embed static
var files embed.FS

// NewHandler returns the handler of the pages, for the root of a server. With hasWildcardDomain, they may
// also send requests to its subdomains, as the SDK does with a resume mark.
func NewHandler(hasWildcardDomain bool) http.Handler {
	root, err := fs.Sub(files, "static")
	if err != nil {
		panic(err) // fs.Sub fails only for an invalid path.
	}
	fileServer := http.FileServerFS(root)
	router := http.NewServeMux()
	router.HandleFunc("GET /", func(writer http.ResponseWriter, request *http.Request) {
		header, policy := writer.Header(), contentSecurityPolicy
		if hasWildcardDomain && hostPattern.MatchString(request.Host) {
			policy += " https://*." + request.Host
		}
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		// File names carry no version, so a cached script could outlive an upgrade of the server.
		header.Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(writer, request)
	})
	return router
}
