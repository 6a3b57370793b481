package simulation

import (
	"fmt"
	"testing"
	"time"
)

func TestRosterReadOmitsNoMemberThatHasYetToResume(t *testing.T) {
	for name, changeDisk := range map[string]func(*Server) error{"power cut": nil, "disk loss": (*Server).WipeData} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				a, late := f.join(serverA, "a"), f.join(serverA, "late")
				time.Sleep(time.Second)
				late.disconnect()
				f.restartServer(serverA, changeDisk)
				f.requireThroughout(7*time.Second, func() error {
					if roster, err := f.readRoster(a); err == nil && len(roster) != 2 {
						return fmt.Errorf("the roster is %v, expected both devices or an error", roster)
					}
					return nil
				})
				f.Network.HealAll()
				f.waitUntil(3*time.Second, f.verifyCall(a, late))
			})
		})
	}
}
