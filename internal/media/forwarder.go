// Package media is an untrusted frame forwarder that stands in for an SFU, and its client.
//
// A client opens a WebSocket to Path?room=ID. Every binary message that it sends goes, unchanged,
// to every other connection with the same room. By convention a message is the sender's 32-byte
// membership ID followed by an SFrame. The forwarder authenticates nobody and holds no key, so it
// also forwards to devices that have left the call: the encryption alone locks them out. Like a
// real media path it is lossy, and drops the messages of a receiver that reads too slowly.
//
// A script in a browser cannot send a WebSocket ping. A message of pingSize bytes therefore returns
// to its sender alone, after the sender's earlier messages have been forwarded. A connection with
// the query parameter "ping" receives a ping of zeros at once, which announces the feature.
package media

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/rollcall/rollcall/internal/event"
)

// Path is the WebSocket endpoint.
const Path = "/v1/media"

const (
	// MaxMessageSize bounds one message, in bytes. A larger one closes its connection.
	MaxMessageSize = 64 << 10
	// DefaultMaxConnectionCount is the usual bound on concurrent connections.
	DefaultMaxConnectionCount = 4096

	// A receiver's queue holds at most this many messages and bytes.
	maxQueueLength = 4096
	maxQueueSize   = 1 << 20
	writeTimeout   = 30 * time.Second
	pingSize       = 4
)

// Forwarder is the http.Handler of Path. A connection ends with the context of its request.
type Forwarder struct {
	maxConnectionCount int

	mutex           sync.Mutex                        // guards the fields below and every receiver's queueSize
	rooms           map[string]map[*receiver]struct{} // no room is empty
	connectionCount int
	dropCount       uint64
}

type receiver struct {
	queue     chan []byte
	queueSize int // bytes in queue or being written
}

// NewForwarder returns a Forwarder that accepts up to maxConnectionCount connections.
func NewForwarder(maxConnectionCount int) *Forwarder {
	return &Forwarder{maxConnectionCount: maxConnectionCount, rooms: map[string]map[*receiver]struct{}{}}
}

// GetDropCount returns how many messages were dropped because a receiver's queue was full.
func (f *Forwarder) GetDropCount() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.dropCount
}

// ServeHTTP implements http.Handler.
func (f *Forwarder) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	roomID := request.URL.Query().Get("room")
	if err := event.ValidateRoomID(roomID); err != nil {
		http.Error(writer, "query parameter room: "+err.Error(), http.StatusBadRequest)
		return
	}
	// Registering before the handshake ends gives a client every message sent after its dial returns.
	self := f.addReceiver(roomID)
	if self == nil {
		http.Error(writer, fmt.Sprintf("the forwarder is at its limit of %d connections", f.maxConnectionCount), http.StatusServiceUnavailable)
		return
	}
	defer f.removeReceiver(roomID, self)
	if request.URL.Query().Has("ping") {
		f.returnPing(self, make([]byte, pingSize))
	}

	// Any origin may connect, because there is no credential that a foreign page could borrow.
	connection, err := websocket.Accept(writer, request, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return // Accept has written the response.
	}
	defer connection.CloseNow() //nolint:errcheck // The connection is being discarded.
	connection.SetReadLimit(MaxMessageSize)

	ctx, cancel := context.WithCancel(request.Context())
	var writerDone sync.WaitGroup
	writerDone.Go(func() {
		defer cancel()
		f.writeMessages(ctx, connection, self)
	})
	f.readMessages(ctx, connection, roomID, self)
	cancel()
	writerDone.Wait()
}

func (f *Forwarder) readMessages(ctx context.Context, connection *websocket.Conn, roomID string, self *receiver) {
	for {
		messageType, message, err := connection.Read(ctx)
		if err != nil {
			return
		}
		if messageType == websocket.MessageBinary && len(message) == pingSize {
			f.returnPing(self, message)
			continue
		}
		if messageType != websocket.MessageBinary || len(message) <= senderIDSize {
			_ = connection.Close(websocket.StatusUnsupportedData, "expected a binary message with a 32-byte membership ID and a frame")
			return
		}
		f.forwardMessage(roomID, self, message)
	}
}

func (f *Forwarder) writeMessages(ctx context.Context, connection *websocket.Conn, self *receiver) {
	for {
		select {
		case <-ctx.Done():
			return
		case message := <-self.queue:
			writeContext, cancel := context.WithTimeout(ctx, writeTimeout)
			err := connection.Write(writeContext, websocket.MessageBinary, message)
			cancel()
			if err != nil {
				return
			}
			f.mutex.Lock()
			self.queueSize -= len(message)
			f.mutex.Unlock()
		}
	}
}

func (f *Forwarder) forwardMessage(roomID string, sender *receiver, message []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for destination := range f.rooms[roomID] {
		if destination != sender {
			f.enqueueMessage(destination, message)
		}
	}
}

func (f *Forwarder) returnPing(sender *receiver, ping []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.enqueueMessage(sender, ping)
}

// enqueueMessage queues message for destination, or drops it if the queue is full. The caller must hold f.mutex.
func (f *Forwarder) enqueueMessage(destination *receiver, message []byte) {
	if len(destination.queue) == maxQueueLength || destination.queueSize+len(message) > maxQueueSize {
		f.dropCount++
		return
	}
	destination.queueSize += len(message)
	destination.queue <- message // Never blocks: every send happens under the mutex.
}

// addReceiver returns nil at the connection limit.
func (f *Forwarder) addReceiver(roomID string) *receiver {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.connectionCount >= f.maxConnectionCount {
		return nil
	}
	if f.rooms[roomID] == nil {
		f.rooms[roomID] = map[*receiver]struct{}{}
	}
	added := &receiver{queue: make(chan []byte, maxQueueLength)}
	f.rooms[roomID][added] = struct{}{}
	f.connectionCount++
	return added
}

func (f *Forwarder) removeReceiver(roomID string, removed *receiver) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.rooms[roomID], removed)
	if len(f.rooms[roomID]) == 0 {
		delete(f.rooms, roomID)
	}
	f.connectionCount--
}
