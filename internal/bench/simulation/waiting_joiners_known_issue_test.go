//go:build knownissues

package simulation

import "testing"

// P5: TestJoinersGetInPromptlyAfterALongOverload, with all joiners in one call.
func TestJoinersOfOneCallRedialAfterALongOverload(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) { f.requireRedialsAfterOverload(1) })
}
