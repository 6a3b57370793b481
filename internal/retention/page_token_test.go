package retention

import (
	"testing"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The store is nil, because a refused request must not read it.
func TestPageTokenOfAnotherLengthIsRefused(t *testing.T) {
	for _, size := range []int{1, len(store.RoomHash{}) - 1, len(store.RoomHash{}) + 1} {
		_, roomsErr := ListRooms(t.Context(), nil, make([]byte, size))
		_, eventsErr := ListUserEvents(t.Context(), nil, []string{"@u:a"}, make([]byte, size))
		for method, err := range map[string]error{"ListRooms": roomsErr, "ListUserEvents": eventsErr} {
			if err == nil || apierror.Encode(err).Code != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
				t.Errorf("%s returned %v for a token of %d bytes, expected ERROR_CODE_INVALID_ARGUMENT", method, err, size)
			}
		}
	}
}
