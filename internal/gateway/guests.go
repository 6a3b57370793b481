package gateway

import (
	"context"
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/auth"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// P9: a guest's token opens one room, and nothing else. So it is refused for every RPC and device message that this file does not list.

// guestProcedures must be unary, and their requests must have a room_id.
var guestProcedures = []string{
	rollcallv1connect.GuestServiceWatchAdmissionProcedure,
	rollcallv1connect.GuestServiceWithdrawKnockProcedure,
	rollcallv1connect.RoomServiceGetRoomProcedure,
	rollcallv1connect.RoomServiceGetRosterProcedure,
	rollcallv1connect.SfuServiceGetSfuTicketProcedure,
	rollcallv1connect.StageServiceListHandsProcedure,
}

// checkGuestMessage accepts the messages that name the guest's room, and those that concern only the connection's membership.
func checkGuestMessage(identity auth.Identity, message *pb.ClientMessage) error {
	if identity.GuestRoomID == "" {
		return nil
	}
	switch body := message.GetBody().(type) {
	case *pb.ClientMessage_Join:
		body.Join.WriteEpoch = nil // A guest has no API write to order, and storing its epochs would evict those of accounts.
		return checkGuestRoom(identity, body.Join)
	case *pb.ClientMessage_Leave:
		return checkGuestRoom(identity, body.Leave)
	case *pb.ClientMessage_LobbyRequest:
		return checkGuestRoom(identity, body.LobbyRequest)
	case nil, *pb.ClientMessage_Hello, *pb.ClientMessage_Update, *pb.ClientMessage_KeepAlive, *pb.ClientMessage_KeyBundle, *pb.ClientMessage_KeyRequest,
		*pb.ClientMessage_KeyAcknowledgement, *pb.ClientMessage_IdentityRequest, *pb.ClientMessage_LobbyBundle, *pb.ClientMessage_RosterQuery,
		*pb.ClientMessage_RecipientQuery, *pb.ClientMessage_MessageBundle, *pb.ClientMessage_MessageAcknowledgement, *pb.ClientMessage_PinReport:
		return nil
	}
	return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "a guest's token does not permit the message %T", message.GetBody())
}

// checkGuestProcedure precedes the reading of a request's body.
func checkGuestProcedure(identity auth.Identity, procedure string) error {
	if identity.GuestRoomID != "" && !slices.Contains(guestProcedures, procedure) {
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "a guest's token does not permit %.100s", procedure)
	}
	return nil
}

func checkGuestRoom(identity auth.Identity, request proto.Message) error {
	if named, hasRoomID := request.(interface{ GetRoomId() string }); !hasRoomID || named.GetRoomId() != identity.GuestRoomID {
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "the token of guest %s opens only room %s", identity.UserID, identity.GuestRoomID)
	}
	return nil
}

// refuseOtherRooms is a connect.UnaryInterceptorFunc.
func refuseOtherRooms(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if identity := auth.GetIdentity(ctx); identity.GuestRoomID != "" {
			if err := checkGuestRoom(identity, request.Any().(proto.Message)); err != nil {
				return nil, err
			}
		}
		return next(ctx, request)
	}
}

// maxDecisionRequestSize fits the user IDs of a full waiting room.
const maxDecisionRequestSize = 4 << 20

func (g *Gateway) addGuestService(router *http.ServeMux, allowOrigins func(http.Handler) http.Handler) {
	path, service := rollcallv1connect.NewGuestServiceHandler(g.options.Guests, g.newServiceOptions(maxDecisionRequestSize))
	for pattern, maxSize := range map[string]int64{
		path: maxRoomRequestSize, rollcallv1connect.GuestServiceAdmitKnocksProcedure: maxDecisionRequestSize, rollcallv1connect.GuestServiceRefuseKnocksProcedure: maxDecisionRequestSize,
	} {
		router.Handle(pattern, allowOrigins(g.requireUser(g.limitBody(g.forwardToLeader(g.attachWriteEpoch(service)), maxSize))))
	}
	_, anonymous := rollcallv1connect.NewGuestServiceHandler(g.options.Guests, g.newServiceOptions(maxSmallFrameSize))
	router.Handle(rollcallv1connect.GuestServiceRedeemGuestLinkProcedure, allowOrigins(g.limitBody(g.forwardToLeader(ignoreWriteEpoch(anonymous)), maxSmallFrameSize)))
}

// ignoreWriteEpoch replaces attachWriteEpoch for a request without a token, which could otherwise evict the epochs of users.
func ignoreWriteEpoch(next http.Handler) http.Handler {
	passThrough := connect.UnaryInterceptorFunc(func(handler connect.UnaryFunc) connect.UnaryFunc { return handler })
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), writeEpochKey{}, passThrough)))
	})
}
