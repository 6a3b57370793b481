package driver

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

// collector is the end of a split call that has the checker.
type collector struct {
	*Split
	*merger
	driver *Driver
	// writer takes the records of this process's watchers.
	writer *recordWriter
	// streams holds the batches of each part, and lastly those of writer.
	streams []chan []byte
	// ctx ends when the call has been judged, or with the driver's.
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.Mutex // guards connections
	// connections holds the parts' connections. allConnected is closed when it is complete.
	connections  map[connectionKey]net.Conn
	allConnected chan struct{}
}

type connectionKey struct {
	partIndex int
	purpose   connectionPurpose
}

func newCollector(d *Driver, checker *callChecker) *collector {
	c := &collector{Split: d.Split, driver: d, writer: newRecordWriter(d), connections: map[connectionKey]net.Conn{}, allConnected: make(chan struct{})}
	for range c.PartCount {
		c.streams = append(c.streams, make(chan []byte, maxQueuedBatchCount))
	}
	c.streams = append(c.streams, c.writer.batches)
	c.merger = newMerger(checker, c.streams)
	c.ctx, c.cancel = context.WithCancel(d.ctx)
	context.AfterFunc(c.ctx, c.writer.close)
	return c
}

// acceptParts returns when every part has connected and has been sent roomID.
func (c *collector) acceptParts(roomID string) error {
	d := c.driver
	defer c.Listener.Close()
	d.goroutines.Go(func() {
		for {
			connection, err := c.Listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(d.ctx, func() { connection.Close() })
			d.goroutines.Go(func() { c.admitConnection(connection) })
		}
	})
	select {
	case <-c.allConnected:
	case <-d.ctx.Done():
		return fmt.Errorf("wait for %d parts: %w", c.PartCount, d.ctx.Err())
	}
	// Until every part is there, the merger cannot advance, so no stream may begin.
	for partIndex := range c.PartCount {
		connection := c.getConnection(partIndex, purposeRecords)
		if err := writeMessage(connection, []byte(roomID)); err != nil {
			return fmt.Errorf("send the room ID to part %d: %w", partIndex, err)
		}
		d.startTask(c.ctx, fmt.Sprintf("receive the records of part %d", partIndex), func() error { return c.receiveBatches(connection, c.streams[partIndex]) })
	}
	d.goroutines.Go(c.writer.writeWatermarks)
	d.startTask(c.ctx, "merge the parts' records", func() error { return c.mergeStreams(c.ctx) })
	return nil
}

// admitConnection closes a connection whose token is wrong, late or used.
func (c *collector) admitConnection(connection net.Conn) {
	const tokenTimeout = 10 * time.Second
	token := make([]byte, sha256.Size)
	_ = connection.SetReadDeadline(time.Now().Add(tokenTimeout)) // It fails only if the read will.
	_, err := io.ReadFull(connection, token)
	_ = connection.SetReadDeadline(time.Time{})
	key, isValid := c.identifyToken(token)
	isAdded := err == nil && isValid && c.addConnection(key, connection)
	if !isAdded {
		connection.Close()
	} else if key.purpose == purposeClock {
		// The part reports a failure of this connection.
		_ = serveClock(connection, c.driver.Clock)
	}
}

func (c *collector) identifyToken(token []byte) (key connectionKey, isValid bool) {
	for partIndex := range c.PartCount {
		for _, purpose := range []connectionPurpose{purposeRecords, purposeClock} {
			if hmac.Equal(token, c.deriveToken(partIndex, purpose)) {
				return connectionKey{partIndex, purpose}, true
			}
		}
	}
	return key, false
}

func (c *collector) addConnection(key connectionKey, connection net.Conn) (isAdded bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connections[key] != nil {
		return false
	}
	c.connections[key] = connection
	if len(c.connections) == 2*c.PartCount {
		close(c.allConnected)
	}
	return true
}

func (c *collector) getConnection(partIndex int, purpose connectionPurpose) net.Conn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.connections[connectionKey{partIndex, purpose}]
}

// receiveBatches reads until the part closes the connection, and discards what comes after the verdict.
func (c *collector) receiveBatches(connection net.Conn, batches chan<- []byte) error {
	for {
		_ = connection.SetReadDeadline(time.Now().Add(streamTimeout)) // It fails only if the read will.
		batch, err := readMessage(connection)
		if err != nil {
			return err
		}
		select {
		case batches <- batch:
		case <-c.ctx.Done():
		}
	}
}

// releaseParts applies the records up to at and no later one, and lets the parts finish.
func (c *collector) releaseParts(at time.Duration) error {
	c.stopAt.Store(int64(at))
	if err := c.waitUntilMerged(c.ctx, at); err != nil {
		return err
	}
	c.cancel()
	for partIndex := range c.PartCount {
		if err := writeMessage(c.getConnection(partIndex, purposeRecords), nil); err != nil {
			return fmt.Errorf("release part %d: %w", partIndex, err)
		}
	}
	return nil
}
