package driver

import (
	"context"
	"fmt"
	"net"

	"github.com/rollcall/rollcall/internal/bench/runclock"
)

// part is the end of a split call that runs devices.
type part struct {
	*Split
	driver *Driver
	writer *recordWriter
	// ctx ends when the checker has judged the call, or with the driver's. That closes the connections.
	ctx    context.Context
	cancel context.CancelFunc
}

func newPart(d *Driver) *part {
	p := &part{Split: d.Split, driver: d, writer: newRecordWriter(d)}
	p.ctx, p.cancel = context.WithCancel(d.ctx)
	context.AfterFunc(p.ctx, p.writer.close)
	return p
}

// joinChecker adopts the checker's clock, starts the stream, and returns the call's room ID.
func (p *part) joinChecker() (string, error) {
	d := p.driver
	clockConnection, err := p.dialChecker(purposeClock)
	if err != nil {
		return "", err
	}
	follower := &clockFollower{driver: d, connection: clockConnection}
	if err := follower.correctClock(p.ctx); err != nil {
		return "", fmt.Errorf("read the clock of the checker at %s: %w", p.CheckerAddress, err)
	}
	d.startTask(p.ctx, "follow the checker's clock", func() error { return follower.followClock(p.ctx) })

	connection, err := p.dialChecker(purposeRecords)
	if err != nil {
		return "", err
	}
	roomID, err := readMessage(connection)
	if err != nil {
		return "", fmt.Errorf("read the room ID from the checker at %s: %w", p.CheckerAddress, err)
	}
	d.goroutines.Go(p.writer.writeWatermarks)
	d.startTask(p.ctx, "send records to the checker", func() error { return p.sendBatches(connection) })
	d.startTask(p.ctx, "wait for the checker", func() error {
		_, err := readMessage(connection)
		if err == nil {
			p.cancel()
		}
		return err
	})
	return string(roomID), nil
}

// dialChecker retries, because the checker's machine may still be starting.
func (p *part) dialChecker(purpose connectionPurpose) (net.Conn, error) {
	for {
		connection, err := new(net.Dialer).DialContext(p.ctx, "tcp", p.CheckerAddress)
		if err == nil {
			context.AfterFunc(p.ctx, func() { connection.Close() })
			_, err = connection.Write(p.deriveToken(p.PartIndex, purpose))
			return connection, err
		}
		if runclock.Sleep(p.ctx, retryInterval) != nil {
			return nil, fmt.Errorf("connect to the checker: %w", err)
		}
	}
}

func (p *part) sendBatches(connection net.Conn) error {
	for {
		select {
		case batch := <-p.writer.batches:
			if err := writeMessage(connection, batch); err != nil {
				return err
			}
		case <-p.ctx.Done():
			return nil
		}
	}
}

// waitUntilJudged blocks until the checker has finished the call.
func (p *part) waitUntilJudged() error {
	<-p.ctx.Done()
	return p.driver.ctx.Err()
}
