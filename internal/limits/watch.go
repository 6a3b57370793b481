package limits

import "time"

// The liveness check of a WatchRosters stream, which neither TCP nor a proxy in between would end when its node goes silent.
const (
	// WatchKeepAliveHeader is in the response of a server that sends keep-alives. Its value is their interval in milliseconds.
	WatchKeepAliveHeader = "Rollcall-Keep-Alive-Ms"
	// WatchKeepAliveInterval is the time without a change after which the server sends an empty response.
	WatchKeepAliveInterval = time.Second
	// WatchTimeout is the silence after which the reader ends the stream.
	WatchTimeout = 3 * WatchKeepAliveInterval
)

// MaxMembershipStateCount bounds the memberships in one GetMembershipStates request.
const MaxMembershipStateCount = 1000
