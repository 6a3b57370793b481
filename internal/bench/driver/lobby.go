package driver

import (
	"sync"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/plan"
)

// lobbyTable has a call's devices that are in a lobby. It is safe for concurrent use.
type lobbyTable struct {
	mutex sync.Mutex
	// devices is keyed by join step. Steps before nextIndex get no lobby any more.
	devices   map[int]*device
	nextIndex int
}

// deviceLobby is what a device has observed before its join step.
type deviceLobby struct {
	client *client.Client
	lobby  *client.Lobby

	mutex                sync.Mutex // guards the fields below
	isOpen, isConnected  bool
	frameCount, keyCount int
}

// playLobbies opens a lobby CallGroup.Lobby before each join step. A device of Driver.PreviousSDK gets none.
func (c *call) playLobbies() {
	d := c.driver
	for index, step := range c.script.Steps {
		slot := c.getDevice(index).Slot
		if step.Operation != plan.OperationJoin || !c.isLocal[slot] || c.usesPreviousSDK(slot) {
			continue
		}
		if d.Clock.WaitUntil(d.ctx, step.At-c.Group.Lobby.ToDuration()) != nil {
			break
		}
		if err := c.lobbies.openLobby(c, index); err != nil {
			d.recordError("open a lobby", err)
		}
	}
	<-d.ctx.Done()
	c.lobbies.mutex.Lock()
	defer c.lobbies.mutex.Unlock()
	for _, waiting := range c.lobbies.devices {
		waiting.lobby.lobby.Close()
	}
}

func (t *lobbyTable) openLobby(c *call, stepIndex int) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if stepIndex < t.nextIndex {
		return nil
	}
	d := newDevice(c, stepIndex)
	state := &deviceLobby{isOpen: true}
	d.lobby = state
	if state.client, err = client.New(d.newClientOptions()); err != nil {
		return err
	}
	observer := &client.Observer{ConnectionUp: d.observeConnection, ConnectionDown: d.observeDisconnection, LobbyFrameReceived: state.observeFrame}
	if state.lobby, err = state.client.OpenLobby(c.roomID, client.LobbyOptions{IsSender: c.Slots[d.Slot].IsSender, Observer: observer}); err != nil {
		return err
	}
	if t.devices == nil {
		t.devices = map[int]*device{}
	}
	t.devices[stepIndex] = d
	return nil
}

// takeDevice returns the device of a join step, which is a new one unless it has a lobby.
func (t *lobbyTable) takeDevice(c *call, stepIndex int) *device {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.nextIndex = stepIndex + 1
	if waiting := t.devices[stepIndex]; waiting != nil {
		delete(t.devices, stepIndex)
		return waiting
	}
	return newDevice(c, stepIndex)
}

func (l *deviceLobby) observeFrame(keyCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.frameCount, l.keyCount = l.frameCount+1, l.keyCount+keyCount
}

// deferConnection reports whether the lobby, which may be nil, is open. It then keeps isConnected for recordLobby.
func (l *deviceLobby) deferConnection(isConnected bool) bool {
	if l == nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isConnected = isConnected
	return l.isOpen
}

// recordLobby passes the lobby's observations to the checker, for which the device starts at its join step.
func (d *device) recordLobby() {
	l := d.lobby
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isOpen = false
	if l.isConnected {
		d.recordConnection()
	}
	if l.frameCount > 0 {
		d.recordNow(record{kind: recordLobby, keyIndex: uint64(l.keyCount)})
	}
}
