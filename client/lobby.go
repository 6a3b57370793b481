package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/rollcall/rollcall/internal/event"
)

// Lobby is an authenticated connection that has no call yet. It is safe for concurrent use.
type Lobby struct{ call *Call }

// Connect dials and authenticates ahead of a join, and stays connected until Close. The client's next Join or
// StartJoin takes the connection, and then has the roster after one round trip instead of four or five. Until
// then, Connect returns the same Lobby.
func (c *Client) Connect() *Lobby {
	c.lobbyMutex.Lock()
	defer c.lobbyMutex.Unlock()
	c.ensureLobby().call.connector.runChecks()
	return c.lobby
}

// LobbyOptions configure Client.OpenLobby.
type LobbyOptions struct {
	// IsSender is the expected JoinOptions.IsSender. A listener's lobby reads only the senders. A wrong value only costs time.
	IsSender bool
	// Observer applies until JoinOptions has one.
	Observer *Observer
}

// Preview is what a Lobby may see of its room's call. It is renewed every 2 s, and has an Err once an answer is 2 s overdue.
type Preview struct {
	// IsKnown is false while the home server has no roster, because it cannot enter the room without its user.
	IsKnown     bool
	MemberCount int
	// HasNames is set if the user may read the roster. Members is empty otherwise, and for a listener has only the senders,
	// recorders and captioners.
	HasNames bool
	Members  []Member
	// HasRecorder does not depend on HasNames.
	HasRecorder bool
	// IsClosed is set if join_call_level would refuse the user now, and ForbidsSending if the stage would not let it send. Both need IsKnown.
	IsClosed, ForbidsSending bool
	// Err is the last refusal, as a *ServerError, the lack of an answer, or what has ended the lobby. It asks again unless a refusal is
	// not retryable. Join works in any case, and is decided by itself.
	Err error
}

// OpenLobby is Connect for a device that is about to join roomID. Meanwhile the server loads or enters the room, and the device
// agrees keys with the members. They see nothing of it, and it gets no media key. It replaces the room of an earlier call.
func (c *Client) OpenLobby(roomID string, options LobbyOptions) (*Lobby, error) {
	if err := event.ValidateRoomID(roomID); err != nil {
		return nil, err
	}
	c.lobbyMutex.Lock()
	defer c.lobbyMutex.Unlock()
	call := c.ensureLobby().call
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.setObserver(options.Observer)
	call.lobby = newLobbyRoom(call, roomID, options)
	call.advance(call.clock.Now())
	call.connector.runChecks()
	return c.lobby, nil
}

// ensureLobby needs c.lobbyMutex.
func (c *Client) ensureLobby() *Lobby {
	if c.lobby == nil || c.lobby.call.connector.ctx.Err() != nil {
		c.lobby = &Lobby{c.newCall()}
	}
	return c.lobby
}

// GetPreview returns a zero Preview before the first answer, without OpenLobby, and after the join.
func (l *Lobby) GetPreview() Preview {
	l.call.mutex.Lock()
	defer l.call.mutex.Unlock()
	if l.call.lobby == nil || l.call.roomID != "" {
		return Preview{}
	}
	if l.call.endErr != nil {
		return Preview{Err: l.call.endErr}
	}
	return l.call.lobby.getPreview()
}

// WaitPrepared returns once the server has answered, and the device has agreed keys with the members in that answer. Its error is
// the server's refusal unless that is retryable, or that of ctx or of the connection.
func (l *Lobby) WaitPrepared(ctx context.Context) (Preview, error) {
	l.call.mutex.Lock()
	defer l.call.mutex.Unlock()
	room := l.call.lobby
	if err := l.call.waitUntil(ctx, func() bool { return !room.isOpen() || room.hasEnded() || room.roster != nil && !room.isAgreeing }); err != nil {
		return Preview{}, fmt.Errorf("lobby: %w", err)
	}
	if !room.isOpen() {
		return Preview{}, fmt.Errorf("lobby: %w", cmp.Or(l.call.endErr, errNoLobbyRoom))
	}
	if room.hasEnded() {
		return room.getPreview(), fmt.Errorf("lobby of %s: %w", room.roomID, room.err)
	}
	return room.getPreview(), nil
}

var errNoLobbyRoom = errors.New("the lobby has no room: call OpenLobby, and wait before the join")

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
