// Package client is the Go SDK of Rollcall. A Client is one device of one user. It joins calls,
// keeps their rosters, and encrypts and decrypts their media frames.
//
// A Call sends keep-alives, resumes after a lost connection, rejoins after an expired lease, and
// distributes and rotates keys by itself. It fails closed: when it cannot prove that every holder
// of its key was recently in the call, Encrypt returns ErrMuted and no frame.
//
// The application carries the frames, together with the MembershipID of their sender.
package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"

	"github.com/rollcall/rollcall/client/internal/transport"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// TokenSource returns the user's current access token. It is called for each connection attempt and
// each RPC, possibly concurrently, so it should cache the token until it is about to expire.
// An error is retried, unless it wraps ErrSignedOut.
type TokenSource func(ctx context.Context) (string, error)

var errNoTokenSource = errors.New("option Token is nil")

// NewStaticToken returns a TokenSource that always returns token.
func NewStaticToken(token string) TokenSource {
	return func(context.Context) (string, error) { return token, nil }
}

// Options configure a Client. ServerURL, Token and DeviceID are required.
type Options struct {
	// ServerURL is the home server, such as "https://rollcall.example.org". It may have a path prefix.
	// The scheme "http" is accepted for a loopback host only.
	ServerURL string
	// FallbackURLs are other nodes of the same server. A server also sends its own list to each connection.
	FallbackURLs []string
	Token        TokenSource
	// DeviceID distinguishes the devices of a user. A join replaces the membership that the same
	// device had in that call.
	DeviceID string
	// UserID saves one round trip on the first join. It must be the user of Token.
	UserID string
	// IdentityKey signs the device's memberships; see LoadOrCreateIdentityKey. The default is a new
	// key, which nobody can have pinned.
	IdentityKey ed25519.PrivateKey
	// TLSConfig defaults to the system's roots.
	TLSConfig *tls.Config
	// Dial opens each TCP connection. The default honours HTTPS_PROXY.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Clock defaults to the operating system's.
	Clock Clock
}

// Client is one device. Each Call has its own connection. It is safe for concurrent use.
type Client struct {
	options   Options
	addresses *transport.AddressBook

	// lobbyMutex guards lobby, which is nil unless its connection awaits a join. It is taken before Call.mutex.
	lobbyMutex sync.Mutex
	lobby      *Lobby

	// mutex guards the fields below. No other lock is taken while it is held.
	mutex sync.Mutex
	// userID is empty until Options or the server has stated it.
	userID string
	pins   map[deviceName]ed25519.PublicKey
	// calls are the calls that have not ended.
	calls []*Call
}

// New validates options and returns a Client. It does no I/O.
func New(options Options) (*Client, error) {
	if err := validateOptions(options); err != nil {
		return nil, err
	}
	addresses, err := transport.NewAddressBook(options.ServerURL, options.FallbackURLs)
	if err != nil {
		return nil, err
	}
	options.IdentityKey, options.TLSConfig = slices.Clone(options.IdentityKey), options.TLSConfig.Clone()
	options.Clock = cmp.Or[clock.Clock](options.Clock, clock.System{})
	if options.IdentityKey == nil {
		_, options.IdentityKey, err = ed25519.GenerateKey(nil)
		if err != nil {
			return nil, fmt.Errorf("generate identity key: %w", err)
		}
	}
	return &Client{options: options, addresses: addresses, userID: options.UserID, pins: map[deviceName]ed25519.PublicKey{}}, nil
}

func validateOptions(options Options) error {
	if options.Token == nil {
		return errNoTokenSource
	}
	if size := len(options.IdentityKey); options.IdentityKey != nil && size != ed25519.PrivateKeySize {
		return fmt.Errorf("option IdentityKey has %d bytes, expected %d", size, ed25519.PrivateKeySize)
	}
	if options.UserID != "" {
		if err := event.ValidateUserID(options.UserID); err != nil {
			return err
		}
	}
	return event.ValidateDeviceID(options.DeviceID)
}

// GetUserID returns the device's user ID. Without Options.UserID it is empty until a call has connected.
func (c *Client) GetUserID() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.userID
}

// confirmUserID records the user ID that the server stated, and fails if another one was expected.
func (c *Client) confirmUserID(userID string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.userID != "" && c.userID != userID {
		return fmt.Errorf("the token is for user %.300q, expected %q", userID, c.userID)
	}
	if err := event.ValidateUserID(userID); err != nil {
		return fmt.Errorf("welcome: %w", err)
	}
	c.userID = userID
	return nil
}
