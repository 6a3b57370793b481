package runner

import (
	"context"
	"net"
	"os"
	"syscall"
	"testing"
)

func TestOnlyADialTimeoutIsRetried(t *testing.T) {
	for cause, expectedCount := range map[error]int{os.ErrDeadlineExceeded: apiDialCount, syscall.ECONNREFUSED: 1} {
		dialCount := 0
		_, err := retryDialTimeouts(func(context.Context, string, string) (net.Conn, error) {
			dialCount++
			return nil, &net.OpError{Op: "dial", Err: cause}
		})(t.Context(), "tcp", "")
		if err == nil || dialCount != expectedCount {
			t.Errorf("%v: got %d dials and the error %v, expected %d dials and an error", cause, dialCount, err, expectedCount)
		}
	}
}
