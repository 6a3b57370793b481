package client

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// newReleaseCheck returns an interceptor that refuses a request of which a server of release 0.3 would drop a field and
// execute the rest. It recognises a later release by the existence of stage.
func newReleaseCheck(stage rollcallv1connect.StageServiceClient) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if field := findFieldAfterRelease03(request.Any()); field != "" {
				_, err := stage.ListHands(ctx, &pb.ListHandsRequest{})
				if connect.CodeOf(err) == connect.CodeUnimplemented {
					return nil, connect.NewError(connect.CodeUnimplemented, fmt.Errorf("%s needs a later server than release 0.3, so the request was not sent; upgrade it", field))
				}
				if err != nil && connect.CodeOf(err) != connect.CodeInvalidArgument {
					return nil, err
				}
			}
			return next(ctx, request)
		}
	}
}

// findFieldAfterRelease03 returns the name of a field of request that release 0.3 cannot honour, or "".
func findFieldAfterRelease03(request any) string {
	switch request := request.(type) {
	case *pb.CreateRoomRequest:
		if request.GetRoomVersion() > 3 {
			return "room_version"
		}
	case *pb.EndCallRequest:
		if request.GetClosesCall() {
			return "closes_call"
		}
	case *pb.InviteUserRequest:
		if request.GetRingUntil() != nil {
			return "ring_until"
		}
	}
	return ""
}

// isMethodMissing reports whether response is release 0.3's answer to an unknown service (405) or method (404). The code
// NOT_FOUND has the status 404 too, but a JSON body.
func isMethodMissing(response *http.Response) bool {
	return response.StatusCode == http.StatusMethodNotAllowed ||
		(response.StatusCode == http.StatusNotFound && strings.HasPrefix(response.Header.Get("Content-Type"), "text/plain"))
}
