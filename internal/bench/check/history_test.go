package check

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	added        = pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	hangUp       = pb.LeaveReason_LEAVE_REASON_HANG_UP
	leaseExpired = pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED
	entryExpired = pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED
	banned       = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM

	serverCount       = 3
	keepAliveInterval = 4 * time.Second
)

func toDuration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Microsecond)
}

func newFault(kind FaultKind, start, end float64, servers ...int) Fault {
	return Fault{Kind: kind, Start: toDuration(start), End: toDuration(end), Servers: servers, Age: time.Hour}
}

func newPowerLoss(kind FaultKind, start, end float64, servers ...int) Fault {
	fault := newFault(kind, start, end, servers...)
	fault.LosesMarker = true
	return fault
}

func newKeyIndex(generation, step uint64) uint64 { return generation<<stepBitCount | step }

// history scripts one call on three servers. It starts at time 0 with one settled sender on each:
// alice on server 0, which is the creator's, bob on server 1 and carol on server 2. Each uses step 0
// of generation 1, and the other two hold that key. The figures start at 1 s.
type history struct {
	*Call
	now               time.Duration
	alice, bob, carol *participant
	participants      []*participant
	// rosters and eventIDs become the final states, after editFinalStates.
	rosters         [serverCount]map[MembershipID]bool
	eventIDs        [][]byte
	editFinalStates func(map[int]FinalState)
}

type participant struct {
	*Device
	id MembershipID
	// nextKeepAliveAt is never for a participant that sends none.
	nextKeepAliveAt time.Duration
	// isListening is set while its roster follows its home server's.
	isListening bool
}

func newHistory(t testing.TB, faults ...Fault) *history {
	return newHistoryWith(t, TimelineOptions{Faults: faults})
}

func newHistoryWith(t testing.TB, options TimelineOptions) *history {
	options.ServerCount, options.RoundTrip, options.KeyMbitPerSecond = serverCount, 40*time.Millisecond, 10
	if options.MayBeOverloaded == nil {
		options.MayBeOverloaded = func(int) bool { return true }
	}
	timeline, err := NewTimeline(options)
	if err != nil {
		t.Fatal(err)
	}
	h := &history{Call: NewCall(CallOptions{Name: "call", Timeline: timeline, Servers: []int{0, 1, 2}, MeasureFrom: time.Second})}
	for server := range h.rosters {
		h.rosters[server] = map[MembershipID]bool{}
	}
	h.alice, h.bob, h.carol = h.join("alice", 0), h.join("bob", 1), h.join("carol", 2)
	for _, sender := range h.participants {
		h.rotate(sender, newKeyIndex(1, 0), h.alice, h.bob, h.carol)
	}
	return h
}

// advanceTo moves the time, and sends the keep-alives that are due.
func (h *history) advanceTo(seconds float64) {
	h.now = toDuration(seconds)
	for _, p := range h.participants {
		for ; p.nextKeepAliveAt <= h.now; p.nextKeepAliveAt += keepAliveInterval {
			p.RecordKeepAlive(p.nextKeepAliveAt)
		}
	}
}

func (h *history) newReceipt() *pb.Receipt {
	h.eventIDs = append(h.eventIDs, fmt.Appendf(nil, "event %d", len(h.eventIDs)))
	return &pb.Receipt{EventId: h.eventIDs[len(h.eventIDs)-1], IsMirrored: true}
}

// newQuorumReceipt is the receipt of a ban or a leave, which needs both mirrors of server.
func (h *history) newQuorumReceipt(server int) *pb.Receipt {
	receipt := h.newReceipt()
	for _, mirror := range h.timeline.servers[server].mirrors {
		receipt.IsMirrored = receipt.IsMirrored && h.timeline.getPath(server, mirror).reached.contains(h.now)
	}
	return receipt
}

// connect adds a device that has not requested its join.
func (h *history) connect(name string, home int) *participant {
	p := &participant{Device: h.AddDevice(name, "phone", home), nextKeepAliveAt: never}
	h.participants = append(h.participants, p)
	p.RecordJoinScheduled(h.now)
	p.RecordStart(h.now)
	p.RecordConnect(h.now)
	return p
}

// requestJoin starts a membership, acknowledges it, and gives the device its home server's roster.
func (h *history) requestJoin(p *participant) {
	p.id = sha256.Sum256(fmt.Append(nil, p.userID, h.now))
	p.nextKeepAliveAt, p.isListening = h.now+keepAliveInterval, true
	p.RecordJoinRequest(h.now, p.id, true)
	for id := range h.rosters[p.home] {
		p.RecordRosterAddition(h.now, id)
	}
	p.RecordJoinReceipt(h.now, h.newReceipt())
}

// join joins a new device, and adds it on the given servers.
func (h *history) join(name string, home int, servers ...int) *participant {
	p := h.connect(name, home)
	h.requestJoin(p)
	h.changeRosters(p, added, servers...)
	return p
}

// changeRosters changes the rosters of the servers, by default all, and of their listening devices.
func (h *history) changeRosters(p *participant, reason pb.LeaveReason, servers ...int) {
	if len(servers) == 0 {
		servers = []int{0, 1, 2}
	}
	for _, server := range servers {
		h.RecordServerChange(h.now, 0, server, p.id, reason)
		delete(h.rosters[server], p.id)
		if reason == added {
			h.rosters[server][p.id] = true
		}
		for _, listener := range h.participants {
			switch {
			case listener.home != server || !listener.isListening:
			case reason == added:
				listener.RecordRosterAddition(h.now, p.id)
			default:
				listener.RecordRosterRemoval(h.now, p.id, reason)
			}
		}
	}
}

func (p *participant) silence() { p.nextKeepAliveAt, p.isListening = never, false }

// leave hangs up, and removes the member on the given servers.
func (h *history) leave(p *participant, servers ...int) {
	p.silence()
	p.RecordLeaveRequest(h.now)
	p.RecordLeaveReceipt(h.now, h.newQuorumReceipt(p.home))
	p.RecordStop(h.now)
	h.changeRosters(p, hangUp, servers...)
}

func (h *history) vanish(p *participant) {
	p.silence()
	p.RecordVanish(h.now)
}

// expireLease ends the membership of a device that is still running.
func (h *history) expireLease(p *participant) {
	p.silence()
	p.RecordMembershipEnd(h.now, leaseExpired)
	h.changeRosters(p, leaseExpired)
}

func (h *history) ban(p *participant, servers ...int) {
	h.RecordBanRequest(h.now, p.userID)
	h.answerBan(p.userID, h.newQuorumReceipt(0))
	h.changeRosters(p, banned, servers...)
}

// answerBan records a success only for a mirrored receipt, as a server gives it.
func (h *history) answerBan(userID string, receipt *pb.Receipt) {
	if receipt.IsMirrored {
		h.RecordBanReceipt(h.now, userID, receipt)
	} else {
		h.RecordUnsavedBan(h.now, userID, receipt)
	}
}

func (h *history) restoreStream(server int) {
	h.RecordServerSnapshot(h.now, 0, server, slices.Collect(maps.Keys(h.rosters[server])))
}

// shareKey encrypts a key for the receivers, and delivers it.
func (h *history) shareKey(sender *participant, keyIndex uint64, receivers ...*participant) {
	for _, receiver := range receivers {
		if receiver != sender {
			sender.RecordKeysEncrypted(h.now, keyIndex, []MembershipID{receiver.id})
			receiver.RecordKeyReceived(h.now, sender.id, keyIndex)
		}
	}
}

// exchangeKeys gives a joiner and the first three participants each other's first key.
func (h *history) exchangeKeys(joiner *participant) {
	for _, peer := range []*participant{h.alice, h.bob, h.carol} {
		h.shareKey(joiner, newKeyIndex(1, 0), peer)
		h.shareKey(peer, newKeyIndex(1, 0), joiner)
	}
}

func (h *history) rotate(sender *participant, keyIndex uint64, receivers ...*participant) {
	h.shareKey(sender, keyIndex, receivers...)
	sender.RecordKeySwitch(h.now, keyIndex)
}

func (h *history) finish() *Report {
	states := map[int]FinalState{}
	for server, roster := range h.rosters {
		states[server] = FinalState{Members: slices.Collect(maps.Keys(roster)), Heads: h.eventIDs, EventIDs: h.eventIDs}
	}
	if h.editFinalStates != nil {
		h.editFinalStates(states)
	}
	return h.Finish(h.now, states)
}

// boundaryTest is a history with one time as its parameter.
type boundaryTest struct {
	name   string
	faults []Fault
	script func(h *history, seconds float64)
	// The history breaks nothing at allowed, and exactly the expected rules at forbidden.
	allowed, forbidden float64
	expected           []Rule
}

func runBoundaryTests(t *testing.T, tests []boundaryTest) {
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			for seconds, expected := range map[float64][]Rule{test.allowed: nil, test.forbidden: test.expected} {
				h := newHistory(t, test.faults...)
				test.script(h, seconds)
				expectRules(t, h.finish(), expected...)
			}
		})
	}
}

func expectRules(t *testing.T, report *Report, expected ...Rule) {
	t.Helper()
	actual := slices.Sorted(maps.Keys(report.ViolationsByRule))
	if !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		t.Errorf("broken rules are %v, expected %v; examples: %+v", actual, expected, report.Examples)
	}
	for _, rule := range actual {
		if promise := rule.getPromise(); report.Violations[promise] == 0 {
			t.Errorf("Violations[%s] is 0, although %s is broken", promise, rule)
		}
	}
}
