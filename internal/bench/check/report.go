package check

import (
	"cmp"
	"slices"
	"time"
)

// Promise is "P1" to "P9".
type Promise string

// The promises.
const (
	P1 Promise = "P1"
	P2 Promise = "P2"
	P3 Promise = "P3"
	P4 Promise = "P4"
	P5 Promise = "P5"
	P6 Promise = "P6"
	P7 Promise = "P7"
	P8 Promise = "P8"
	P9 Promise = "P9"
)

// Promises lists the promises in order.
var Promises = []Promise{P1, P2, P3, P4, P5, P6, P7, P8, P9}

// maxExamplesPerRule bounds the examples of a call and of a merged report.
const maxExamplesPerRule = 3

// Example explains a violation.
type Example struct {
	Promise Promise `json:"promise"`
	Rule    Rule    `json:"rule"`
	Call    string  `json:"call"`
	// AtS is the first time at which the rule was broken, in seconds.
	AtS     float64 `json:"at_s"`
	Message string  `json:"message"`
	// Timeline lists what happened to the membership concerned, and the faults.
	Timeline []string `json:"timeline,omitempty"`
}

// FrameCounts counts frames at their senders, and decryptions at their receivers.
type FrameCounts struct {
	Sent          int64 `json:"sent"`
	Withheld      int64 `json:"withheld"`
	Decrypted     int64 `json:"decrypted"`
	Undecryptable int64 `json:"undecryptable"`
}

func (f *FrameCounts) add(other FrameCounts) {
	f.Sent += other.Sent
	f.Withheld += other.Withheld
	f.Decrypted += other.Decrypted
	f.Undecryptable += other.Undecryptable
}

// Report is the result of one call or, merged, of many. It survives a JSON round trip, and its zero
// value is ready for Merge. Violations and checks count from time 0, and figures from MeasureFrom.
type Report struct {
	Violations       map[Promise]int64 `json:"violations"`
	ViolationsByRule map[Rule]int64    `json:"violations_by_rule,omitempty"`
	// Checks counts the obligations that were checked.
	Checks map[Promise]int64 `json:"checks"`
	// Examples holds the earliest few of each rule, in time order.
	Examples []Example `json:"examples,omitempty"`
	// CappedMissingKeyCount counts what would break P5 but for a capped link.
	CappedMissingKeyCount int64 `json:"capped_missing_key_count"`
	// ExcusedLostEventCount counts acknowledged events of which faults destroyed every copy.
	ExcusedLostEventCount int64 `json:"excused_lost_event_count"`
	// ExcusedRejoinCount counts the memberships of live devices that ended after a disk loss.
	ExcusedRejoinCount int64 `json:"excused_rejoin_count"`
	// ExcusedUnreadyTimes has, for each server that had to wait for a mirror beyond its allowance, the longest
	// time for which it served no roster.
	ExcusedUnreadyTimes map[int]time.Duration `json:"excused_unready_times,omitempty"`
	// Seconds ignores MeasureFrom.
	Seconds Seconds `json:"seconds,omitempty"`

	Latencies
	// Windows has the Latencies of each window that has a sample.
	Windows map[string]*Latencies `json:"windows,omitempty"`
	// The stages of a join, each from its scheduled time.
	JoinToRoster          Histogram `json:"join_to_roster"`
	JoinToOwnKeyDelivered Histogram `json:"join_to_own_key_delivered"`
	JoinToKeysReceived    Histogram `json:"join_to_keys_received"`
	// JoinToDecryptByMinute ignores MeasureFrom. Its key is the minute of the scheduled time.
	JoinToDecryptByMinute map[int]*Histogram `json:"join_to_decrypt_by_minute,omitempty"`
	IncompleteJoinCount   int64              `json:"incomplete_join_count"`
	// AbandonedJoinCount counts joiners that left within 10 s, before their join was complete.
	AbandonedJoinCount int64 `json:"abandoned_join_count"`
	// ShedJoinCount counts the joins that an overloaded server deferred, and UnplannedReconnectionCount
	// the connections that members lost with no fault or action as the cause. Both ignore MeasureFrom.
	ShedJoinCount              int64 `json:"shed_join_count"`
	UnplannedReconnectionCount int64 `json:"unplanned_reconnection_count"`
	// UnplannedReconnections has that count by the start of its interval and by its cause.
	UnplannedReconnections map[string]int64 `json:"unplanned_reconnections,omitempty"`
	// ExcludedPairCount counts the sender-receiver pairs that JoinToDecrypt leaves out because the
	// peer was cut off or interrupted.
	ExcludedPairCount int64 `json:"excluded_pair_count"`

	HealToConvergence Histogram `json:"heal_to_convergence"`
	// OutageEndToReattachment runs from the end of a server's outage to each device's resume or automatic rejoin.
	OutageEndToReattachment Histogram `json:"outage_end_to_reattachment"`
	// UnfinishedSampleCount counts the lockouts and removals that the end of the run cut short.
	// Their histograms hold the time up to that end.
	UnfinishedSampleCount int64 `json:"unfinished_sample_count"`

	KeyDeliveryCount int64       `json:"key_delivery_count"`
	Frames           FrameCounts `json:"frames"`
	// SettledFrames is the part of Frames to which P5 applied.
	SettledFrames FrameCounts `json:"settled_frames"`
}

// Merge adds other, and keeps no reference to its maps.
func (r *Report) Merge(other *Report) {
	addCounts(&r.Violations, other.Violations)
	addCounts(&r.ViolationsByRule, other.ViolationsByRule)
	addCounts(&r.Checks, other.Checks)
	r.addExamples(other.Examples)
	r.CappedMissingKeyCount += other.CappedMissingKeyCount
	r.ExcusedLostEventCount += other.ExcusedLostEventCount
	r.ExcusedRejoinCount += other.ExcusedRejoinCount
	for server, unreadyTime := range other.ExcusedUnreadyTimes {
		r.addUnreadyTime(server, unreadyTime)
	}
	r.Seconds.merge(other.Seconds)

	r.merge(&other.Latencies)
	for name, window := range other.Windows {
		r.getWindow(name).merge(window)
	}
	r.JoinToRoster.Merge(&other.JoinToRoster)
	r.JoinToOwnKeyDelivered.Merge(&other.JoinToOwnKeyDelivered)
	r.JoinToKeysReceived.Merge(&other.JoinToKeysReceived)
	for minute, histogram := range other.JoinToDecryptByMinute {
		r.getMinuteHistogram(minute).Merge(histogram)
	}
	r.IncompleteJoinCount += other.IncompleteJoinCount
	r.AbandonedJoinCount += other.AbandonedJoinCount
	r.ShedJoinCount += other.ShedJoinCount
	r.UnplannedReconnectionCount += other.UnplannedReconnectionCount
	addCounts(&r.UnplannedReconnections, other.UnplannedReconnections)
	r.ExcludedPairCount += other.ExcludedPairCount

	r.HealToConvergence.Merge(&other.HealToConvergence)
	r.OutageEndToReattachment.Merge(&other.OutageEndToReattachment)
	r.UnfinishedSampleCount += other.UnfinishedSampleCount

	r.KeyDeliveryCount += other.KeyDeliveryCount
	r.Frames.add(other.Frames)
	r.SettledFrames.add(other.SettledFrames)
}

func (r *Report) addUnreadyTime(server int, unreadyTime time.Duration) {
	if r.ExcusedUnreadyTimes == nil {
		r.ExcusedUnreadyTimes = map[int]time.Duration{}
	}
	r.ExcusedUnreadyTimes[server] = max(r.ExcusedUnreadyTimes[server], unreadyTime)
}

func (r *Report) getMinuteHistogram(minute int) *Histogram {
	if r.JoinToDecryptByMinute == nil {
		r.JoinToDecryptByMinute = map[int]*Histogram{}
	}
	if r.JoinToDecryptByMinute[minute] == nil {
		r.JoinToDecryptByMinute[minute] = &Histogram{}
	}
	return r.JoinToDecryptByMinute[minute]
}

func (r *Report) addExamples(examples []Example) {
	if len(examples) == 0 {
		return
	}
	r.Examples = append(r.Examples, examples...)
	slices.SortFunc(r.Examples, func(a, b Example) int {
		return cmp.Or(cmp.Compare(a.AtS, b.AtS), cmp.Compare(a.Call, b.Call), cmp.Compare(a.Message, b.Message))
	})
	counts := map[Rule]int{}
	r.Examples = slices.DeleteFunc(r.Examples, func(example Example) bool {
		counts[example.Rule]++
		return counts[example.Rule] > maxExamplesPerRule
	})
}

func addCounts[K comparable](total *map[K]int64, counts map[K]int64) {
	if *total == nil {
		*total = map[K]int64{}
	}
	for key, count := range counts {
		(*total)[key] += count
	}
}
