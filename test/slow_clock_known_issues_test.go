//go:build knownissues

package test

import "testing"

func TestStayLastsItsPeriodWithOneMirrorAndNoStoredTime(t *testing.T) {
	verifyPeriodUnderSlowClock(t, 2, true)
}
