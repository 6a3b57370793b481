package transport

import (
	"context"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestDialHostSkipsDeadAddressesAndStartsElsewhereAfterALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		book := &AddressBook{
			lookUp: func(context.Context, string) ([]string, error) {
				return []string{"refused", "dropped", "first", "second"}, nil
			},
			dial: func(ctx context.Context, _, address string) (net.Conn, error) {
				switch address {
				case "refused:443":
					return nil, syscall.ECONNREFUSED
				case "dropped:443":
					<-ctx.Done()
					return nil, ctx.Err()
				}
				socket, _ := net.Pipe()
				return socket, nil
			},
		}
		requireDial := func(expected string, expectedDuration time.Duration) {
			t.Helper()
			start := time.Now()
			if result := book.DialHost(t.Context(), "a.test:443"); result.Err != nil || result.Address != expected || time.Since(start) != expectedDuration {
				t.Errorf("the dial gave %+v after %v, expected %s after %v", result, time.Since(start), expected, expectedDuration)
			}
		}
		const attemptDelay = 250 * time.Millisecond
		requireDial("first:443", attemptDelay)
		book.Prefer("first:443")
		requireDial("first:443", 0)
		book.Avoid("first:443")
		requireDial("second:443", attemptDelay)
	})
}

func TestDualStackHostHasNoAlternative(t *testing.T) {
	for other, expected := range map[string]bool{"[2001:db8::1]:443": false, "192.0.2.2:443": true} {
		if actual := hasAlternative([]string{"192.0.2.1:443", other}, "192.0.2.1:443"); actual != expected {
			t.Errorf("hasAlternative with %s is %t, expected %t", other, actual, expected)
		}
	}
}
