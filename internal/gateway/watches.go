package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/limits"
)

// limitUserWatch lets a user's stream outlast the server's write timeout, for as long as its token is valid and its client reads.
// It must follow requireUser.
func (g *Gateway) limitUserWatch(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !limits.IsWatch(request.URL.Path) {
			next.ServeHTTP(writer, request)
			return
		}
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		identity := auth.GetIdentity(ctx)
		checkToken := func() {
			if g.options.Clock.WallTime().After(identity.ValidUntil) || !g.options.Authenticator.HasKey(identity) {
				cancel()
			}
		}
		next.ServeHTTP(watchWriter{writer, checkToken}, request.WithContext(ctx))
	})
}

// watchWriter relies on the stream's keep-alives.
type watchWriter struct {
	http.ResponseWriter
	checkToken func()
}

func (w watchWriter) Write(chunk []byte) (int, error) {
	w.checkToken()
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(idleTimeout)) // A failure shows in the write.
	return w.ResponseWriter.Write(chunk)
}

func (w watchWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

func (w watchWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
