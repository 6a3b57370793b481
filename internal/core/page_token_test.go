package core

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRestrictedPageTokensRevealNoEvent(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:1])
		a.join("carol", roomID).leave()
		time.Sleep(time.Second)
		history := a.listHistory(roomID)
		listPage := func(userID string, token []byte) (*pb.ListEventsResponse, error) {
			return a.engine.ListEvents(context.Background(), userID, &pb.ListEventsRequest{RoomId: roomID, PageSize: 1, PageToken: token})
		}
		pageCount := 1
		for token := must(listPage("@u:a", nil)).NextPageToken; len(token) > 0; token = must(listPage("@u:a", token)).NextPageToken {
			pageCount++
			must(listPage("@owner:a", token)) // The reader may be promoted between two pages.
			for _, stored := range history {
				if bytes.Contains(token, stored.ID[:len(event.ID{})/4]) {
					t.Fatalf("the token %x has a part of the event ID %v", token, stored.ID)
				}
			}
		}
		// The number of pages shows nothing about the hidden events either.
		readableCount := len(must(a.engine.ListEvents(context.Background(), "@u:a", &pb.ListEventsRequest{RoomId: roomID})).Events)
		if pageCount != readableCount || readableCount >= len(history) {
			t.Errorf("the member got %d pages, expected %d of the room's %d events", pageCount, readableCount, len(history))
		}
		if _, err := listPage("@u:a", must(listPage("@owner:a", nil)).NextPageToken); err == nil {
			t.Error("a member's page_token may be a position in the store, expected a refusal")
		}
	})
}

func TestPageTokenThatDoesNotDecryptIsRefusedForAModerator(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@member:a")
		request := &pb.ListEventsRequest{RoomId: r.roomID, PageSize: 1}
		request.PageToken = must(r.engine.ListEvents(context.Background(), "@member:a", request)).NextPageToken
		must(r.setLevel("@owner:a", "@member:a", 50))
		request.PageToken[len(request.PageToken)-1]++ // The tag fails, as it does under another signing key.
		_, err := r.engine.ListEvents(context.Background(), "@member:a", request)
		expectRefusalCode(t, "the second page", err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	})
}

func TestMalformedPageTokenIsRefused(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@member:a")
		ctx, request := context.Background(), &pb.ListEventsRequest{RoomId: r.roomID, PageSize: 1}
		valid := must(r.engine.ListRoomEvents(ctx, request)).NextPageToken
		request.PageToken = must(r.engine.ListEvents(ctx, "@member:a", request)).NextPageToken
		_, err := r.engine.ListRoomEvents(ctx, request)
		expectRefusalCode(t, "ListRoomEvents with a member's token", err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
		for name, token := range map[string][]byte{
			"a truncated token": valid[:len(valid)-1],
			"an extended token": append(bytes.Clone(valid), 0),
			"an unknown class":  append([]byte{2}, valid[1:]...),
			"text":              []byte("next"),
		} {
			request.PageToken = token
			_, err = r.engine.ListRoomEvents(ctx, request)
			expectRefusalCode(t, "ListRoomEvents with "+name, err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
			_, err = r.engine.ListEvents(ctx, "@owner:a", request)
			expectRefusalCode(t, "ListEvents with "+name, err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
		}
		request.PageToken = valid
		must(r.engine.ListRoomEvents(ctx, request))
	})
}
