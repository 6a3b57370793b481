package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/platform/terminal"
)

// maxSummaryCauseCount bounds a group's lines about unplanned reconnections.
const maxSummaryCauseCount = 8

// WriteSummary writes the report's main figures as text.
func (r *Report) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Scenario %s, seed %d, measured for %g s\n", terminal.Escape(r.Scenario), r.Seed, r.MeasuredS)
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		r.Groups[name].writeSummary(table, name)
	}
	for _, windowName := range slices.Sorted(maps.Keys(r.Windows)) {
		fmt.Fprintf(table, "\njoin to decrypt in window %s (ms)\tcount\tp50\tp99\tmax\n", terminal.Escape(windowName))
		groups := r.Windows[windowName].Groups
		for _, name := range slices.Sorted(maps.Keys(groups)) {
			writeDistribution(table, terminal.Escape(name), groups[name].JoinToDecrypt)
		}
	}
	fmt.Fprintln(table)
	if heal := r.HealToConvergence; heal.Count > 0 {
		fmt.Fprintf(table, "Heal to convergence: p50 %.0f ms, p99 %.0f ms, max %.0f ms\n", heal.P50, heal.P99, heal.Max)
	}
	if delay := r.OutageEndToReattachment; delay.Count > 0 {
		fmt.Fprintf(table, "End of an outage to resume or rejoin: p50 %.0f ms, p99 %.0f ms, max %.0f ms, of %d\n", delay.P50, delay.P99, delay.Max, delay.Count)
	}
	if gap := r.ConfirmationGap; gap.Count > 0 {
		fmt.Fprintf(table, "Gap in confirmations at a failover: p50 %.0f ms, max %.0f ms, of %d\n", gap.P50, gap.Max, gap.Count)
	}
	r.writeCosts(table)

	fmt.Fprintln(table, "\npromise\tchecks\tviolations")
	var checked, unchecked []string
	for _, promise := range check.Promises {
		fmt.Fprintf(table, "%s\t%d\t%d\n", promise, r.Checks[promise], r.Violations[promise])
		if r.Checks[promise]+r.Violations[promise] > 0 {
			checked = append(checked, string(promise))
		} else {
			unchecked = append(unchecked, string(promise))
		}
	}
	for _, rule := range slices.Sorted(maps.Keys(r.ViolationsByRule)) {
		fmt.Fprintf(table, "\n%s: %d\n", rule, r.ViolationsByRule[rule])
		for _, example := range r.ViolationExamples {
			if example.Rule == rule {
				fmt.Fprintf(table, "  at %.3f s in %s: %s\n", example.AtS, terminal.Escape(example.Call), terminal.Escape(example.Message))
			}
		}
	}
	fmt.Fprintf(table, "\nExcused: %d acknowledged events of which faults destroyed every copy, %d rejoins after a disk loss, %d keys missing across capped links\n",
		r.ExcusedLostEventCount, r.ExcusedRejoinCount, r.CappedMissingKeyCount)
	for _, server := range slices.Sorted(maps.Keys(r.ExcusedUnreadyS)) {
		fmt.Fprintf(table, "Excused: server %d served no roster for %.0f s, waiting for a mirror\n", server, r.ExcusedUnreadyS[server])
	}
	if violationCount := r.CountViolations(); violationCount > 0 {
		fmt.Fprintf(table, "\nFAIL: %d violations\n", violationCount)
	} else if len(r.MissingLoadHosts) > 0 {
		fmt.Fprintf(table, "\nINCOMPLETE: no violation, but load hosts %v are missing\n", r.MissingLoadHosts)
	} else if len(checked) > 0 {
		fmt.Fprintf(table, "\nPASS: no violation of %s\n", strings.Join(checked, ", "))
	}
	if len(unchecked) > 0 {
		fmt.Fprintf(table, "NOT CHECKED: %s\n", strings.Join(unchecked, ", "))
	}
	return table.Flush()
}

// writeDistribution writes nothing for an empty distribution.
func writeDistribution(table io.Writer, label string, d check.Distribution) {
	if d.Count > 0 {
		fmt.Fprintf(table, "  %s\t%d\t%.1f\t%.1f\t%.1f\n", label, d.Count, d.P50, d.P99, d.Max)
	}
}

func (g Group) writeSummary(table io.Writer, name string) {
	fmt.Fprintf(table, "\n%s (ms)\tcount\tp50\tp99\tmax\n", terminal.Escape(name))
	for _, row := range []struct {
		label string
		check.Distribution
	}{
		{"join to decrypt", g.JoinToDecrypt},
		{"  connected", g.JoinStages.Connected},
		{"  roster received", g.JoinStages.RosterReceived},
		{"  acknowledged", g.JoinStages.Acknowledged},
		{"  keys received", g.JoinStages.KeysReceived},
		{"  own key delivered", g.JoinStages.OwnKeyDelivered},
		{"replication", g.Replication},
		{"leave to lockout", g.LeaveToLockout},
		{"kick to lockout", g.KickToLockout},
		{"vanish to removal", g.VanishToRemoval},
		{"unmute to decrypt", g.UnmuteToDecrypt},
	} {
		writeDistribution(table, row.label, row.Distribution)
	}
	fmt.Fprintf(table, "  %d incomplete joins, %d shed joins, %d unplanned reconnections\n", g.IncompleteJoinCount, g.ShedJoinCount, g.UnplannedReconnectionCount)
	causes := slices.SortedFunc(maps.Keys(g.UnplannedReconnections), func(a, b string) int {
		return cmp.Or(cmp.Compare(g.UnplannedReconnections[b], g.UnplannedReconnections[a]), cmp.Compare(a, b))
	})
	for _, cause := range causes[:min(len(causes), maxSummaryCauseCount)] {
		fmt.Fprintf(table, "    %d from %s\n", g.UnplannedReconnections[cause], terminal.Escape(cause))
	}
	fmt.Fprintf(table, "  %d key deliveries, %.0f bytes/s per device (%.0f per sender, %.0f per listener)\n", g.KeyDeliveryCount, g.DeviceBytesPerS, g.SenderBytesPerS, g.ListenerBytesPerS)
	fmt.Fprintf(table, "  frames: %d sent, %d withheld, %d decrypted, %d undecryptable; between settled members %d withheld, %d undecryptable\n",
		g.Frames.Sent, g.Frames.Withheld, g.Frames.Decrypted, g.Frames.Undecryptable, g.SettledFrames.Withheld, g.SettledFrames.Undecryptable)
	if g.StageCheckCount > 0 {
		fmt.Fprintf(table, "  stage: %d frames checked at receivers after their sender lost the floor\n", g.StageCheckCount)
	}
	if g.AbandonedJoinCount+g.ExcludedPairCount+g.UnfinishedSampleCount > 0 {
		fmt.Fprintf(table, "  %d abandoned joins, %d pairs excluded from joins, %d samples cut short by the end\n", g.AbandonedJoinCount, g.ExcludedPairCount, g.UnfinishedSampleCount)
	}
}

func (r *Report) writeCosts(output io.Writer) {
	var totalCPU, greatestCPU, greatestRSS float64
	var greatestDeviceCount int
	var greatestWriteCount int64
	var fullServers []int
	for _, server := range r.Servers {
		totalCPU += server.CPUS
		greatestCPU, greatestRSS = max(greatestCPU, server.CPUS), max(greatestRSS, server.RSSMaxMiB)
		greatestDeviceCount = max(greatestDeviceCount, server.DeviceCountMax)
		greatestWriteCount = max(greatestWriteCount, server.DeviceWriteCount)
		if server.RedrawCount > 0 {
			fullServers = append(fullServers, server.Index)
		}
	}
	if r.MeasuredS == 0 {
		return
	}
	fmt.Fprintf(output, "%d servers: %.2f cores in all; at most %.2f cores, %.0f MiB, %d devices and %.0f device writes/s each\n",
		len(r.Servers), totalCPU/r.MeasuredS, greatestCPU/r.MeasuredS, greatestRSS, greatestDeviceCount, float64(greatestWriteCount)/r.MeasuredS)
	if len(fullServers) > 0 {
		fmt.Fprintf(output, "servers.max_devices applied to servers %v\n", fullServers)
	}
	fmt.Fprintf(output, "Generator: %.2f cores; schedule lag p99 %.1f ms, max %.1f ms\n",
		r.Generator.CPUS/r.MeasuredS, r.Generator.ScheduleLag.P99, r.Generator.ScheduleLag.Max)
	if lag, bound := r.Generator.CheckerLag, r.Generator.ClockErrorBound; lag.Count+bound.Count > 0 {
		fmt.Fprintf(output, "Split calls: checker lag max %.0f ms; clock error bound p50 %.1f ms, max %.1f ms\n", lag.Max, bound.P50, bound.Max)
	}
	for _, message := range slices.Sorted(maps.Keys(r.Generator.ErrorCounts)) {
		fmt.Fprintf(output, "Error, %d times: %s\n", r.Generator.ErrorCounts[message], terminal.Escape(message))
	}
}
