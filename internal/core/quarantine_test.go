package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestQuarantineAdmitsNoUserOfABootstrappingServer(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		refusal := apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second, "a write is in quarantine")
		must(0, a.engine.stage(func() error {
			a.engine.rooms.CheckQuarantine = func(_, _ string) error { return refusal }
			return nil
		}))
		if err := b.joinRoom("u", roomID); err == nil || apierror.Encode(err).Code != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			t.Fatalf("the join returned %v, expected UNAVAILABLE", err)
		}
		must(0, a.engine.stage(func() error { a.engine.rooms.CheckQuarantine = nil; return nil }))
		must(0, b.joinRoom("u", roomID))
	})
}
