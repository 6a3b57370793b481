package gateway

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// fakeBudget is a Budget whose Wait is the function.
type fakeBudget func(ctx context.Context, class budget.Class) error

func (b fakeBudget) Wait(ctx context.Context, class budget.Class, _ int) error { return b(ctx, class) }

func (fakeBudget) AddResumeHandshakes(int)                        {}
func (fakeBudget) GetHeartbeatInterval(int) time.Duration         { return time.Second }
func (fakeBudget) IsCPUExhausted() bool                           { return false }
func (fakeBudget) Spend(int)                                      {}
func (fakeBudget) ObserveWrite(string, budget.Socket, clock.Time) {}

// holdClass returns a Budget that admits held only once released is closed.
func holdClass(held budget.Class, released <-chan struct{}) Budget {
	return fakeBudget(func(ctx context.Context, class budget.Class) error {
		if class != held {
			return nil
		}
		select {
		case <-released:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func TestConnectionWithoutBudgetIsToldOfTheOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, start := startHarness(t, func(options *Options) { options.Budget = holdClass(budget.Handshake, nil) }), time.Now()
		response, err := h.client.Get("http://a.example/healthz")
		checkNoError(t, err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusTooManyRequests || time.Since(start) != maxUnmarkedWait {
			t.Errorf("the status is %d after %v, expected 429 after %v", response.StatusCode, time.Since(start), maxUnmarkedWait)
		}
	})
}

// exhaustedBudget is a Budget without CPU time.
type exhaustedBudget struct{ Budget }

func (exhaustedBudget) IsCPUExhausted() bool { return true }

func TestShedJoinKeepsItsConnectionUnlessTheCPUIsExhausted(t *testing.T) {
	for _, isExhausted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			h := startHarness(t, func(options *Options) {
				if isExhausted {
					options.Budget = exhaustedBudget{options.Budget}
				}
			})
			d := h.connect(binarySubprotocol, "laptop")
			d.send(&pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Join{Join: &pb.Join{RoomId: overloadedRoomID}}})
			revocation, refusal := d.receiveMessage().GetResumeMark(), d.receiveMessage()
			if revocation == nil || revocation.Text != "" || max(refusal.GetError().GetRetryAfterMs(), refusal.GetReply().GetError().GetRetryAfterMs()) == 0 {
				t.Errorf("the device got %v and %v, expected an empty mark and a retry hint", revocation, refusal)
			}
			if _, _, isClosed := h.getSession("laptop").getState(); isClosed != isExhausted {
				t.Errorf("isClosed is %t with isExhausted %t", isClosed, isExhausted)
			}
		})
	}
}
