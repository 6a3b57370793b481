package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"strings"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/sfuticket"
	"github.com/rollcall/rollcall/sfu"
)

const (
	// admissionTimeout is how long a request waits for an unknown membership. It is P1's bound on replication.
	admissionTimeout = 5 * time.Second
	// questionRetryDelay separates the questions of a request that the rate limit has refused.
	questionRetryDelay = 50 * time.Millisecond
	// bodyTimeout bounds the reading of a ticket.
	bodyTimeout    = 10 * time.Second
	tokenParameter = "access_token"
)

// refusal is the JSON body of an error.
type refusal struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	status  int
}

var refusalCodes = map[int]string{
	http.StatusBadRequest: "invalid_argument", http.StatusUnauthorized: "unauthenticated",
	http.StatusForbidden: "permission_denied", http.StatusServiceUnavailable: "unavailable",
}

func newRefusal(status int, format string, arguments ...any) *refusal {
	return &refusal{Code: refusalCodes[status], Message: fmt.Sprintf(format, arguments...), status: status}
}

// handleRefusals writes and counts the refusals of serve, which must have written nothing in that case.
func (g *Gateway) handleRefusals(endpoint string, serve func(http.ResponseWriter, *http.Request) *refusal) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		refused := serve(writer, request)
		if refused == nil {
			return
		}
		g.metrics.requests.WithLabelValues(endpoint, refused.Code).Inc()
		g.options.Logger.Debug("refused a request", "endpoint", endpoint, "code", refused.Code, "message", refused.Message)
		if refused.status == http.StatusServiceUnavailable {
			writer.Header().Set("Retry-After", "1")
		}
		writeJSON(writer, refused.status, refused)
	})
}

func writeJSON(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // Nobody is left to tell.
}

// checkListed returns nil for a membership that may connect.
func checkListed(state sfu.State, id sfu.MembershipID) *refusal {
	switch state.Status {
	case sfu.Listed:
		return nil
	case sfu.Left:
		return newRefusal(http.StatusForbidden, "membership %s has ended: %v", id, state.LeaveReason)
	default:
		return newRefusal(http.StatusServiceUnavailable, "cannot tell whether membership %s is in the call: %v", id, state.Cause)
	}
}

// exchangeTicket answers a ticket with a LiveKit token.
func (g *Gateway) exchangeTicket(writer http.ResponseWriter, request *http.Request) *refusal {
	var body struct {
		Ticket string `json:"ticket"`
	}
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout)) // A failure shows in the read.
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, 2*sfuticket.MaxSize)).Decode(&body); err != nil || body.Ticket == "" {
		return newRefusal(http.StatusBadRequest, `expected the JSON body {"ticket": "..."}: %v`, cmp.Or(err, errors.New("ticket is empty")))
	}
	_ = controller.SetReadDeadline(time.Time{})
	ctx, cancel := context.WithTimeout(request.Context(), admissionTimeout)
	defer cancel()
	ticket, err := g.monitor.VerifyTicket(ctx, body.Ticket)
	if errors.Is(err, sfu.ErrInvalidTicket) {
		return newRefusal(http.StatusUnauthorized, "%v", err)
	}
	if err != nil {
		return newRefusal(http.StatusServiceUnavailable, "%v", err)
	}
	state := g.monitor.WaitState(ctx, ticket.RoomID, ticket.MembershipID)
	if refused := checkListed(state, ticket.MembershipID); refused != nil {
		return refused
	}
	// Otherwise any server of the federation could name the membership of another server's user.
	if state.UserID != ticket.UserID {
		return newRefusal(http.StatusUnauthorized, "membership %s does not belong to %s", ticket.MembershipID, ticket.UserID)
	}
	token, err := g.liveKit.createJoinToken(ticket.RoomID, ticket.MembershipID, state.MaySend)
	if err != nil {
		return newRefusal(http.StatusServiceUnavailable, "%v", err)
	}
	g.metrics.requests.WithLabelValues("token", "ok").Inc()
	writeJSON(writer, http.StatusOK, map[string]any{"url": strings.Replace(g.options.PublicURL, "http", "ws", 1), "token": token, "maySend": state.MaySend})
	return nil
}

// proxySignalling passes a connection on to LiveKit, under a new token that has the member's present rights.
func (g *Gateway) proxySignalling(writer http.ResponseWriter, request *http.Request) (refused *refusal) {
	query := request.URL.Query()
	if query.Has("publish") {
		return newRefusal(http.StatusBadRequest, "the parameter publish is refused, since it gives a membership a second identity")
	}
	if request.ContentLength != 0 {
		return newRefusal(http.StatusBadRequest, "the request has a body, from which LiveKit would read unchecked parameters")
	}
	presented, _ := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer ")
	roomID, id, err := g.liveKit.verifyJoinToken(cmp.Or(presented, query.Get(tokenParameter)))
	if err != nil {
		return newRefusal(http.StatusUnauthorized, "invalid LiveKit token: %v", err)
	}
	maySend, refused := g.admitConnection(request.Context(), roomID, id)
	if refused != nil {
		return refused
	}
	token, err := g.liveKit.createJoinToken(roomID, id, maySend)
	if err != nil {
		return newRefusal(http.StatusServiceUnavailable, "%v", err)
	}
	query.Del(tokenParameter)
	proxy := httputil.ReverseProxy{
		Rewrite: func(proxied *httputil.ProxyRequest) {
			proxied.Out.URL.RawQuery = query.Encode()
			proxied.SetURL(g.options.LiveKitURL)
			proxied.SetXForwarded()
			proxied.Out.Header.Set("Authorization", "Bearer "+token)
			proxied.Out.Header.Del("Origin") // The gateway has added the CORS headers.
		},
		ModifyResponse: func(response *http.Response) error {
			response.Header.Del("Access-Control-Allow-Origin")
			g.metrics.requests.WithLabelValues("signalling", "ok").Inc()
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) {
			refused = newRefusal(http.StatusServiceUnavailable, "LiveKit does not answer: %v", err)
		},
		Transport: g.liveKit.signallingTransport,
		ErrorLog:  slog.NewLogLogger(g.options.Logger.Handler(), slog.LevelDebug),
	}
	ctx, cancel := g.connections.addConnection(request.Context(), roomID, id)
	defer cancel()
	proxy.ServeHTTP(writer, request.WithContext(ctx))
	return refused
}

// admitConnection also admits a membership of unknown state that is still in the LiveKit room, with no new right. So a call's
// media survives a reconnection while the Rollcall server is down.
func (g *Gateway) admitConnection(ctx context.Context, roomID string, id sfu.MembershipID) (maySend bool, _ *refusal) {
	waitContext, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	state := g.monitor.GetState(waitContext, roomID, id)
	// The rate limit says nothing of a server whose watch is running, and that server may know of a leave.
	for errors.Is(state.Cause, sfu.ErrQuestionRate) && g.monitor.CheckWatch() == nil {
		if (clock.System{}).Sleep(waitContext, questionRetryDelay) != nil {
			return false, checkListed(state, id)
		}
		state = g.monitor.GetState(ctx, roomID, id)
	}
	if state.Status == sfu.Unknown {
		if participant, err := g.liveKit.getParticipant(ctx, roomID, id.String()); err == nil {
			return decidePublishing(state, participant), nil
		}
		state = g.monitor.WaitState(waitContext, roomID, id)
	}
	return state.MaySend, checkListed(state, id)
}
