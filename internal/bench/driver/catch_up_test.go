package driver

import (
	"testing"
	"time"
)

func TestOnlyALateCallIsPaced(t *testing.T) {
	const ms = time.Millisecond
	for _, row := range []struct{ lag, gap, expected time.Duration }{
		{100 * ms, 30 * ms, 30 * ms},
		{1000 * ms, 30 * ms, 1024 * ms},
		{1000 * ms, 0, 1000 * ms},
		{1000 * ms, 500 * ms, 1050 * ms},
	} {
		if at := (joinStart{startedAt: row.lag}).getCatchUpTime(row.gap); at != row.expected {
			t.Errorf("with lag %v and gap %v the next join starts at %v, expected %v", row.lag, row.gap, at, row.expected)
		}
	}
}
