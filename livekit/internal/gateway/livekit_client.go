package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/coder/websocket"
	"github.com/livekit/protocol/auth"
	"github.com/livekit/protocol/livekit"
	"github.com/twitchtv/twirp"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/sfu"
)

const (
	// tokenLifetime covers the start of a connection. LiveKit then sends the participant a longer-lived token.
	tokenLifetime = time.Minute
	// liveKitTimeout bounds a request to LiveKit's API, and the wait for a signalling connection.
	liveKitTimeout = 10 * time.Second
	// maxAPIConnectionCount bounds the concurrent requests to LiveKit's API.
	maxAPIConnectionCount = 64
)

// liveKitClient holds LiveKit's API secret.
type liveKitClient struct {
	apiKey, apiSecret   string
	signallingURL       string
	rooms               livekit.RoomService
	signallingTransport *http.Transport
}

func newLiveKitClient(options Options) *liveKitClient {
	transport := &http.Transport{
		DialContext: (&net.Dialer{Timeout: liveKitTimeout}).DialContext, TLSHandshakeTimeout: liveKitTimeout,
		ResponseHeaderTimeout: liveKitTimeout, IdleConnTimeout: 30 * time.Second,
	}
	apiTransport := transport.Clone()
	apiTransport.MaxConnsPerHost, apiTransport.MaxIdleConnsPerHost = maxAPIConnectionCount, maxAPIConnectionCount
	return &liveKitClient{
		apiKey: options.APIKey, apiSecret: options.APISecret, signallingTransport: transport,
		signallingURL: options.LiveKitURL.JoinPath("rtc").String() + "?protocol=15&auto_subscribe=0",
		rooms:         livekit.NewRoomServiceProtobufClient(options.LiveKitURL.String(), &http.Client{Transport: apiTransport, Timeout: liveKitTimeout}),
	}
}

// newPermission forbids data messages and metadata, which LiveKit would carry in the clear.
func newPermission(maySend bool) *livekit.ParticipantPermission {
	return &livekit.ParticipantPermission{CanSubscribe: true, CanPublish: maySend}
}

func (c *liveKitClient) createToken(identity string, grant *auth.VideoGrant) (string, error) {
	return auth.NewAccessToken(c.apiKey, c.apiSecret).SetIdentity(identity).SetVideoGrant(grant).SetValidFor(tokenLifetime).ToJWT()
}

func (c *liveKitClient) createJoinToken(roomID string, id sfu.MembershipID, maySend bool) (string, error) {
	grant := &auth.VideoGrant{RoomJoin: true, Room: roomID}
	grant.UpdateFromPermission(newPermission(maySend))
	return c.createToken(id.String(), grant)
}

// verifyJoinToken accepts a result of createJoinToken, and LiveKit's refreshed copies of one.
func (c *liveKitClient) verifyJoinToken(token string) (roomID string, id sfu.MembershipID, err error) {
	parsed, err := auth.ParseAPIToken(token)
	if err != nil {
		return "", id, err
	}
	if parsed.APIKey() != c.apiKey {
		return "", id, fmt.Errorf("it has the API key %.80q; LiveKit must have only the gateway's, since it refreshes tokens with any", parsed.APIKey())
	}
	_, grants, err := parsed.Verify(c.apiSecret)
	if err != nil {
		return "", id, err
	}
	if grants.Video == nil || !grants.Video.RoomJoin {
		return "", id, errors.New("it lacks the grant roomJoin")
	}
	id, err = sfu.ParseMembershipID(grants.Identity)
	return grants.Video.Room, id, errors.Join(err, event.ValidateRoomID(grants.Video.Room))
}

// callAPI authorizes request for the room roomID, or for "" for the list of rooms.
func callAPI[Request, Response any](
	ctx context.Context, c *liveKitClient, roomID string, method func(context.Context, Request) (*Response, error), request Request,
) (*Response, error) {
	token, err := c.createToken("", &auth.VideoGrant{RoomList: roomID == "", RoomAdmin: roomID != "", Room: roomID})
	if err == nil {
		ctx, err = twirp.WithHTTPRequestHeaders(ctx, http.Header{"Authorization": {"Bearer " + token}})
	}
	if err != nil {
		return nil, err
	}
	return method(ctx, request)
}

func isNotFound(err error) bool {
	refused, isRefusal := errors.AsType[twirp.Error](err)
	return isRefusal && refused.Code() == twirp.NotFound
}

// listRoomIDs omits the rooms of other applications.
func (c *liveKitClient) listRoomIDs(ctx context.Context) (roomIDs []string, _ error) {
	response, err := callAPI(ctx, c, "", c.rooms.ListRooms, &livekit.ListRoomsRequest{})
	for _, room := range response.GetRooms() {
		if event.ValidateRoomID(room.Name) == nil {
			roomIDs = append(roomIDs, room.Name)
		}
	}
	return roomIDs, err
}

func (c *liveKitClient) listParticipants(ctx context.Context, roomID string) ([]*livekit.ParticipantInfo, error) {
	response, err := callAPI(ctx, c, roomID, c.rooms.ListParticipants, &livekit.ListParticipantsRequest{Room: roomID})
	return response.GetParticipants(), err
}

func (c *liveKitClient) getParticipant(ctx context.Context, roomID, identity string) (*livekit.ParticipantInfo, error) {
	return callAPI(ctx, c, roomID, c.rooms.GetParticipant, &livekit.RoomParticipantIdentity{Room: roomID, Identity: identity})
}

func (c *liveKitClient) removeParticipant(ctx context.Context, roomID, identity string) error {
	_, err := callAPI(ctx, c, roomID, c.rooms.RemoveParticipant, &livekit.RoomParticipantIdentity{Room: roomID, Identity: identity})
	return err
}

// replaceParticipant removes a participant that LiveKit's API cannot reach, as happens after concurrent dials of one identity.
// LiveKit closes a participant when another one joins under its identity, and that one when it hangs up without a peer connection.
func (c *liveKitClient) replaceParticipant(ctx context.Context, roomID, identity string) error {
	grant := &auth.VideoGrant{RoomJoin: true, Room: roomID}
	grant.UpdateFromPermission(&livekit.ParticipantPermission{Hidden: true})
	token, err := c.createToken(identity, grant)
	if err != nil {
		return err
	}
	socket, _, err := websocket.Dial(ctx, c.signallingURL, &websocket.DialOptions{ //nolint:bodyclose // Dial closes it.
		HTTPClient: &http.Client{Transport: c.signallingTransport}, HTTPHeader: http.Header{"Authorization": {"Bearer " + token}},
	})
	if err != nil {
		return err
	}
	return socket.CloseNow()
}

// setPublishing makes LiveKit unpublish the participant's tracks if maySend is false.
func (c *liveKitClient) setPublishing(ctx context.Context, roomID, identity string, maySend bool) error {
	_, err := callAPI(ctx, c, roomID, c.rooms.UpdateParticipant, &livekit.UpdateParticipantRequest{Room: roomID, Identity: identity, Permission: newPermission(maySend)})
	return err
}
