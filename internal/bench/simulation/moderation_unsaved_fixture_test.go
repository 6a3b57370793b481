package simulation

import (
	"context"
	"reflect"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// Most tests are about the effect of a restriction, which needs no mirror. So the fixture's clients return a restriction that is in force, but not
// saved, as a response with that receipt, and no error. They fail the test for a success that is not saved. newPlainServices changes no answer.

// acceptUnsaved calls send, which is a restriction if isRestriction is set, and otherwise may be one.
func acceptUnsaved[Request any, Response interface{ GetReceipt() *pb.Receipt }](
	ctx context.Context, f *fixture, isRestriction bool, send func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	response, err := send(ctx, request)
	if unsaved := client.FindUnsavedReceipt(err); unsaved != nil {
		created := reflect.New(reflect.TypeFor[Response]().Elem())
		created.Elem().FieldByName("Receipt").Set(reflect.ValueOf(unsaved))
		return created.Interface().(Response), nil
	}
	if err == nil && isRestriction && !response.GetReceipt().GetIsMirrored() && f.hasPeers() {
		f.Errorf("%T{%v} has succeeded with the receipt %v, expected is_mirrored true", request, request, response.GetReceipt())
	}
	return response, err
}

// hasPeers is true unless the test can have revoked every peer of a server.
func (f *fixture) hasPeers() bool { return len(f.Servers) > 2 }

// acceptUnsavedIn changes services, and returns them.
func (f *fixture) acceptUnsavedIn(services *client.Services) *client.Services {
	services.Rooms, services.Stage = inForceRooms{services.Rooms, f}, inForceStage{services.Stage, f}
	services.Guests, services.Admin = inForceGuests{services.Guests, f}, inForceAdmin{services.Admin, f}
	return services
}

// newPlainServices returns clients that know every node of server.
func (f *fixture) newPlainServices(server int, token string) *client.Services {
	endpoint := f.GetEndpoint(server)
	services, err := client.NewServices(client.Options{
		ServerURL: endpoint.URL, FallbackURLs: endpoint.OtherURLs, Token: client.NewStaticToken(token), Dial: f.Servers[server].dialAPI,
	})
	f.requireNoError(err)
	f.Cleanup(services.Close)
	return services
}

type inForceRooms struct {
	rollcallv1connect.RoomServiceClient
	fixture *fixture
}

type inForceStage struct {
	rollcallv1connect.StageServiceClient
	fixture *fixture
}

type inForceGuests struct {
	rollcallv1connect.GuestServiceClient
	fixture *fixture
}

type inForceAdmin struct {
	rollcallv1connect.AdminServiceClient
	fixture *fixture
}

func (c inForceRooms) BanUser(ctx context.Context, request *pb.BanUserRequest) (*pb.BanUserResponse, error) {
	return acceptUnsaved(ctx, c.fixture, true, c.RoomServiceClient.BanUser, request)
}

func (c inForceRooms) KickUser(ctx context.Context, request *pb.KickUserRequest) (*pb.KickUserResponse, error) {
	return acceptUnsaved(ctx, c.fixture, true, c.RoomServiceClient.KickUser, request)
}

func (c inForceRooms) EndCall(ctx context.Context, request *pb.EndCallRequest) (*pb.EndCallResponse, error) {
	return acceptUnsaved(ctx, c.fixture, true, c.RoomServiceClient.EndCall, request)
}

func (c inForceRooms) RemoveFromCall(ctx context.Context, request *pb.RemoveFromCallRequest) (*pb.RemoveFromCallResponse, error) {
	return acceptUnsaved(ctx, c.fixture, false, c.RoomServiceClient.RemoveFromCall, request)
}

func (c inForceRooms) SetJoinRule(ctx context.Context, request *pb.SetJoinRuleRequest) (*pb.SetJoinRuleResponse, error) {
	return acceptUnsaved(ctx, c.fixture, request.JoinRule == pb.JoinRule_JOIN_RULE_INVITE, c.RoomServiceClient.SetJoinRule, request)
}

func (c inForceRooms) SetPowerLevel(ctx context.Context, request *pb.SetPowerLevelRequest) (*pb.SetPowerLevelResponse, error) {
	return acceptUnsaved(ctx, c.fixture, false, c.RoomServiceClient.SetPowerLevel, request)
}

func (c inForceRooms) SetRoomSetting(ctx context.Context, request *pb.SetRoomSettingRequest) (*pb.SetRoomSettingResponse, error) {
	return acceptUnsaved(ctx, c.fixture, false, c.RoomServiceClient.SetRoomSetting, request)
}

func (c inForceStage) TakeFloor(ctx context.Context, request *pb.TakeFloorRequest) (*pb.TakeFloorResponse, error) {
	return acceptUnsaved(ctx, c.fixture, true, c.StageServiceClient.TakeFloor, request)
}

func (c inForceStage) SetSilenced(ctx context.Context, request *pb.SetSilencedRequest) (*pb.SetSilencedResponse, error) {
	return acceptUnsaved(ctx, c.fixture, request.IsSilenced, c.StageServiceClient.SetSilenced, request)
}

func (c inForceGuests) RevokeGuestLink(ctx context.Context, request *pb.RevokeGuestLinkRequest) (*pb.RevokeGuestLinkResponse, error) {
	return acceptUnsaved(ctx, c.fixture, true, c.GuestServiceClient.RevokeGuestLink, request)
}

func (c inForceAdmin) SetAccess(ctx context.Context, request *pb.SetAccessRequest) (*pb.SetAccessResponse, error) {
	return acceptUnsaved(ctx, c.fixture, request.IsDenied, c.AdminServiceClient.SetAccess, request)
}

func (c inForceAdmin) EraseUser(ctx context.Context, request *pb.EraseUserRequest) (*pb.EraseUserResponse, error) {
	return acceptUnsaved(ctx, c.fixture, true, c.AdminServiceClient.EraseUser, request)
}

func (c inForceAdmin) RemoveLocalMember(ctx context.Context, request *pb.RemoveLocalMemberRequest) (*pb.RemoveLocalMemberResponse, error) {
	return acceptUnsaved(ctx, c.fixture, true, c.AdminServiceClient.RemoveLocalMember, request)
}

func (c inForceAdmin) EndLocalCall(ctx context.Context, request *pb.EndLocalCallRequest) (*pb.EndLocalCallResponse, error) {
	return acceptUnsaved(ctx, c.fixture, true, c.AdminServiceClient.EndLocalCall, request)
}
