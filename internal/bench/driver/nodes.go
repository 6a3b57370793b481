package driver

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// listNodeURLs returns the URL of each node, by index.
func (e Endpoint) listNodeURLs() []string { return append([]string{e.URL}, e.OtherURLs...) }

// findNode returns the index of the node at a "host:port". Any other address is the first node's.
func (e Endpoint) findNode(address string) int {
	return 1 + slices.IndexFunc(e.OtherURLs, func(url string) bool { return strings.HasSuffix(url, "://"+address) })
}

func (d *Driver) findNodeLoss(node fault.Node, at time.Duration) *fault.NodeFault {
	lost := d.Schedule.FindNodeLoss(node, at)
	if lost == nil {
		return d.ExternalSchedule.FindNodeLoss(node, at)
	}
	return lost
}

// listNodeLosses returns the faults, injected or external, that take a node from its server.
func (d *Driver) listNodeLosses() []*fault.NodeFault {
	return slices.DeleteFunc(slices.Concat(d.Schedule.NodeFaults, d.ExternalSchedule.NodeFaults), func(f *fault.NodeFault) bool { return !f.RemovesNode() })
}

func (d *Driver) convertNodeLoss(f *fault.NodeFault) check.NodeFault {
	voterCount := d.Plan.Scenario.Servers.GetVoterCount(f.Server)
	servesOnlyDevices := f.Node == scenario.NodeByIndex && f.NodeIndex >= voterCount
	return check.NodeFault{
		Kind: check.FaultKind(f.Kind), Start: f.Start, End: f.End, Server: f.Server,
		NodeCount: voterCount, ServesOnlyDevices: servesOnlyDevices, IsFollower: f.Node == scenario.NodeFollower || servesOnlyDevices, IsPowerLoss: f.IsPowerLoss,
	}
}

// followNodeLoss tells the checker which devices were connected to the node.
func (d *Driver) followNodeLoss(f *fault.NodeFault) {
	_, err := f.WaitForTarget(d.ctx)
	if err != nil || d.Clock.WaitUntil(d.ctx, f.Start) != nil {
		return
	}
	for _, c := range d.calls {
		for slot := range c.occupants {
			occupant := c.occupants[slot].Load()
			if occupant != nil && f.Hits(occupant.link.getNode()) {
				occupant.recordNodeLoss(f)
			}
		}
	}
}

func (d *device) recordNodeLoss(f *fault.NodeFault) {
	now := d.call.driver.Clock.GetElapsed()
	d.recordAt(now, record{kind: recordNodeLoss, delay: now - f.Start})
}

// observeDisconnection can precede followNodeLoss, since a killed node closes its connections at once.
func (d *device) observeDisconnection(cause error) {
	if d.lobby.deferConnection(false) {
		return
	}
	d.recordLossOfOwnNode()
	d.recordNow(record{kind: recordDisconnect, cause: d.link.describeDisconnection(cause)})
}

// numberPattern matches the words of an error that differ between devices, such as addresses and durations.
var numberPattern = regexp.MustCompile(`\S*\d\S*`)

func (l *accessLink) describeDisconnection(cause error) string {
	return fmt.Sprintf("server %d, node %d: %s", l.server, l.activeNodeIndex.Load(), numberPattern.ReplaceAllString(fmt.Sprint(cause), "#"))
}

// observeMoveEnd gives the checker no record of the move, so that excuses nothing. The target may have been lost just after it answered the resume.
func (d *device) observeMoveEnd(hasMoved bool) {
	if hasMoved {
		d.link.selectMoveTarget()
		d.recordLossOfOwnNode()
	}
	d.link.isDiallingMove.Store(false)
}

// recordLossOfOwnNode records nothing unless the device was connected to its node when that was lost.
func (d *device) recordLossOfOwnNode() {
	driver := d.call.driver
	lost := driver.findNodeLoss(d.link.getNode(), driver.Clock.GetElapsed())
	if lost != nil && d.link.getNodeSince() <= lost.Start {
		d.recordNodeLoss(lost)
	}
}
