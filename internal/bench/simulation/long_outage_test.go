package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/test/slow"
)

// P2: the grace period takes 9 s of the allowance, and a real process needs a part of the rest to start.
func TestListenersOfALargeCallLoseAVanishedMemberSoonAfterTheGracePeriod(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	const listenerCount, maxDelay = 130, limits.GracePeriod + 500*time.Millisecond
	for name, interrupt := range map[string]func(*fixture, time.Duration){
		"pause": func(f *fixture, duration time.Duration) { f.pauseServer(serverA, duration) },
		"power loss": func(f *fixture, duration time.Duration) {
			f.restartServer(serverA, func(*Server) error { time.Sleep(duration); return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				var listeners []*device
				for index := range listenerCount {
					listeners = append(listeners, f.startDevice(deviceOptions{server: serverA, id: fmt.Sprint("listener", index), isListener: true}))
				}
				vanished := f.join(serverA, "vanished")
				time.Sleep(5 * time.Second)
				vanished.host.PowerOff()
				interrupt(f, time.Minute)
				returnedAt := time.Now()
				f.waitUntil(2*limits.ConvergenceTimeout, func() error {
					for _, listener := range listeners {
						if listener.countChanges(client.MemberRemoved, "vanished") == 0 {
							return fmt.Errorf("%s lists the vanished member", listener.id)
						}
					}
					return nil
				})
				if delay := time.Since(returnedAt); delay > maxDelay {
					f.Errorf("the last listener lost the member %v after the server's return, expected at most %v", delay, maxDelay)
				}
			})
		})
	}
}
