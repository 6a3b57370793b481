package client

import (
	"context"
	"fmt"
)

// Lobby is an authenticated connection that has no call yet. It is safe for concurrent use.
type Lobby struct{ call *Call }

// Connect dials and authenticates ahead of a join, and stays connected until Close. The client's next Join or
// StartJoin takes the connection, and then has the roster after one round trip instead of four or five. Until
// then, Connect returns the same Lobby.
func (c *Client) Connect() *Lobby {
	c.lobbyMutex.Lock()
	defer c.lobbyMutex.Unlock()
	if c.lobby == nil || c.lobby.call.connector.ctx.Err() != nil {
		c.lobby = &Lobby{c.newCall()}
		c.lobby.call.connector.runChecks()
	}
	return c.lobby
}

// takeCall returns the call of the lobby, or a new one. The caller must unlock its mutex.
func (c *Client) takeCall() *Call {
	c.lobbyMutex.Lock()
	defer c.lobbyMutex.Unlock()
	if lobby := c.lobby; lobby != nil {
		c.lobby = nil
		lobby.call.mutex.Lock()
		if lobby.call.endErr == nil {
			return lobby.call
		}
		lobby.call.mutex.Unlock()
	}
	call := c.newCall()
	call.mutex.Lock()
	return call
}

// WaitConnected returns the user ID once the server has accepted the token. A refusal is a *ServerError, and ends the Lobby.
func (l *Lobby) WaitConnected(ctx context.Context) (userID string, err error) {
	l.call.mutex.Lock()
	defer l.call.mutex.Unlock()
	if err := l.call.waitUntil(ctx, func() bool { return l.call.wasWelcomed }); err != nil {
		return "", fmt.Errorf("connect: %w", err)
	}
	return l.call.client.GetUserID(), nil
}

// Close drops the connection, unless a join has taken it.
func (l *Lobby) Close() {
	l.call.mutex.Lock()
	isTaken := l.call.roomID != ""
	if !isTaken {
		l.call.endCall(ErrClosed)
	}
	l.call.mutex.Unlock()
	if !isTaken {
		l.call.connector.goroutines.Wait()
	}
}
