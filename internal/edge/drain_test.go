package edge

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func TestShedConnectionsClosesTheNewestWithinTheBudget(t *testing.T) {
	const deviceCount, interval = 200, 100 * time.Millisecond
	// The first rate affords 5 returns in an interval, which is below the least share. The second affords 50, and the third all.
	for rate, expectedCount := range map[int]int{400: 20, 4000: 50, 0: deviceCount} {
		runCall(t, rate, func(c *testCall) {
			devices := c.addDevices("a", deviceCount, false)
			c.servers["a"].edge.ShedConnections(interval, errors.New("cut off"))
			for index, d := range slices.Backward(devices) {
				if isClosed, isExpected := d.getView().closeCause != nil, index >= deviceCount-expectedCount; isClosed != isExpected {
					c.Fatalf("at the rate %d, connection %d has isClosed %t, expected only the newest %d to be closed", rate, index, isClosed, expectedCount)
				}
			}
		})
	}
}

func TestShedConnectionsClosesAGreaterShareAfterALongerInterval(t *testing.T) {
	runCall(t, 200, func(c *testCall) {
		c.addDevices("a", 200, false)
		e := c.servers["a"].edge
		e.ShedConnections(500*time.Millisecond, errors.New("starved"))
		if count, _ := e.GetLoad(); count != 100 {
			c.Errorf("%d of 200 connections remain, expected 100", count)
		}
	})
}
