//go:build knownissues

package gateway

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

func TestWriteThatIsResentToANewLeaderIsExecutedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rooms := &nameRecorder{}
		for range 2 {
			h := startHarness(t, func(o *Options) { o.Rooms = rooms })
			path := rollcallv1connect.RoomServiceSetRoomNameProcedure + "?client=page&epoch=0&request=1"
			h.postJSON(path, h.issueToken("alice", time.Hour), `{"name": "resent"}`, http.Header{"Content-Type": {"application/json"}})
			h.stop()
		}
		rooms.checkNames(t, "resent")
	})
}
