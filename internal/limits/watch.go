package limits

import (
	"strings"
	"time"
)

// The liveness check of a stream, which neither TCP nor a proxy in between would end when its node goes silent.
const (
	// WatchKeepAliveHeader is in the response of a server that sends keep-alives. Its value is their interval in milliseconds.
	WatchKeepAliveHeader = "Rollcall-Keep-Alive-Ms"
	// WatchKeepAliveInterval is the time without a change after which the server sends an empty response of WatchRosters.
	WatchKeepAliveInterval = time.Second
	// WatchTimeout is the silence after which the reader ends the stream.
	WatchTimeout = 3 * WatchKeepAliveInterval
	// QuietWatchKeepAliveInterval and QuietWatchTimeout are those of the other streams, of which each device may have one.
	QuietWatchKeepAliveInterval, QuietWatchTimeout = 3 * WatchKeepAliveInterval, 3 * WatchTimeout
)

// IsWatch reports whether the procedure at path is a stream with keep-alives.
func IsWatch(path string) bool {
	return strings.HasSuffix(path, "/WatchRosters") || strings.HasSuffix(path, "/WatchMyRooms") || strings.HasSuffix(path, "/WatchEvents")
}

// GetWatchTimeout returns the silence after which the reader ends the stream at path.
func GetWatchTimeout(path string) time.Duration {
	if strings.HasSuffix(path, "/WatchRosters") {
		return WatchTimeout
	}
	return QuietWatchTimeout
}

// MaxMembershipStateCount bounds the memberships in one GetMembershipStates request.
const MaxMembershipStateCount = 1000
