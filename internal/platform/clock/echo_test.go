package clock

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// TestDatingIsALowerBound exchanges messages with arbitrary delays between two clocks that differ
// in offset and, within the tolerance, in rate.
func TestDatingIsALowerBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		offset, drift := Time(rapid.Int64Range(0, 1<<40).Draw(t, "offset")), Time(rapid.Int64Range(-900, 900).Draw(t, "ppm"))
		readClock := func(side int, trueTime Time) Time {
			if side == 0 {
				return Epoch + trueTime
			}
			return Epoch + offset + trueTime + trueTime*drift/1_000_000
		}
		echoes := [2]Echo{NewEcho(readClock(0, 0)), NewEcho(readClock(1, 0))}
		var now Time
		for range rapid.IntRange(1, 40).Draw(t, "messageCount") {
			writer := rapid.IntRange(0, 1).Draw(t, "writer")
			reader, statedAt := 1-writer, now
			now += Time(rapid.Int64Range(0, 60e6).Draw(t, "age"))
			writtenAt, stamp := now, echoes[writer].CreateStamp(readClock(writer, now))
			now += Time(rapid.Int64Range(0, 60e6).Draw(t, "delay"))
			dating := echoes[reader].ObserveStamp(stamp, readClock(reader, now))
			// Each conversion may round by a microsecond.
			if bound := readClock(reader, writtenAt); dating.WrittenAt > bound+2 {
				t.Fatalf("WrittenAt is %d, after the true %d", dating.WrittenAt, bound)
			}
			if actual, bound := dating.ConvertTime(readClock(writer, statedAt)), readClock(reader, statedAt); actual > bound+4 {
				t.Fatalf("ConvertTime is %d, after the true %d", actual, bound)
			}
		}
	})
}

func TestSlowDownlinkDoesNotAgePunctualMessages(t *testing.T) {
	server, device := NewEcho(Epoch), NewEcho(Epoch)
	for second := range 60 {
		// The downlink drains at 40% of its load, so each stamp arrives later than the one before.
		sentAt := Epoch.Add(time.Duration(second) * time.Second)
		now := Epoch.Add(time.Duration(second) * 2500 * time.Millisecond)
		device.ObserveStamp(server.CreateStamp(sentAt), now)
		if age := now.Sub(server.ObserveStamp(device.CreateStamp(now), now).WrittenAt); age > 200*time.Millisecond {
			t.Fatalf("a punctual message is dated %v old after %d s", age, second)
		}
	}
}

func TestStampFromTheFutureCountsAsNow(t *testing.T) {
	echo, now := NewEcho(Epoch), Epoch.Add(time.Second)
	dating := echo.ObserveStamp(&pb.Stamp{SentAtUs: 5, NotBeforeUs: 1 << 62}, now)
	if dating.WrittenAt != now || dating.ConvertTime(1<<62) != now || dating.ConvertTime(0) != 0 {
		t.Errorf("dating is %+v, expected nothing later than %d", dating, now)
	}
}
