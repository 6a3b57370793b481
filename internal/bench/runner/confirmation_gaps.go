package runner

import (
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/fault"
)

// resumptionLine matches what an edge logs at the first confirmation from a new core.
var resumptionLine = regexp.MustCompile(`(?m)^time=(\S+) .*msg="confirmations have resumed".* gap=(\S+)`)

// addConfirmationGaps adds the gaps in a node's log that begin after start, the run's time 0, except those in which isLost holds at some time.
func addConfirmationGaps(gaps *check.Histogram, log []byte, start time.Time, isLost func(from, to time.Duration) bool) {
	for _, match := range resumptionLine.FindAllSubmatch(log, -1) {
		loggedAt, timeErr := time.Parse(time.RFC3339, string(match[1]))
		gap, gapErr := time.ParseDuration(string(match[2]))
		if end := loggedAt.Sub(start); timeErr == nil && gapErr == nil && end > gap && !isLost(end-gap, end) {
			gaps.Add(gap)
		}
	}
}

// measureConfirmationGaps returns the gaps of this host's nodes, each outside the faults of that node and of its whole server.
func (r *run) measureConfirmationGaps() (gaps check.Histogram, err error) {
	start := time.Now().Add(-r.clock.GetElapsed())
	for _, server := range r.servers {
		if len(server.Nodes) == 1 {
			continue
		}
		log, err := os.ReadFile(server.LogPath)
		if err != nil {
			return gaps, err
		}
		addConfirmationGaps(&gaps, log, start, func(from, to time.Duration) bool {
			return isNodeLost(r.schedule, server.getNode(), from, to) || isNodeLost(r.externalSchedule, server.getNode(), from, to)
		})
	}
	return gaps, nil
}

func isNodeLost(schedule *fault.Schedule, node fault.Node, from, to time.Duration) bool {
	overlaps := func(f fault.Interval) bool { return f.Start < to && from < f.End }
	return slices.ContainsFunc(schedule.NodeFaults, func(f *fault.NodeFault) bool { return overlaps(f.Interval) && f.RemovesNode() && f.Hits(node) }) ||
		slices.ContainsFunc(schedule.ListOutages(), func(f fault.Interval) bool {
			return overlaps(f) && slices.Contains(f.Servers, node.Server) && f.Node == ""
		})
}
