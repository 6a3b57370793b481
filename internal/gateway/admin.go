package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

// scopeKey holds the auth.Scope of a request's token.
type scopeKey struct{}

// requireScope authenticates a request before its body is read, and lets its response stream for as
// long as its token stays valid.
func (g *Gateway) requireScope(required auth.Scope, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		token := getBearerToken(request)
		scope, err := g.options.Authenticator.AuthenticateAdmin(token, required)
		if err = g.recordAdmission(request, err); err != nil {
			g.writeError(writer, request, err)
			return
		}
		tcp.ForbidEviction(getSocket(request))
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Time{}) // A failure shows in the first write.
		ctx, cancel := context.WithCancel(context.WithValue(request.Context(), scopeKey{}, scope))
		defer cancel()
		go func() {
			defer cancel()
			for err == nil && g.options.Clock.Sleep(ctx, config.ReloadInterval) == nil {
				_, err = g.options.Authenticator.AuthenticateAdmin(token, required)
			}
		}()
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

// polledMethods change nothing and list no users. Dashboards and SFUs call them every second, so they are logged at DEBUG.
var polledMethods = []string{"GetStatus", "ListCalls", "ListNodes", "GetDirectory", "GetMembershipStates", "DiagnosePeer"}

// auditInterceptor logs every call of AdminService.
type auditInterceptor struct{ logger *slog.Logger }

func (i auditInterceptor) logCall(ctx context.Context, message string, spec connect.Spec, peer connect.Peer, attributes ...any) {
	method, level := path.Base(spec.Procedure), slog.LevelInfo
	if slices.Contains(polledMethods, method) {
		level = slog.LevelDebug
	}
	i.logger.Log(ctx, level, message, append([]any{"method", method, "token", ctx.Value(scopeKey{}), "address", peer.Addr}, attributes...)...)
}

func (i auditInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		i.logCall(ctx, "admin call", request.Spec(), request.Peer(), append(listFields(request.Any().(proto.Message)), "error", err)...)
		return response, err
	}
}

func (i auditInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		i.logCall(ctx, "admin call", stream.Spec(), stream.Peer())
		err := next(ctx, stream)
		i.logCall(ctx, "admin stream ended", stream.Spec(), stream.Peer(), "error", err)
		return err
	}
}

func (auditInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// listFields returns the name and the shortened value of each field of request, apart from lists and bytes.
func listFields(request proto.Message) (attributes []any) {
	message := request.ProtoReflect()
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Kind() != protoreflect.BytesKind && !field.IsList() {
			attributes = append(attributes, "request."+string(field.Name()), fmt.Sprintf("%.300s", message.Get(field)))
		}
	}
	return attributes
}
