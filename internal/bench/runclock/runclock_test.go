package runclock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAdjustStepsBeforeTimeZeroAndSlewsAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock Clock
		assertElapsed := func(expected time.Duration) {
			t.Helper()
			if actual := clock.GetElapsed(); actual != expected {
				t.Fatalf("the clock reads %v, expected %v", actual, expected)
			}
		}
		clock.SetStart(time.Now().Add(time.Second))
		clock.Adjust(40 * time.Millisecond)
		assertElapsed(-960 * time.Millisecond)
		time.Sleep(1960 * time.Millisecond)

		clock.Adjust(-5 * time.Millisecond)
		assertElapsed(time.Second)
		time.Sleep(time.Second)
		assertElapsed(1999 * time.Millisecond)
		clock.Adjust(-2 * time.Millisecond)
		assertElapsed(1999 * time.Millisecond)
		time.Sleep(10 * time.Second)
		assertElapsed(11997 * time.Millisecond)

		clock.Adjust(-3 * time.Millisecond)
		if err := clock.WaitUntil(t.Context(), 20*time.Second); err != nil {
			t.Fatal(err)
		}
		assertElapsed(20 * time.Second)
	})
}
