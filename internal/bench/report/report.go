package report

import (
	"maps"
	"slices"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/driver"
)

// Report is the JSON report. internal/bench/README.md defines its fields.
type Report struct {
	Scenario              string                  `json:"scenario"`
	Seed                  int64                   `json:"seed"`
	MeasuredS             float64                 `json:"measured_s"`
	MissingLoadHosts      []int                   `json:"missing_load_hosts,omitempty"`
	Violations            map[check.Promise]int64 `json:"violations"`
	ViolationsByRule      map[check.Rule]int64    `json:"violations_by_rule"`
	ViolationExamples     []check.Example         `json:"violation_examples"`
	Checks                map[check.Promise]int64 `json:"checks"`
	CappedMissingKeyCount int64                   `json:"capped_missing_key_count"`
	ExcusedLostEventCount int64                   `json:"excused_lost_event_count"`
	ExcusedRejoinCount    int64                   `json:"excused_rejoin_count"`
	// ExcusedUnreadyS is keyed by server.
	ExcusedUnreadyS         map[int]float64    `json:"excused_unready_s"`
	HealToConvergence       check.Distribution `json:"heal_to_convergence_ms"`
	OutageEndToReattachment check.Distribution `json:"outage_end_to_reattachment_ms"`
	ConfirmationGap         check.Distribution `json:"confirmation_gap_ms"`
	Groups                  map[string]Group   `json:"groups"`
	Windows                 map[string]Window  `json:"windows,omitempty"`
	Servers                 []Server           `json:"servers"`
	Generator               Generator          `json:"generator"`
	Timeline                []Second           `json:"timeline"`
	NodeFaults              []Target           `json:"node_faults"`
}

// Second is one second from time 0, of all groups. JoinP99 covers the joins that were offered in it.
type Second struct {
	Second             int     `json:"second"`
	OfferedJoinCount   int64   `json:"offered_join_count"`
	CompletedJoinCount int64   `json:"completed_join_count"`
	JoinP99            float64 `json:"join_p99_ms"`
	ViolationCount     int64   `json:"violation_count"`
	ReattachmentCount  int64   `json:"reattachment_count"`
}

// Group is the figures of one call group.
type Group struct {
	Latencies
	JoinStages                 JoinStages        `json:"join_stages_ms"`
	JoinByMinute               []Minute          `json:"join_to_decrypt_ms_by_minute"`
	IncompleteJoinCount        int64             `json:"incomplete_join_count"`
	AbandonedJoinCount         int64             `json:"abandoned_join_count"`
	ShedJoinCount              int64             `json:"shed_join_count"`
	UnplannedReconnectionCount int64             `json:"unplanned_reconnection_count"`
	UnplannedReconnections     map[string]int64  `json:"unplanned_reconnections,omitempty"`
	ExcludedPairCount          int64             `json:"excluded_pair_count"`
	UnfinishedSampleCount      int64             `json:"unfinished_sample_count"`
	StageCheckCount            int64             `json:"stage_check_count"`
	KeyDeliveryCount           int64             `json:"key_delivery_count"`
	Frames                     check.FrameCounts `json:"frames"`
	SettledFrames              check.FrameCounts `json:"settled_frames"`
	DeviceBytesPerS            float64           `json:"device_bytes_per_s"`
	SenderBytesPerS            float64           `json:"sender_bytes_per_s"`
	ListenerBytesPerS          float64           `json:"listener_bytes_per_s"`
}

// Window has the figures of the actions in one window of the scenario, for each group that has any.
type Window struct {
	Groups map[string]Latencies `json:"groups"`
}

// Latencies summarizes a check.Latencies.
type Latencies struct {
	JoinToDecrypt   check.Distribution `json:"join_to_decrypt_ms"`
	Replication     check.Distribution `json:"replication_ms"`
	LeaveToLockout  check.Distribution `json:"leave_to_lockout_ms"`
	KickToLockout   check.Distribution `json:"kick_to_lockout_ms"`
	VanishToRemoval check.Distribution `json:"vanish_to_removal_ms"`
	UnmuteToDecrypt check.Distribution `json:"unmute_to_decrypt_ms"`
}

func summarizeLatencies(l *check.Latencies) Latencies {
	return Latencies{
		JoinToDecrypt: l.JoinToDecrypt.Summarize(), Replication: l.Replication.Summarize(), LeaveToLockout: l.LeaveToLockout.Summarize(),
		KickToLockout: l.KickToLockout.Summarize(), VanishToRemoval: l.VanishToRemoval.Summarize(), UnmuteToDecrypt: l.UnmuteToDecrypt.Summarize(),
	}
}

// JoinStages is the time from a join's scheduled time to each of its stages.
type JoinStages struct {
	Connected       check.Distribution `json:"connected"`
	RosterReceived  check.Distribution `json:"roster_received"`
	Acknowledged    check.Distribution `json:"acknowledged"`
	KeysReceived    check.Distribution `json:"keys_received"`
	OwnKeyDelivered check.Distribution `json:"own_key_delivered"`
}

// Minute is the joins that were scheduled in one minute from time 0.
type Minute struct {
	Minute int `json:"minute"`
	check.Distribution
}

// Generator is the load generator's own cost and punctuality.
type Generator struct {
	CPUS                  float64            `json:"cpu_s"`
	ScheduleLag           check.Distribution `json:"schedule_lag_ms"`
	FrameLag              check.Distribution `json:"frame_lag_ms"`
	CheckerLag            check.Distribution `json:"checker_lag_ms"`
	ClockErrorBound       check.Distribution `json:"clock_error_bound_ms"`
	WatchStreamBreakCount int64              `json:"watch_stream_break_count"`
	ErrorCounts           map[string]int64   `json:"error_counts"`
	Hosts                 []Host             `json:"hosts"`
}

// BuildReport reduces the result's histograms to their percentiles.
func (r *Result) BuildReport() *Report {
	report := &Report{
		Scenario:         r.ScenarioName,
		Seed:             r.Seed,
		MeasuredS:        r.MeasuredS,
		MissingLoadHosts: r.missingLoadHosts,
		Violations:       map[check.Promise]int64{},
		ViolationsByRule: map[check.Rule]int64{},
		Checks:           map[check.Promise]int64{},
		Groups:           map[string]Group{},
		Windows:          map[string]Window{},
		Servers:          sumNodes(r.Servers),
		NodeFaults:       append([]Target{}, r.Targets...),
		Generator: Generator{
			ScheduleLag:           r.Load.ScheduleLag.Summarize(),
			FrameLag:              r.Load.FrameLag.Summarize(),
			CheckerLag:            r.Load.CheckerLag.Summarize(),
			ClockErrorBound:       r.Load.ClockErrorBound.Summarize(),
			WatchStreamBreakCount: r.Load.WatchStreamBreakCount,
			ErrorCounts:           map[string]int64{},
			Hosts:                 r.Hosts,
		},
	}
	maps.Copy(report.Generator.ErrorCounts, r.Load.ErrorCounts)
	for index, server := range report.Servers {
		report.Servers[index].FederationBytesSent = r.SentByteCounts[server.Index]
	}
	for name, group := range r.Load.Groups {
		report.Groups[name] = buildGroup(group)
		for windowName, latencies := range group.Check.Windows {
			if report.Windows[windowName].Groups == nil {
				report.Windows[windowName] = Window{Groups: map[string]Latencies{}}
			}
			report.Windows[windowName].Groups[name] = summarizeLatencies(latencies)
		}
	}
	total := r.Load.MergeChecks()
	for _, promise := range check.Promises {
		report.Violations[promise], report.Checks[promise] = total.Violations[promise], total.Checks[promise]
	}
	report.ViolationExamples = append([]check.Example{}, total.Examples...)
	maps.Copy(report.ViolationsByRule, total.ViolationsByRule)
	report.CappedMissingKeyCount, report.ExcusedLostEventCount = total.CappedMissingKeyCount, total.ExcusedLostEventCount
	report.ExcusedRejoinCount, report.ExcusedUnreadyS = total.ExcusedRejoinCount, map[int]float64{}
	for server, unreadyTime := range total.ExcusedUnreadyTimes {
		report.ExcusedUnreadyS[server] = unreadyTime.Seconds()
	}
	report.Timeline = buildTimeline(total.Seconds)
	report.HealToConvergence, report.ConfirmationGap = total.HealToConvergence.Summarize(), r.ConfirmationGaps.Summarize()
	report.OutageEndToReattachment = total.OutageEndToReattachment.Summarize()
	for _, host := range r.Hosts {
		for _, process := range host.Processes {
			report.Generator.CPUS += process.CPUS
		}
	}
	return report
}

// buildTimeline leaves out the seconds in which nothing happened.
func buildTimeline(seconds check.Seconds) []Second {
	timeline := []Second{}
	for _, number := range slices.Sorted(maps.Keys(seconds)) {
		second := seconds[number]
		timeline = append(timeline, Second{number, second.OfferedJoinCount, second.CompletedJoinCount, second.JoinToDecrypt.Summarize().P99, second.ViolationCount, second.ReattachmentCount})
	}
	return timeline
}

func buildGroup(result *driver.GroupResult) Group {
	checked := &result.Check
	group := Group{
		Latencies: summarizeLatencies(&checked.Latencies),
		JoinStages: JoinStages{
			Connected:       result.JoinToConnection.Summarize(),
			RosterReceived:  checked.JoinToRoster.Summarize(),
			Acknowledged:    result.JoinToReceipt.Summarize(),
			KeysReceived:    checked.JoinToKeysReceived.Summarize(),
			OwnKeyDelivered: checked.JoinToOwnKeyDelivered.Summarize(),
		},
		JoinByMinute:               []Minute{},
		IncompleteJoinCount:        checked.IncompleteJoinCount,
		AbandonedJoinCount:         checked.AbandonedJoinCount,
		ShedJoinCount:              checked.ShedJoinCount,
		UnplannedReconnectionCount: checked.UnplannedReconnectionCount,
		UnplannedReconnections:     checked.UnplannedReconnections,
		ExcludedPairCount:          checked.ExcludedPairCount,
		UnfinishedSampleCount:      checked.UnfinishedSampleCount,
		StageCheckCount:            result.StageCheckCount,
		KeyDeliveryCount:           checked.KeyDeliveryCount,
		Frames:                     checked.Frames,
		SettledFrames:              checked.SettledFrames,
	}
	for _, minute := range slices.Sorted(maps.Keys(checked.JoinToDecryptByMinute)) {
		group.JoinByMinute = append(group.JoinByMinute, Minute{minute, checked.JoinToDecryptByMinute[minute].Summarize()})
	}
	if result.DeviceSeconds > 0 {
		group.DeviceBytesPerS = float64(result.DeviceByteCount) / result.DeviceSeconds
	}
	if result.SenderSeconds > 0 {
		group.SenderBytesPerS = float64(result.SenderByteCount) / result.SenderSeconds
	}
	if seconds := result.DeviceSeconds - result.SenderSeconds; seconds > 1e-3 { // Less is a rounding error.
		group.ListenerBytesPerS = float64(result.DeviceByteCount-result.SenderByteCount) / seconds
	}
	return group
}

// CountViolations returns the violations of all promises.
func (r *Report) CountViolations() int64 {
	var violationCount int64
	for _, count := range r.Violations {
		violationCount += count
	}
	return violationCount
}
