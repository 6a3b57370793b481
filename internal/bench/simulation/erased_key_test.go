package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
)

// P5: the restart of the receiver's server hides the sender, so the receiver erases a key that the sender counts as delivered.
func requireErasedKeyWithinTheAllowance(t *testing.T, stopServers func(*fixture)) {
	const nonMirror = 4
	simulateRoom(t, 5, func(f *fixture) {
		sender, receiver := f.join(serverA, "sender"), f.join(nonMirror, "receiver")
		f.waitUntil(10*time.Second, f.verifyCall(sender, receiver))
		time.Sleep(10 * time.Second)
		stopServers(f)
		f.Servers[nonMirror].Crash()
		f.bootServers(nonMirror)
		time.Sleep(20 * time.Second)
		if count := receiver.countChanges(client.MemberRemoved, "sender"); count != 1 {
			f.Fatalf("the receiver removed the sender %d times, expected 1", count)
		}

		f.bootServers(serverA)
		startedAt := time.Now()
		f.waitUntil(2*limits.ConvergenceTimeout, f.verifyCall(sender, receiver))
		f.requireSameMembership(sender, receiver)
		if elapsed := time.Since(startedAt); elapsed > limits.ConvergenceTimeout {
			f.Errorf("the pair decrypted %v after the start, expected at most %v", elapsed, limits.ConvergenceTimeout)
		}
	})
}

func TestErasedKeyReturnsAfterACrashWithoutMirrors(t *testing.T) {
	requireErasedKeyWithinTheAllowance(t, func(f *fixture) {
		f.Servers[serverA].Crash()
		f.stopServers(serverB, serverC, serverD)
	})
}

func TestErasedKeyReturnsAfterARebootBesideWipedMirrors(t *testing.T) {
	requireErasedKeyWithinTheAllowance(t, func(f *fixture) {
		f.stopServers(serverA)
		for _, mirror := range []int{serverB, serverC, serverD} {
			f.restartServer(mirror, (*Server).WipeData)
		}
	})
}
