package simulation

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// generator draws one scenario.
type generator struct {
	*rand.Rand
	scenario.Scenario
	profile Profile
	// diskVictim is the only server that loses its disk under SingleDisk.
	diskVictim int
}

// Profile selects the range of faults of a random scenario.
type Profile string

const (
	// SingleDisk lets one server lose its disk, so that another copy of each mirrored event survives (P1).
	SingleDisk Profile = "single-disk"
	// MultiDisk lets any servers lose their disks, except a server and all its mirrors. It caps links down to 64 kbit/s.
	MultiDisk Profile = "multi-disk"
	// SeveralNodes is SingleDisk with one or two servers of three or five nodes. Most faults hit one of their nodes.
	// A server has its majority, or gets all its nodes back at once.
	SeveralNodes Profile = "several-nodes"
	// OverlappingNodes lets the faults of nodes overlap in any way.
	OverlappingNodes Profile = "overlapping-nodes"
	// CoincidentActions is SeveralNodes with devices that act just as each fault begins or ends.
	CoincidentActions Profile = "coincident-actions"
	// ShortPauses is SingleDisk with one or two runs of pauses of up to 3 s.
	ShortPauses Profile = "short-pauses"
	// Snapshots is SingleDisk with a reboot onto a snapshot of the disk, after which some or all mirrors are unreachable.
	Snapshots Profile = "snapshots"
	// CrashLoops is SingleDisk with overlapping crash loops of three servers, during which devices join and leave.
	CrashLoops Profile = "crash-loops"
	// ProviderOutage has 15 or 20 servers, and no other fault than a restart of a fifth of them together.
	ProviderOutage Profile = "provider-outage"
	// LongOutage has no other fault than an outage of one server for up to 5 minutes.
	LongOutage Profile = "long-outage"
)

// GenerateScenario returns the random scenario of seed: a few calls on 3 to 6 servers, in which
// every device action and every kind of fault may overlap.
func GenerateScenario(seed int64, profile Profile) *scenario.Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), profile: profile}
	g.Name, g.Seed, g.Duration = fmt.Sprintf("seed %d", seed), seed, g.drawSeconds(80, 160)
	g.Servers = scenario.Servers{Count: 3 + g.IntN(4), ZipfExponent: g.Float64(), MaxDeviceCount: math.MaxInt32}
	if profile == ProviderOutage {
		g.Servers.Count = selectOne(g, 15, 20)
	}
	g.Network = scenario.Network{RoundTrip: selectOne[scenario.Milliseconds](g, 2, 40, 40, 120, 250), Jitter: 20}
	g.diskVictim = g.IntN(g.Servers.Count)
	g.addCallGroup("wide", 1, g.Servers.Count+g.IntN(6), g.Servers.Count)
	g.addCallGroup("small", 2, 3+g.IntN(2), 1)
	if profile == SeveralNodes || profile == OverlappingNodes || profile == CoincidentActions {
		g.Servers.NodeCounts = selectOne(g, []int{3}, []int{3}, []int{3, 3}, []int{5})
	}
	faultCount := 1 + g.IntN(8)
	if addOutage := map[Profile]func(){ProviderOutage: g.addProviderOutage, LongOutage: g.addLongOutage}[profile]; addOutage != nil {
		faultCount = 0
		addOutage()
	}
	for range faultCount {
		earlierCount := len(g.Faults)
		g.addFault()
		if (profile == SeveralNodes || profile == CoincidentActions) && mayLoseMajority(g.Faults[:earlierCount], g.Faults[earlierCount:]) {
			g.Faults = g.Faults[:earlierCount]
		}
	}
	if profile == Snapshots {
		g.addSnapshot()
	}
	if profile == ShortPauses {
		g.addPauseRuns()
	}
	if profile == CrashLoops {
		g.addOverlappingCrashLoops()
	}
	slices.SortStableFunc(g.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	if profile == CoincidentActions {
		g.addCoincidentPhases()
	}
	drawRoomVersions(&g.Scenario)
	return &g.Scenario
}

func selectOne[Value any](g *generator, values ...Value) Value { return values[g.IntN(len(values))] }

// drawSeconds is uniform, in whole milliseconds.
func (g *generator) drawSeconds(least, greatest scenario.Seconds) scenario.Seconds {
	return scenario.Seconds(math.Round(1000*float64(least+scenario.Seconds(g.Float64())*(greatest-least))) / 1000)
}

// drawLength favours lengths near the protocol's timers, from below the link timeout to past the entry TTL.
func (g *generator) drawLength() scenario.Seconds {
	return g.drawSeconds(0.05, selectOne[scenario.Seconds](g, 1, 4, 8, 16, 25, 45, 90))
}

func (g *generator) addCallGroup(name string, callCount, deviceCount, leastServerCount int) {
	group := scenario.CallGroup{
		Name:            name,
		Count:           callCount,
		Devices:         scenario.Distribution{Min: deviceCount, Max: deviceCount, Mean: float64(deviceCount)},
		ServersPerCall:  scenario.Distribution{Min: leastServerCount, Max: min(g.Servers.Count, deviceCount)},
		DevicesPerUser:  selectOne(g, 1, 1, 2),
		SenderFraction:  selectOne(g, 1, 1, 0.5),
		FramesPerSecond: 2,
		Phases: []scenario.Phase{{
			Action: scenario.ActionJoin, Fraction: selectOne(g, 1, 0.7), Over: selectOne[scenario.Seconds](g, 0, 5, 40), Arrival: scenario.ArrivalPoisson,
		}},
	}
	for range 4 + g.IntN(8) {
		group.Phases = append(group.Phases, g.drawPhase())
	}
	slices.SortStableFunc(group.Phases, func(a, b scenario.Phase) int { return cmp.Compare(a.At, b.At) })
	g.CallGroups = append(g.CallGroups, group)
}

// addCoincidentPhases gives each call group two actions within a failover's time of each fault's start or end.
func (g *generator) addCoincidentPhases() {
	for index := range g.CallGroups {
		group := &g.CallGroups[index]
		for _, fault := range slices.Concat(g.Faults, g.Faults) {
			phase := g.drawPhase()
			phase.At = max(0, selectOne(g, fault.At, fault.At, fault.At+fault.For)+g.drawSeconds(-0.1, selectOne[scenario.Seconds](g, 0, 1.5, 4)))
			if phase.Action != scenario.ActionChurn && phase.At < g.Duration-5 {
				phase.Over, phase.Fraction = selectOne[scenario.Seconds](g, 0, 0.5), max(phase.Fraction, 0.3)
				group.Phases = append(group.Phases, phase)
			}
		}
		slices.SortStableFunc(group.Phases, func(a, b scenario.Phase) int { return cmp.Compare(a.At, b.At) })
	}
}

func (g *generator) drawPhase() scenario.Phase {
	phase := scenario.Phase{
		At: g.drawSeconds(0, g.Duration-5),
		Action: selectOne(g, scenario.ActionJoin, scenario.ActionJoin, scenario.ActionLeave, scenario.ActionVanish, scenario.ActionKick,
			scenario.ActionRejoin, scenario.ActionRestart, scenario.ActionReconnect, scenario.ActionStall, scenario.ActionChurn),
		Fraction: selectOne(g, 0.15, 0.3),
		Over:     selectOne[scenario.Seconds](g, 0, 3, 20),
		Arrival:  scenario.ArrivalPoisson,
	}
	switch phase.Action {
	case scenario.ActionJoin:
		phase.Fraction = 1
	case scenario.ActionRejoin, scenario.ActionRestart, scenario.ActionReconnect, scenario.ActionStall:
		phase.Gap = g.drawLength()
	case scenario.ActionChurn:
		phase.Fraction, phase.Over, phase.MeanStay, phase.VanishFraction = 0.5, g.drawSeconds(20, 80), g.drawSeconds(8, 40), 0.3
	}
	return phase
}

func (g *generator) addFault() {
	servers := g.Perm(g.Servers.Count)
	added := scenario.Fault{
		At:  g.drawSeconds(0, g.Duration-10),
		For: g.drawLength(),
		Kind: selectOne(g, scenario.FaultPartition, scenario.FaultPartition, scenario.FaultPartition, scenario.FaultIsolate, scenario.FaultKill,
			scenario.FaultKill, scenario.FaultPause, scenario.FaultWipe, scenario.FaultRollback, scenario.FaultClockSkew, scenario.FaultSlowLink),
		Servers: servers[:selectOne(g, 1, 1, 2)],
	}
	// Half of the faults begin around the start or end of an earlier one, when recovery is under way.
	if len(g.Faults) > 0 && g.IntN(2) == 0 {
		earlier := selectOne(g, g.Faults...)
		added.At = max(0, selectOne(g, earlier.At, earlier.At+earlier.For)+g.drawSeconds(-2, 6))
	}
	if len(g.Servers.NodeCounts) > 0 && g.IntN(4) > 0 {
		g.addNodeFault(added)
		return
	}
	switch added.Kind {
	case scenario.FaultPartition:
		added.IsOneWay = g.IntN(3) == 0
		if others := servers[len(added.Servers):]; len(others) > 1 && g.IntN(2) == 0 {
			added.From = others[:1+g.IntN(len(others)-1)]
		}
	case scenario.FaultKill:
		if g.IntN(3) == 0 {
			g.addCrashLoop(added)
			return
		}
	case scenario.FaultWipe, scenario.FaultRollback:
		if g.profile != MultiDisk {
			added.Servers = []int{g.diskVictim}
		}
		if added.Kind == scenario.FaultRollback {
			added.Age = g.drawLength()
		}
		if g.mayDestroyLog(added) || g.hasLostNodeDisk(added.Servers[0]) {
			added.Kind, added.Age = scenario.FaultKill, 0
		}
	case scenario.FaultClockSkew:
		added.Offset = selectOne[scenario.Milliseconds](g, -3_600_000, -300_000, -2_000, 2_000, 300_000, 3_600_000)
	case scenario.FaultSlowLink:
		added.RoundTrip, added.MegabitsPerSecond = selectOne[scenario.Milliseconds](g, 0, 400, 900, 1500, 4000), selectOne[float64](g, 0, 0, 1, 10)
		if g.profile == MultiDisk && g.IntN(4) == 0 {
			added.MegabitsPerSecond = selectOne(g, 0.064, 0.128)
		}
	}
	g.Faults = append(g.Faults, added)
}

// mayDestroyLog reports whether, with added, a server and all its mirrors lose their disks. No promise
// covers that server's rooms and users then.
func (g *generator) mayDestroyLog(added scenario.Fault) bool {
	count := g.Servers.Count
	hasLostDisk := make([]bool, count)
	for _, fault := range append(slices.Clone(g.Faults), added) {
		for _, server := range fault.Servers {
			hasLostDisk[server] = hasLostDisk[server] || losesDisk(fault) && fault.Node == ""
		}
	}
	for server := range count {
		if hasLostDisk[server] && hasLostDisk[(server+1)%count] && hasLostDisk[(server+2)%count] && hasLostDisk[(server+3)%count] {
			return true
		}
	}
	return false
}

// addSnapshot bans users between the snapshot and the reboot. One mirror may miss the bans, and the others may be down or cut off afterwards.
func (g *generator) addSnapshot() {
	rollback := scenario.Fault{
		Kind: scenario.FaultRollback, Servers: []int{g.diskVictim}, IsPowerLoss: true, At: g.drawSeconds(45, g.Duration-30), For: g.drawLength(), Age: g.drawSeconds(5, 40),
	}
	g.Faults = append(g.Faults, rollback)
	for index := range g.CallGroups {
		group := &g.CallGroups[index]
		for _, action := range []scenario.Action{scenario.ActionKick, scenario.ActionLeave} {
			group.Phases = append(group.Phases, scenario.Phase{At: rollback.At - g.drawSeconds(0.5, rollback.Age), Action: action, Fraction: 0.3, Arrival: scenario.ArrivalPoisson})
		}
		slices.SortStableFunc(group.Phases, func(a, b scenario.Phase) int { return cmp.Compare(a.At, b.At) })
	}
	for index, offset := range g.Perm(min(3, g.Servers.Count-1)) {
		outage := scenario.Fault{
			Kind: selectOne(g, scenario.FaultKill, scenario.FaultPartition), Servers: []int{(g.diskVictim + 1 + offset) % g.Servers.Count},
			At: rollback.At, For: rollback.For + g.drawSeconds(5, 40),
		}
		if index == 0 && g.Servers.Count > 3 && g.IntN(2) == 0 {
			outage.At, outage.For = rollback.At-rollback.Age-1, rollback.Age+1
		}
		if g.IntN(5) > 0 {
			g.Faults = append(g.Faults, outage)
		}
	}
}

func (g *generator) addCrashLoop(kill scenario.Fault) {
	for range 3 + g.IntN(6) {
		kill.For = g.drawSeconds(0.05, 3)
		g.Faults = append(g.Faults, kill)
		kill.At += kill.For + g.drawSeconds(0.05, 7)
	}
}

func (g *generator) addOverlappingCrashLoops() {
	startsAt := g.drawSeconds(15, g.Duration/2)
	for _, server := range g.Perm(g.Servers.Count)[:3] {
		g.addCrashLoop(scenario.Fault{Kind: scenario.FaultKill, Servers: []int{server}, At: startsAt + g.drawSeconds(0, 5)})
	}
	group := &g.CallGroups[0]
	group.Phases = append(group.Phases, scenario.Phase{
		At: startsAt - 10, Action: scenario.ActionChurn, Fraction: 1, Over: 45, MeanStay: g.drawSeconds(3, 10), Arrival: scenario.ArrivalPoisson,
	})
	slices.SortStableFunc(group.Phases, func(a, b scenario.Phase) int { return cmp.Compare(a.At, b.At) })
}

func (g *generator) addPauseRuns() {
	for _, server := range g.Perm(g.Servers.Count)[:1+g.IntN(2)] {
		pause := scenario.Fault{Kind: scenario.FaultPause, Servers: []int{server}, At: g.drawSeconds(0, g.Duration/2)}
		maxLength, maxGap := selectOne[scenario.Seconds](g, 0.5, 1.5, 3), selectOne[scenario.Seconds](g, 0.5, 4, 14)
		for end := min(pause.At+g.drawSeconds(20, 90), g.Duration-5); pause.At < end; pause.At += pause.For + g.drawSeconds(0.05, maxGap) {
			pause.For = g.drawSeconds(0.05, maxLength)
			g.Faults = append(g.Faults, pause)
		}
	}
}

// FormatScenario returns the faults and phases of s, one on each line.
func FormatScenario(s *scenario.Scenario) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d servers with the node counts %v and %v, round trip %v ms, duration %v s\n", s.Servers.Count, s.Servers.NodeCounts, s.Servers.EdgeCounts, s.Network.RoundTrip, s.Duration)
	for _, f := range s.Faults {
		fmt.Fprintf(&text, "%8.3f s to %.3f s: %s of %v", f.At, f.At+f.For, f.Kind, f.Servers)
		if f.Node != "" {
			fmt.Fprintf(&text, " node=%s", f.Node)
		}
		switch f.Kind {
		case scenario.FaultPartition:
			fmt.Fprintf(&text, " from=%v one_way=%t", f.From, f.IsOneWay)
		case scenario.FaultRollback:
			fmt.Fprintf(&text, " age_s=%v", f.Age)
		case scenario.FaultClockSkew:
			fmt.Fprintf(&text, " offset_ms=%.0f", f.Offset)
		case scenario.FaultSlowLink:
			fmt.Fprintf(&text, " round_trip_ms=%v mbit_s=%v", f.RoundTrip, f.MegabitsPerSecond)
		}
		text.WriteByte('\n')
	}
	for _, group := range s.CallGroups {
		fmt.Fprintf(&text, "calls %q of room version %d, with %d past attendees and the changes %v:", group.Name, group.RoomVersion, group.PastAttendeeCount, group.RoomChanges)
		for _, phase := range group.Phases {
			fmt.Fprintf(&text, " %s at %v s;", phase.Action, phase.At)
		}
		text.WriteByte('\n')
	}
	return text.String()
}
