package federation

import (
	"time"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/limits"
)

// protocolName is the ALPN name. An incompatible change of the protocol gets a new one.
const protocolName = "rollcall-federation/4"

// keyProtocolName is the ALPN name of a key link, by which a node that does not lead tells it from a connection for its leader.
const keyProtocolName = "rollcall-federation-keys/1"

// Timers.
const (
	// tickInterval is the resolution of every timer below. Nothing on the send path waits for it.
	tickInterval = 100 * time.Millisecond
	// stallThreshold is the delay of a tick that shows that this process did not run.
	stallThreshold = 500 * time.Millisecond

	// heartbeatInterval is the longest time between two writes on a link.
	heartbeatInterval = time.Second
	// healthySilence is the longest silence of a link that is offered as half of a relayed path.
	healthySilence = heartbeatInterval + 3*tickInterval
	// suspectSilence is the silence after which the search for a relay starts.
	suspectSilence = 1750 * time.Millisecond
	// deadSilence closes a link within limits.LinkTimeout.
	deadSilence = limits.LinkTimeout - tickInterval
	// idleTimeout closes a link that neither side has required for this long.
	idleTimeout = time.Minute
	// retiredKeyTimeout is how long a link may take to move to a connection under current keys.
	retiredKeyTimeout = 5 * time.Second
	// closeTimeout bounds the write of the reason for a close.
	closeTimeout = 100 * time.Millisecond

	// dialInterval starts a dial within every limits.RedialInterval.
	dialInterval = limits.RedialInterval - tickInterval/2
	// handshakeTimeout bounds a whole handshake, which takes 3.5 round trips.
	handshakeTimeout = 15 * time.Second
	// overlappingDialTimeout bounds the first 2 round trips of a dial that starts while another runs.
	overlappingDialTimeout = 2500 * time.Millisecond
	// dialAnswerTimeout is the time that those 2 round trips take at most between connected servers.
	dialAnswerTimeout = 2 * time.Second

	// relayQueryInterval is how often a query is repeated, and how long each stage of a search lasts.
	relayQueryInterval = time.Second
	// relayQueryLifetime is how long a query, an offer or the interest in a link that it causes lasts.
	relayQueryLifetime = 1500 * time.Millisecond
	// directoryProbeInterval is how often one server without a link is asked for its directory.
	directoryProbeInterval = 10 * time.Second

	// maxKeyQueueAge drops queued key messages, leaving most of limits.KeyValidity to newer ones.
	maxKeyQueueAge = 8 * time.Second
)

// Sizes and counts.
const (
	// maxQueueSize bounds the send queue of one lane of one link.
	maxQueueSize = 64 << 20
	// laneCredit is how many bytes of one lane may wait for the receiver's Handler when a message
	// begins.
	laneCredit = 16 << 20
	// eventCreditSpacing is the consumed cost after which the credit of LaneEvents is reported.
	eventCreditSpacing = 32 << 10
	// maxBatchCost bounds the messages of one call of the Handler.
	maxBatchCost = 256 << 10
	// messageOverhead is charged to queues and credit for each message, so that they bound counts too.
	messageOverhead = 64
	// maxBatchSize bounds the lane data of one write.
	maxBatchSize = 64 << 10

	maxSmallMessageSize = 4 << 10
	maxControlSize      = directory.MaxFileSize + maxSmallMessageSize

	// maxHandshakeCount bounds inbound handshakes. One more cancels the oldest.
	maxHandshakeCount = 1024
	// maxDirectoryReadCount bounds the directories being read from dialers not yet authenticated.
	maxDirectoryReadCount = 16
	// maxRelayCount and maxRelayCountPerSource bound the connections that this server forwards.
	maxRelayCount          = 4096
	maxRelayCountPerSource = 256
)
