//go:build knownissues

package core

import "testing"

func TestDeviceWithoutAJoinRecordRejoinsDespiteTheEndOfAnEarlierCall(t *testing.T) {
	verifyRejoinAfterEarlierCall(t, false)
}
