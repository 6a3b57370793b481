package simulation

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func listMethods() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("rollcall.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			for index, all := 0, file.Services().Get(serviceIndex).Methods(); index < all.Len(); index++ {
				methods = append(methods, all.Get(index))
			}
		}
		return true
	})
	return methods
}

// P9, for every RPC and device message of the protocol, later ones included.
func TestGuestTokenOpensOneRoomAndNothingElse(t *testing.T) {
	permitted := []protoreflect.Name{"WatchAdmission", "WithdrawKnock", "GetRoom", "GetRoster", "GetSfuTicket", "ListHands"}
	simulateGuests(t, func(f guestFixture) {
		guest, _ := f.addGuest(f.createChairLink(), "guest")
		ownRoomID, endpoint := f.roomID, f.GetEndpoint(serverA)
		f.createRoom()
		isRefusedForToken := func(method protoreflect.MethodDescriptor, roomID string) bool {
			body := "{}"
			if method.Input().Fields().ByName("room_id") != nil {
				body = fmt.Sprintf(`{"roomId": %q}`, roomID)
			}
			request, err := http.NewRequestWithContext(f.Context(), http.MethodPost, fmt.Sprintf("%s/%s/%s", endpoint.URL, method.Parent().FullName(), method.Name()), strings.NewReader(body))
			f.requireNoError(err)
			request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + f.issueToken(serverA, guest.user)}}
			response, err := endpoint.HTTPClient.Do(request)
			f.requireNoError(err)
			defer response.Body.Close()
			answer, err := io.ReadAll(response.Body)
			f.requireNoError(err)
			f.Logf("%s: %d %s", method.Name(), response.StatusCode, answer)
			return response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusNotFound ||
				response.StatusCode == http.StatusForbidden && strings.Contains(string(answer), "token")
		}
		for _, method := range listMethods() {
			if method.Name() == "RedeemGuestLink" {
				continue
			}
			time.Sleep(time.Second) // The account has a request rate.
			if !isRefusedForToken(method, f.roomID) {
				f.Errorf("%s accepts a guest's token for another room", method.FullName())
			}
			if isPermitted := !isRefusedForToken(method, ownRoomID); isPermitted != slices.Contains(permitted, method.Name()) {
				f.Errorf("%s accepts a guest's token for its own room: %t", method.FullName(), isPermitted)
			}
		}

		raw, bodies := f.connectRawDevice(serverA, guest.user), (&pb.ClientMessage{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
		for index := range bodies.Len() {
			message, body := &pb.ClientMessage{RequestId: 1}, bodies.Get(index)
			if roomField := body.Message().Fields().ByName("room_id"); roomField != nil {
				message.ProtoReflect().Mutable(body).Message().Set(roomField, protoreflect.ValueOfString(f.roomID))
				if refusal := raw.request(message); refusal.GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN || !strings.Contains(refusal.Message, "token") {
					f.Errorf("the message %s for another room returned %v, expected a refusal of the token", body.Name(), refusal)
				}
			}
		}
	})
}
