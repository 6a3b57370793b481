// Package scenario reads and validates the scenario files that scenarios/README.md describes.
//
// Parsing is strict: an unknown field or value, or a field that has no meaning for its action or
// fault kind, is an error that names it and its path. A parsed Scenario has every default filled in.
package scenario

import (
	"math"
	"time"
)

// Seconds is a time from the start of the run, or a duration.
type Seconds float64

// ToDuration converts s, rounding to the nanosecond.
func (s Seconds) ToDuration() time.Duration { return time.Duration(math.Round(float64(s) * 1e9)) }

// Milliseconds is a duration.
type Milliseconds float64

// ToDuration converts m, rounding to the nanosecond.
func (m Milliseconds) ToDuration() time.Duration { return Seconds(m / 1e3).ToDuration() }

// Scenario describes a federation, its calls and its faults.
type Scenario struct {
	Name        string
	Description string
	Seed        int64
	Duration    Seconds
	MeasureFrom Seconds
	Servers     Servers
	Network     Network
	CallGroups  []CallGroup
	Faults      []Fault
	Windows     []Window `json:",omitempty"`
}

// RestWindowName stands for the times that no Window contains.
const RestWindowName = "rest"

// Window is an interval, without To, for whose actions the report has separate latencies. Windows may overlap.
type Window struct {
	Name     string
	From, To Seconds
}

// ListWindows returns the names of the windows that contain a time, or else RestWindowName. It returns nil if s has no window.
func (s *Scenario) ListWindows(at time.Duration) (names []string) {
	for _, window := range s.Windows {
		if window.From.ToDuration() <= at && at < window.To.ToDuration() {
			names = append(names, window.Name)
		}
	}
	if len(names) == 0 && len(s.Windows) > 0 {
		return []string{RestWindowName}
	}
	return names
}

// Servers describes the server processes, which are numbered from 0.
type Servers struct {
	Count int
	// ZipfExponent gives server i the weight 1/(i+1)^ZipfExponent.
	ZipfExponent float64
	// MaxDeviceCount bounds the concurrent devices of one server.
	MaxDeviceCount int
	// NodeCounts has the number of voting nodes of the first servers. The others have one.
	NodeCounts []int `json:",omitempty"`
	// EdgeCounts has the number of further nodes of the first servers, which only serve devices.
	EdgeCounts []int `json:",omitempty"`
}

// GetNodeCount returns the number of nodes of a server. The indexes of the voters come first.
func (s Servers) GetNodeCount(server int) int {
	if server < len(s.EdgeCounts) {
		return s.GetVoterCount(server) + s.EdgeCounts[server]
	}
	return s.GetVoterCount(server)
}

// GetVoterCount returns the number of voting nodes of a server.
func (s Servers) GetVoterCount(server int) int {
	if server < len(s.NodeCounts) {
		return s.NodeCounts[server]
	}
	return 1
}

// GetCapacity returns the most concurrent devices of a server. They fit its nodes after the loss of one.
func (s Servers) GetCapacity(server int) int {
	return s.MaxDeviceCount * max(s.GetNodeCount(server)-1, 1)
}

// Network is the delays of a run.
type Network struct {
	// A round trip between two servers takes from RoundTrip to RoundTrip+Jitter.
	RoundTrip Milliseconds
	Jitter    Milliseconds
	// DeviceRoundTrip is that between each device and its home server.
	DeviceRoundTrip Milliseconds
	// NodeRoundTrip is that between the nodes of one server.
	NodeRoundTrip Milliseconds `json:",omitempty"`
	// MediaDelay is the upper end of each frame's uniform delay.
	MediaDelay Milliseconds
}

// CallGroup describes calls that are drawn from the same distributions and reported together.
type CallGroup struct {
	Name  string
	Count int
	// Devices is a truncated power law.
	Devices Distribution
	// ServersPerCall is uniform. It is unused when Servers is set.
	ServersPerCall Distribution
	// Servers is the explicit list of each call's servers. The first creates the room.
	Servers         []int
	DevicesPerUser  int
	SenderFraction  float64
	FramesPerSecond float64
	Phases          []Phase
	// RoomVersion is zero for the newest version that all servers of the run have.
	RoomVersion int `json:",omitempty"`
	// RoomChanges are in the order of their times. Only the simulation draws them.
	RoomChanges []RoomChange `json:",omitempty"`
	// Lobby is how long before each scheduled join its device opens a lobby for the room.
	Lobby Seconds `json:",omitempty"`
	// HasSummaryRoster makes the listeners ask for the senders, the moderators and a count.
	HasSummaryRoster bool `json:",omitempty"`
	// PastAttendeeCount is the number of other users who have joined and left each call before the run.
	PastAttendeeCount int `json:",omitempty"`
	// GuestFraction of the users are guests, whom the creator has admitted before the run.
	GuestFraction float64 `json:",omitempty"`
	// HasStage lets only the senders send, and a listener while the creator gives it the floor for a speech.
	HasStage bool `json:",omitempty"`
}

// Distribution is a range of integers. A constant has Min equal to Max.
type Distribution struct {
	Min, Max int
	Mean     float64
}

// RoomChange has the creator of each room upgrade it to the newest version, and then change the setting Name, unless that is empty.
type RoomChange struct {
	At          Seconds
	Name, Value string
}

// Action is what a phase does to each selected device.
type Action string

// The actions of a phase.
const (
	ActionJoin      Action = "join"
	ActionLeave     Action = "leave"
	ActionVanish    Action = "vanish"
	ActionKick      Action = "kick"
	ActionRejoin    Action = "rejoin"
	ActionRestart   Action = "restart"
	ActionReconnect Action = "reconnect"
	ActionStall     Action = "stall"
	ActionSpeak     Action = "speak"
	ActionChurn     Action = "churn"
)

// Arrival is how a phase spreads its actions over its interval.
type Arrival string

// The arrival processes.
const (
	ArrivalUniform     Arrival = "uniform"
	ArrivalPoisson     Arrival = "poisson"
	ArrivalFrontLoaded Arrival = "front_loaded"
)

// Phase applies an action to a selection of the devices of every call in a group.
type Phase struct {
	At     Seconds
	Action Action
	// Count is the number of devices to select in each call. When it is nil, Fraction applies.
	Count    *int
	Fraction float64
	// Servers, when set, restricts the selection to devices with these home servers.
	Servers        []int
	Over           Seconds
	Arrival        Arrival
	Gap            Seconds
	MeanStay       Seconds
	VanishFraction float64
	// Prepare is how long before it unmutes a speaker prepares.
	Prepare Seconds `json:",omitempty"`
}

// FaultKind names the effect of a Fault.
type FaultKind string

// The kinds of fault.
const (
	FaultPartition FaultKind = "partition"
	FaultIsolate   FaultKind = "isolate"
	FaultKill      FaultKind = "kill"
	FaultPause     FaultKind = "pause"
	FaultWipe      FaultKind = "wipe"
	FaultRollback  FaultKind = "rollback"
	FaultClockSkew FaultKind = "clock_skew"
	FaultSlowLink  FaultKind = "slow_link"
)

// NodeRole selects one node of a server.
type NodeRole string

// The roles of a node.
const (
	NodeLeader   NodeRole = "leader"
	NodeFollower NodeRole = "follower"
	// NodeByIndex stands for a number in the file.
	NodeByIndex NodeRole = "index"
)

// Fault affects Servers from At until At+For.
type Fault struct {
	At      Seconds
	For     Seconds
	Kind    FaultKind
	Servers []int
	// Node, if set, restricts the fault to one node of each server, which has that role at At.
	Node      NodeRole `json:",omitempty"`
	NodeIndex int      `json:",omitempty"`
	// From is the other side of a partition. Nil means every server that is not in Servers.
	From []int
	// IsOneWay restricts a partition to what Servers send.
	IsOneWay bool
	// IsPowerLoss makes a fault that ends the process stop its machine too. Only the simulation sets it.
	IsPowerLoss bool `json:",omitempty"`
	// Age is how long before At the data directory of a rollback is copied.
	Age Seconds
	// Offset is the wall clock error of a clock skew.
	Offset Milliseconds
	// RoundTrip replaces the network's round trip on a slow link if it is greater.
	RoundTrip Milliseconds
	// MegabitsPerSecond caps each direction of a slow link. Zero means no cap.
	MegabitsPerSecond float64
}

// EndsProcess reports whether the fault kills its servers.
func (f Fault) EndsProcess() bool {
	return f.Kind == FaultKill || f.Kind == FaultWipe || f.Kind == FaultRollback
}
