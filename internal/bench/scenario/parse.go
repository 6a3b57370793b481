package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/textfile"
)

// Limits of a scenario.
const (
	MaxServerCount = 1000
	// MaxDeviceCount bounds the expected number of devices of all groups.
	MaxDeviceCount = 10_000_000

	maxSeconds      Seconds      = 1_000_000
	maxDelay        Milliseconds = 600_000
	maxClockOffset  Milliseconds = 100 * 365 * 24 * 3600 * 1000
	defaultCapacity              = 18_000
	maxVoterCount                = 7
	maxEdgeCount                 = 25
	minRoomVersion               = 3
	maxRoomVersion               = 4
)

// Parse decodes and validates a scenario.
func Parse(content []byte) (*Scenario, error) {
	root, err := parseDocument(content)
	if err != nil {
		return nil, err
	}
	root.requireFields("seed", "duration_s", "servers")
	s := &Scenario{
		Name:        readField(root, "name", "a string", ""),
		Description: readField(root, "description", "a string", ""),
		Seed:        readField[int64](root, "seed", "a 64-bit integer", 0),
		Duration:    readNumber(root, "duration_s", maxSeconds, 0.001, maxSeconds),
		Servers:     parseServers(root.readObject("servers")),
		Network:     parseNetwork(root.readObject("network")),
	}
	s.MeasureFrom = readNumber(root, "measure_from_s", 0, 0, s.Duration)
	deviceCount := 0.0
	for index, groupObject := range root.readObjects("call_groups") {
		group := parseCallGroup(groupObject, index, s.Servers.Count)
		if slices.ContainsFunc(s.CallGroups, func(other CallGroup) bool { return other.Name == group.Name }) {
			groupObject.addProblem("name", "%.80q is the name of an earlier group", group.Name)
		}
		deviceCount += float64(group.Count) * group.Devices.Mean
		s.CallGroups = append(s.CallGroups, group)
	}
	if deviceCount > MaxDeviceCount {
		root.addProblem("call_groups", "%.0f devices exceed the limit of %d", deviceCount, MaxDeviceCount)
	}
	s.Faults = parseFaults(root, s.Servers)
	s.Windows = parseWindows(root)
	root.rejectUnknownFields("")
	if err := errors.Join(*root.problems...); err != nil {
		return nil, err
	}
	return s, nil
}

// ParseFaults decodes a file whose only field is a scenario's "faults".
func ParseFaults(content []byte, servers Servers) ([]Fault, error) {
	root, err := parseDocument(content)
	if err != nil {
		return nil, err
	}
	root.requireFields("faults")
	faults := parseFaults(root, servers)
	root.rejectUnknownFields("")
	return faults, errors.Join(*root.problems...)
}

// parseDocument checks the encoding and the syntax of a file, and returns its top-level object.
func parseDocument(content []byte) (*object, error) {
	text, err := textfile.Decode(content)
	if err != nil {
		return nil, err
	}
	var document json.RawMessage
	if err := json.Unmarshal(text, &document); err != nil {
		if syntaxError, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
			return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(text[:syntaxError.Offset], []byte("\n")), err)
		}
		return nil, err
	}
	return parseObject("", document, new([]error)), nil
}

func parseServers(o *object) Servers {
	defer o.rejectUnknownFields("")
	o.requireFields("count")
	servers := Servers{
		Count:          readNumber(o, "count", MaxServerCount, 1, MaxServerCount),
		ZipfExponent:   readNumber(o, "zipf_s", 0.0, 0, 50),
		MaxDeviceCount: readNumber(o, "max_devices", defaultCapacity, 1, MaxDeviceCount),
		NodeCounts:     readField[[]int](o, "node_counts", "an array of integers", nil),
		EdgeCounts:     readField[[]int](o, "edge_counts", "an array of integers", nil),
	}
	if len(servers.NodeCounts) > servers.Count {
		o.addProblem("node_counts", "%d elements exceed servers.count %d", len(servers.NodeCounts), servers.Count)
	}
	for _, nodeCount := range servers.NodeCounts {
		if nodeCount < 1 || nodeCount == 2 || nodeCount > maxVoterCount {
			o.addProblem("node_counts", "a server has %d nodes, expected 1, or 3 to %d", nodeCount, maxVoterCount)
		}
	}
	if len(servers.EdgeCounts) > servers.Count {
		o.addProblem("edge_counts", "%d elements exceed servers.count %d", len(servers.EdgeCounts), servers.Count)
	}
	for _, edgeCount := range servers.EdgeCounts {
		if edgeCount < 0 || edgeCount > maxEdgeCount {
			o.addProblem("edge_counts", "%d is outside the range 0 to %d", edgeCount, maxEdgeCount)
		}
	}
	return servers
}

func parseNetwork(o *object) Network {
	defer o.rejectUnknownFields("")
	return Network{
		RoundTrip:       readNumber(o, "round_trip_ms", 0, 0, maxDelay),
		Jitter:          readNumber(o, "jitter_ms", 0, 0, maxDelay),
		DeviceRoundTrip: readNumber(o, "device_round_trip_ms", 0, 0, maxDelay),
		NodeRoundTrip:   readNumber(o, "node_round_trip_ms", 0, 0, maxDelay),
		MediaDelay:      readNumber(o, "media_delay_ms", 0, 0, maxDelay),
	}
}

func parseWindows(root *object) (windows []Window) {
	for _, o := range root.readObjects("windows") {
		o.requireFields("name", "from_s", "to_s")
		window := Window{Name: readField(o, "name", "a string", ""), From: readNumber(o, "from_s", 0, 0, maxSeconds)}
		window.To = readNumber(o, "to_s", window.From, window.From, maxSeconds)
		switch {
		case window.Name == RestWindowName:
			o.addProblem("name", "%q is reserved for the times outside all windows", window.Name)
		case slices.ContainsFunc(windows, func(other Window) bool { return other.Name == window.Name }):
			o.addProblem("name", "%.80q is the name of an earlier window", window.Name)
		}
		o.rejectUnknownFields("")
		windows = append(windows, window)
	}
	return windows
}

func parseCallGroup(o *object, index, serverCount int) CallGroup {
	defer o.rejectUnknownFields("")
	o.requireFields("count", "devices")
	if o.hasField("servers") && o.hasField("servers_per_call") {
		o.addProblem("", `"servers" and "servers_per_call" exclude each other`)
	}
	group := CallGroup{
		Name:            readField(o, "name", "a string", fmt.Sprintf("group-%d", index)),
		Count:           readNumber(o, "count", 0, 0, MaxDeviceCount),
		Devices:         parseDistribution(o, "devices", limits.MaxCallSize, true),
		ServersPerCall:  parseDistribution(o, "servers_per_call", MaxServerCount, false),
		Servers:         o.readServers("servers", serverCount),
		DevicesPerUser:  readNumber(o, "devices_per_user", 1, 1, limits.MaxCallSize),
		SenderFraction:  readNumber(o, "sender_fraction", 1.0, 0, 1),
		FramesPerSecond: readNumber(o, "frames_per_s", 1.0, 0, 1000),

		RoomVersion:       readNumber(o, "room_version", 0, minRoomVersion, maxRoomVersion),
		Lobby:             readNumber(o, "lobby_s", 0, 0, maxSeconds),
		HasSummaryRoster:  readChoice(o, "listener_roster", "full", "full", "summary") == "summary",
		GuestFraction:     readNumber(o, "guest_fraction", 0.0, 0, 1),
		HasStage:          readField(o, "has_stage", "true or false", false),
		PastAttendeeCount: readNumber(o, "past_attendee_count", 0, 0, MaxDeviceCount),
	}
	if group.ServersPerCall.Min > serverCount {
		o.addProblem("servers_per_call", "%d exceeds servers.count %d", group.ServersPerCall.Min, serverCount)
	}
	for _, phaseObject := range o.readObjects("phases") {
		group.Phases = append(group.Phases, parsePhase(phaseObject, serverCount))
	}
	return group
}

// parseDistribution reads a constant, which defaults to 1, or an object with a range.
func parseDistribution(parent *object, name string, greatest int, hasMean bool) Distribution {
	if !bytes.HasPrefix(parent.fields[name], []byte("{")) {
		value := readNumber(parent, name, 1, 1, greatest)
		return Distribution{Min: value, Max: value, Mean: float64(value)}
	}
	o := parent.readObject(name)
	defer o.rejectUnknownFields("")
	o.requireFields("min", "max")
	d := Distribution{Min: readNumber(o, "min", 1, 1, greatest)}
	d.Max = readNumber(o, "max", greatest, d.Min, greatest)
	d.Mean = float64(d.Min+d.Max) / 2
	if hasMean {
		o.requireFields("mean")
		d.Mean = readNumber(o, "mean", float64(d.Min), float64(d.Min), float64(d.Max))
	}
	return d
}

func parsePhase(o *object, serverCount int) Phase {
	o.requireFields("at_s", "action")
	phase := Phase{
		At: readNumber(o, "at_s", 0, 0, maxSeconds),
		Action: readChoice(o, "action", "", ActionJoin, ActionLeave, ActionVanish, ActionKick,
			ActionRejoin, ActionRestart, ActionReconnect, ActionStall, ActionSpeak, ActionChurn),
		Servers: o.readServers("servers", serverCount),
		Over:    readNumber(o, "over_s", 0, 0, maxSeconds),
		Arrival: readChoice(o, "arrival", ArrivalUniform, ArrivalUniform, ArrivalPoisson, ArrivalFrontLoaded),
	}
	if o.hasField("count") {
		if o.hasField("fraction") {
			o.addProblem("", `"count" and "fraction" exclude each other`)
		}
		phase.Count = new(readNumber(o, "count", 0, 0, 1<<31-1))
	}
	phase.Fraction = readNumber(o, "fraction", 1.0, 0, 1)
	switch phase.Action {
	case ActionRejoin, ActionRestart, ActionReconnect, ActionStall:
		phase.Gap = readNumber(o, "gap_s", 0, 0, maxSeconds)
	case ActionSpeak:
		phase.Gap = readNumber(o, "gap_s", 0, 0, maxSeconds)
		phase.Prepare = readNumber(o, "prepare_s", 0, 0, maxSeconds)
	case ActionChurn:
		o.requireFields("mean_stay_s")
		phase.MeanStay = readNumber(o, "mean_stay_s", maxSeconds, 0.01, 1000*maxSeconds)
		phase.VanishFraction = readNumber(o, "vanish_fraction", 0.0, 0, 1)
	}
	o.rejectUnknownFields(fmt.Sprintf(" for action %.80q", phase.Action))
	return phase
}

func parseFaults(root *object, servers Servers) []Fault {
	var faults []Fault
	for _, o := range root.readObjects("faults") {
		faults = append(faults, parseFault(o, servers))
	}
	return faults
}

func parseFault(o *object, servers Servers) Fault {
	o.requireFields("at_s", "kind", "servers", "for_s")
	fault := Fault{
		At:  readNumber(o, "at_s", 0, 0, maxSeconds),
		For: readNumber(o, "for_s", 0, 0, maxSeconds),
		Kind: readChoice(o, "kind", "", FaultPartition, FaultIsolate, FaultKill, FaultPause,
			FaultWipe, FaultRollback, FaultClockSkew, FaultSlowLink),
		Servers: o.readServers("servers", servers.Count),
	}
	parseNode(o, &fault, servers)
	switch fault.Kind {
	case FaultPartition:
		fault.From = o.readServers("from", servers.Count)
		fault.IsOneWay = readField(o, "one_way", "true or false", false)
	case FaultRollback:
		o.requireFields("age_s")
		fault.Age = readNumber(o, "age_s", 0, 0, maxSeconds)
	case FaultClockSkew:
		o.requireFields("offset_ms")
		fault.Offset = readNumber(o, "offset_ms", 0, -maxClockOffset, maxClockOffset)
	case FaultSlowLink:
		if !o.hasField("round_trip_ms") && !o.hasField("mbit_s") {
			o.addProblem("", `a slow_link needs "round_trip_ms", "mbit_s" or both`)
		}
		fault.RoundTrip = readNumber(o, "round_trip_ms", 0, 0, maxDelay)
		fault.MegabitsPerSecond = readNumber(o, "mbit_s", 0.0, 0, 1e6)
	}
	o.rejectUnknownFields(fmt.Sprintf(" for kind %.80q", fault.Kind))
	return fault
}

// parseNode reads a role, or the index of a node.
func parseNode(o *object, fault *Fault, servers Servers) {
	if o.hasField("node") && !bytes.HasPrefix(o.fields["node"], []byte(`"`)) {
		fault.Node, fault.NodeIndex = NodeByIndex, readNumber(o, "node", 0, 0, maxVoterCount+maxEdgeCount-1)
	} else {
		fault.Node = readChoice(o, "node", "", NodeLeader, NodeFollower)
	}
	for _, server := range fault.Servers {
		switch nodeCount := servers.GetNodeCount(max(server, 0)); {
		case fault.Node == NodeFollower && servers.GetVoterCount(max(server, 0)) == 1:
			o.addProblem("node", "server %d has one voting node, and so no follower", server)
		case fault.NodeIndex >= nodeCount:
			o.addProblem("node", "server %d has no node %d", server, fault.NodeIndex)
		}
	}
}
