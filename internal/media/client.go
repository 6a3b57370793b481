package media

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/coder/websocket"

	"github.com/rollcall/rollcall/internal/event"
)

const senderIDSize = len(event.MembershipID{})

// Connection is a client's connection to one room of a Forwarder. Send is safe for concurrent use;
// Receive is for one goroutine.
type Connection struct {
	socket *websocket.Conn
}

// Dial connects to the forwarder at mediaURL, such as wss://host:port/v1/media. A URL without a
// path gets Path.
func Dial(ctx context.Context, mediaURL, roomID string, httpClient *http.Client) (*Connection, error) {
	endpoint, err := url.Parse(mediaURL)
	if err != nil {
		return nil, fmt.Errorf("media URL: %w", err)
	}
	if endpoint.Path == "" || endpoint.Path == "/" {
		endpoint.Path = Path
	}
	query := endpoint.Query()
	query.Set("room", roomID)
	endpoint.RawQuery = query.Encode()
	socket, _, err := websocket.Dial(ctx, endpoint.String(), &websocket.DialOptions{HTTPClient: httpClient}) //nolint:bodyclose // Dial owns the body.
	if err != nil {
		return nil, fmt.Errorf("connect to the media forwarder at %s: %w", mediaURL, err)
	}
	socket.SetReadLimit(MaxMessageSize)
	return &Connection{socket: socket}, nil
}

// Send sends an encrypted frame of the membership sender.
func (c *Connection) Send(ctx context.Context, sender event.MembershipID, frame []byte) error {
	if size := senderIDSize + len(frame); size > MaxMessageSize {
		return fmt.Errorf("media message has %d bytes, limit is %d", size, MaxMessageSize)
	}
	return c.socket.Write(ctx, websocket.MessageBinary, slices.Concat(sender[:], frame))
}

// Receive returns the next frame and its claimed sender, which only decryption can confirm. The
// connection closes if ctx ends first.
func (c *Connection) Receive(ctx context.Context) (sender event.MembershipID, frame []byte, err error) {
	_, message, err := c.socket.Read(ctx)
	if err != nil {
		return sender, nil, err
	}
	if len(message) <= senderIDSize {
		return sender, nil, fmt.Errorf("media message has %d bytes, expected more than %d", len(message), senderIDSize)
	}
	return event.MembershipID(message), message[senderIDSize:], nil
}

// Close closes the connection after the frames that Send has accepted.
func (c *Connection) Close() error { return c.socket.Close(websocket.StatusNormalClosure, "") }
