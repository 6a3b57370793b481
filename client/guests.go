package client

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/url"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	minRequestRetryDelay, maxRequestRetryDelay = 250 * time.Millisecond, 4 * time.Second
	// knockTimeout is between the server's wait and the knock's lease.
	knockTimeout = 15 * time.Second
	// withdrawalTimeout bounds the withdrawal of a knock, whose lease ends it otherwise.
	withdrawalTimeout = time.Second
)

// GuestURL is the parts of a guest link's URL.
type GuestURL struct{ ServerURL, RoomID, Secret string }

// Format returns the URL of the server's call page. The secret is in the fragment, which a browser sends to no server.
func (u GuestURL) Format() string {
	return strings.TrimRight(u.ServerURL, "/") + "/#room=" + url.QueryEscape(u.RoomID) + "&guest=" + url.QueryEscape(u.Secret)
}

// ParseGuestURL reverses GuestURL.Format. Its error does not quote text, which may have a secret.
func ParseGuestURL(text string) (GuestURL, error) {
	serverURL, fragment, _ := strings.Cut(text, "#")
	serverURL, _, _ = strings.Cut(serverURL, "?")
	parameters, _ := url.ParseQuery(fragment) // It returns the parameters that are valid.
	parsed := GuestURL{ServerURL: strings.TrimRight(serverURL, "/"), RoomID: parameters.Get("room"), Secret: parameters.Get("guest")}
	if parsed.ServerURL == "" || parsed.RoomID == "" || parsed.Secret == "" {
		return GuestURL{}, errors.New("the guest link does not have the form https://SERVER/#room=ROOM&guest=SECRET")
	}
	return parsed, nil
}

// RedeemGuestLink creates a guest with a name, and retries until the server answers or ctx ends. options are those of NewServices,
// without ServerURL and Token. Each redemption is a new guest, who must knock again. A refusal is a *ServerError with a Denial.
// If a link with max_uses cannot save its use, the error has a result for FindUnsavedReceipt, and nothing is used.
func RedeemGuestLink(ctx context.Context, options Options, link GuestURL, name string) (*pb.RedeemGuestLinkResponse, error) {
	options.ServerURL, options.Token = link.ServerURL, NewStaticToken("")
	services, err := NewServices(options)
	if err != nil {
		return nil, err
	}
	defer services.Close()
	request := &pb.RedeemGuestLinkRequest{RoomId: link.RoomID, Secret: link.Secret, Name: name, RequestId: make([]byte, limits.RedemptionIDSize)}
	cryptorand.Read(request.RequestId)
	return retryRequest(ctx, services.Guests.RedeemGuestLink, request)
}

// WaitForAdmission returns nil when the user may join the room's call, and knocks until then. It retries through failovers and
// overload, and withdraws the knock when ctx ends. handleWaiting, which may be nil, is called once the knock is in the waiting
// room. A refusal is a *ServerError with a Denial.
func (s *Services) WaitForAdmission(ctx context.Context, roomID string, handleWaiting func()) error {
	knock := func(ctx context.Context, request *pb.WatchAdmissionRequest) (*pb.WatchAdmissionResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, knockTimeout)
		defer cancel()
		return s.Guests.WatchAdmission(ctx, request)
	}
	for isFirst := true; ; isFirst = false {
		response, err := retryRequest(ctx, knock, &pb.WatchAdmissionRequest{RoomId: roomID, ReturnsAtOnce: isFirst})
		if err != nil && ctx.Err() != nil {
			withdrawalContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawalTimeout)
			_, _ = s.Guests.WithdrawKnock(withdrawalContext, &pb.WithdrawKnockRequest{RoomId: roomID})
			cancel()
		}
		if err != nil || response.IsAdmitted {
			return err
		}
		if isFirst && handleWaiting != nil {
			handleWaiting()
		}
	}
}

// WatchKnocks yields up to limit of a room's oldest knocks to a moderator, and again after each change. A limit of zero means 500. It
// retries like WaitForAdmission, and ends after it has yielded a refusal or the error of ctx.
func (s *Services) WatchKnocks(ctx context.Context, roomID string, limit int) iter.Seq2[*pb.ListKnocksResponse, error] {
	return func(yield func(*pb.ListKnocksResponse, error) bool) {
		var known *pb.ListKnocksResponse
		for {
			response, err := retryRequest(ctx, s.Guests.ListKnocks, &pb.ListKnocksRequest{RoomId: roomID, Limit: uint32(max(limit, 0)), KnownVersion: known.GetVersion()})
			isChanged := err != nil || response.Version != known.GetVersion() || response.TotalCount != known.GetTotalCount()
			if known = response; isChanged && !yield(response, err) || err != nil {
				return
			}
		}
	}
}

// retryRequest repeats send after a retryable refusal or a failure of the transport. It returns any other refusal as a *ServerError.
func retryRequest[Request, Response any](ctx context.Context, send func(context.Context, *Request) (*Response, error), request *Request) (*Response, error) {
	for maxDelay := minRequestRetryDelay; ; maxDelay = min(2*maxDelay, maxRequestRetryDelay) {
		response, err := send(ctx, request)
		if err == nil {
			return response, nil
		}
		delay, isRetryable := rand.N(maxDelay), connect.CodeOf(err) == connect.CodeUnavailable || connect.CodeOf(err) == connect.CodeDeadlineExceeded //nolint:gosec // It only spreads the retries.
		if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted || errors.Is(err, ErrSignedOut) {
			return nil, err
		}
		if refusal := findRefusal(err); refusal != nil {
			err, delay, isRetryable = refusal, delay+refusal.RetryAfter, refusal.isRetryable() && refusal.UnsavedReceipt == nil
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if !isRetryable {
			return nil, err
		}
		if (clock.System{}).Sleep(ctx, delay) != nil {
			return nil, fmt.Errorf("%w; the last attempt failed: %w", ctx.Err(), err)
		}
	}
}

// findRefusal returns the detail of a Connect error, or nil.
func findRefusal(err error) *ServerError {
	if failure, isConnectError := errors.AsType[*connect.Error](err); isConnectError {
		for _, detail := range failure.Details() {
			if value, _ := detail.Value(); value != nil {
				if refusal, isRefusal := value.(*pb.Error); isRefusal {
					return decodeError(refusal)
				}
			}
		}
	}
	return nil
}
