package check

import "time"

// Latencies has the durations that count from an action of the scenario.
type Latencies struct {
	JoinToDecrypt   Histogram `json:"join_to_decrypt"`
	Replication     Histogram `json:"replication"`
	LeaveToLockout  Histogram `json:"leave_to_lockout"`
	KickToLockout   Histogram `json:"kick_to_lockout"`
	VanishToRemoval Histogram `json:"vanish_to_removal"`
	UnmuteToDecrypt Histogram `json:"unmute_to_decrypt"`
}

// latencyKind selects one histogram of a Latencies.
type latencyKind func(*Latencies) *Histogram

func selectJoinToDecrypt(l *Latencies) *Histogram   { return &l.JoinToDecrypt }
func selectReplication(l *Latencies) *Histogram     { return &l.Replication }
func selectLeaveToLockout(l *Latencies) *Histogram  { return &l.LeaveToLockout }
func selectKickToLockout(l *Latencies) *Histogram   { return &l.KickToLockout }
func selectVanishToRemoval(l *Latencies) *Histogram { return &l.VanishToRemoval }
func selectUnmuteToDecrypt(l *Latencies) *Histogram { return &l.UnmuteToDecrypt }

func (l *Latencies) merge(other *Latencies) {
	for _, kind := range []latencyKind{selectJoinToDecrypt, selectReplication, selectLeaveToLockout, selectKickToLockout, selectVanishToRemoval, selectUnmuteToDecrypt} {
		kind(l).Merge(kind(other))
	}
}

// addLatency adds a sample of an action at the time start, to the whole run and to each of its windows.
func (c *Call) addLatency(kind latencyKind, start, latency time.Duration) {
	kind(&c.report.Latencies).Add(latency)
	if c.options.ListWindows == nil {
		return
	}
	for _, name := range c.options.ListWindows(start) {
		kind(c.report.getWindow(name)).Add(latency)
	}
}

func (r *Report) getWindow(name string) *Latencies {
	if r.Windows == nil {
		r.Windows = map[string]*Latencies{}
	}
	if r.Windows[name] == nil {
		r.Windows[name] = &Latencies{}
	}
	return r.Windows[name]
}
