package limits

import "time"

// The limits of the members' sealed messages.
const (
	// MaxMessageSize bounds the plaintext, to which the ciphertext adds MessageTagSize bytes. A receipt is only a tag.
	MaxMessageSize, MessageTagSize = 1024, 16
	MaxMessageRecipientCount       = 128
	// MessageTimeout is how long a sender repeats a message. It covers a failover and a reconnection.
	MessageTimeout = 15 * time.Second
)
