package tcp

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAcknowledgementWaitExcludesTheIdleTimeBeforeAWrite(t *testing.T) {
	for info, expected := range map[unix.TCPInfo]time.Duration{
		{Unacked: 1, Last_data_sent: 5, Last_ack_recv: 4000}:   5 * time.Millisecond,
		{Unacked: 1, Last_data_sent: 400, Last_ack_recv: 4000}: 400 * time.Millisecond,
		{Unacked: 0, Last_data_sent: 400, Last_ack_recv: 390}:  0,
	} {
		if actual := convertTCPInfo(info).AcknowledgementWait; actual != expected {
			t.Errorf("AcknowledgementWait is %v for %d segments in flight after %d ms, expected %v", actual, info.Unacked, info.Last_data_sent, expected)
		}
	}
}
