package gateway

import (
	"time"

	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/limits"
)

const (
	// helloTimeout bounds each step before authentication: the TLS handshake, the HTTP header and Hello.
	helloTimeout = 10 * time.Second
	// idleTimeout bounds the wait for a frame. It exceeds limits.LeaseDelay, so it ends no live lease.
	idleTimeout       = time.Minute
	idleCheckInterval = idleTimeout / 4
	// closeTimeout is how long a closing connection has to take its last frames.
	closeTimeout = time.Second

	// maxSmallFrameSize holds the keys for a few joiners. Routing them takes about as long as a keep-alive.
	maxSmallFrameSize = 2 << 10
	// maxInlineFrameCount lets a poller's worker read what a device has sent during a pause of the server. P6: its lease
	// depends on the last of those keep-alives.
	maxInlineFrameCount = 64

	maxHeaderSize       = 2 * auth.MaxTokenSize
	maxHelloFrameSize   = 2 * auth.MaxTokenSize
	maxRoomRequestSize  = 64 << 10
	maxAdminRequestSize = 8 << 20
	// maxAccountFrameMemory bounds the frames above maxHelloFrameSize that are being read from one account's connections.
	maxAccountFrameMemory = 4 * limits.MaxClientFrameSize
	// maxFrameMessageCount bounds what decoding allocates: an empty message takes 2 bytes in a frame
	// and about 80 in memory.
	maxFrameMessageCount = 4096

	// A connection's input spends a budget that refills in real time: 2,000 messages or 4 MB a
	// second. A sender in a call of 2,000 needs about 100 messages and 15 KB.
	messageCost = 500 * time.Microsecond
	byteCost    = 250 * time.Nanosecond
	inputBurst  = 5 * time.Second
)
