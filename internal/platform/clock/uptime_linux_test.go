package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

func TestCachedUptimeCountsEverySuspendAndIgnoresWallSteps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var now goClocks
		uptime, preemption := time.Hour, time.Duration(0)
		advanceClocks := func(duration time.Duration) {
			now.monotonic, now.wall, uptime = now.monotonic+duration, now.wall+duration, uptime+duration
		}
		cache := uptimeCache{
			readClocks: func() goClocks { advanceClocks(preemption); return now },
			readUptime: func() time.Duration { return uptime },
		}
		drawDuration := func(least, most time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(int64(least), int64(most)).Draw(t, "duration"))
		}
		for range 50 {
			expected := uptime
			if reading := cache.convertToUptime(now); reading != expected {
				t.Fatalf("the uptime is %v, expected %v", reading, expected)
			}
			preemption = 0
			switch rapid.IntRange(0, 2).Draw(t, "step") {
			case 0:
				advanceClocks(drawDuration(0, 2*maxOffsetAge))
				preemption = drawDuration(0, time.Minute)
			case 1:
				now.wall += drawDuration(2*maxOffsetAge, time.Hour) * time.Duration(rapid.SampledFrom([]int{-1, 1}).Draw(t, "sign"))
			case 2:
				suspend := drawDuration(2*maxOffsetAge, time.Hour)
				now.wall, uptime = now.wall+suspend, uptime+suspend
			}
		}
	})
}

func TestUptimeIsReadOnceInEachOffsetAge(t *testing.T) {
	var now goClocks
	readCount := 0
	cache := uptimeCache{readClocks: func() goClocks { return now }, readUptime: func() time.Duration { readCount++; return now.monotonic }}
	for ; now.monotonic < 5*maxOffsetAge; now.monotonic += maxOffsetAge / 100 {
		cache.convertToUptime(now)
	}
	if readCount != 5 {
		t.Fatalf("the uptime was read %d times, expected 5", readCount)
	}
}

func TestVirtualTimeDoesNotShiftTheSystemClock(t *testing.T) {
	synctest.Test(t, func(*testing.T) { System{}.Now() })
	if reading, limit := readUptime(), readBootTime(); reading > limit {
		t.Fatalf("the uptime is %v, expected at most %v", reading, limit)
	}
}

func BenchmarkUptime(b *testing.B) {
	for name, read := range map[string]func() time.Duration{"cached": readUptime, "system-call": readBootTime} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read()
			}
		})
	}
}
