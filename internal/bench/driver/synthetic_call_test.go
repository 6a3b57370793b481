package driver

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/scenario"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	syntheticTick      = 10 * time.Millisecond
	syntheticPartCount = 8
	// The intervals are about those of the product under churn.
	syntheticKeepAliveInterval = 4 * time.Second
	syntheticRotationInterval  = 6 * time.Second
	syntheticLeaseDuration     = 20 * time.Second
	syntheticExpiryDelay       = 35 * time.Second
)

// syntheticCall encodes the streams of a split call with summaries as a correct federation would cause them, without
// running one. It plays joins, hang-ups and vanishings, and one partition, kill or pause of a server at a time.
type syntheticCall struct {
	call   *call
	random *rand.Rand
	// lossProbability is that of omitting a roster change or a key, which makes the federation an incorrect one.
	lossProbability float64
	now             time.Duration
	tasksByTick     [][]func()
	// encoders and batches have an element for each part, and lastly one for the watchers.
	encoders    []recordEncoder
	batches     [][][]byte
	recordCount int

	members  []*syntheticMember
	byDevice map[int]*syntheticMember
	// residents and residentSenders have, by server, the members whose home it is.
	residents, residentSenders [][]*syntheticMember
	memberCounts               []int
	eventIDs                   [][]byte
}

type syntheticMember struct {
	id                  check.MembershipID
	stepIndex, server   int
	isSender, isRunning bool
	leaveReason         pb.LeaveReason
	// isListed is indexed by server.
	isListed []bool
	// generations has the one in use, and during a rotation the next.
	generations []uint64
}

func generateSyntheticCall(c *call, lossProbability float64) *syntheticCall {
	serverCount, end := c.driver.Plan.Scenario.Servers.Count, c.driver.duration
	s := &syntheticCall{
		call: c, random: rand.New(rand.NewPCG(1, 2)), lossProbability: lossProbability, tasksByTick: make([][]func(), end/syntheticTick),
		encoders: make([]recordEncoder, syntheticPartCount+1), batches: make([][][]byte, syntheticPartCount+1), byDevice: map[int]*syntheticMember{},
		residents: make([][]*syntheticMember, serverCount), residentSenders: make([][]*syntheticMember, serverCount), memberCounts: make([]int, serverCount),
	}
	for index, step := range c.script.Steps {
		s.scheduleWhenUp(step.At, c.getSlot(index).Server, func() { s.playStep(index) })
	}
	for _, f := range c.driver.Schedule.Faults {
		s.scheduleFault(f)
	}
	for tick := range s.tasksByTick {
		s.now = max(s.now, time.Duration(tick)*syntheticTick)
		for _, task := range s.tasksByTick[tick] {
			task()
		}
		s.tasksByTick[tick] = nil
	}
	for stream := range s.encoders {
		s.encoders[stream].encodeRecord(&record{kind: recordWatermark, at: end + time.Second})
		s.batches[stream] = append(s.batches[stream], s.encoders[stream].batch)
	}
	return s
}

func (s *syntheticCall) scheduleTask(at time.Duration, task func()) {
	if tick := int(max(at, s.now)/syntheticTick) + 1; tick < len(s.tasksByTick) {
		s.tasksByTick[tick] = append(s.tasksByTick[tick], task)
	}
}

func (s *syntheticCall) scheduleWhenUp(at time.Duration, server int, task func()) {
	s.scheduleTask(at, func() {
		if s.isUp(server) {
			task()
		} else {
			s.scheduleWhenUp(s.now+time.Second, server, task)
		}
	})
}

// repeatTask runs task at every interval while m runs, unless its server is down.
func (s *syntheticCall) repeatTask(m *syntheticMember, interval time.Duration, task func()) {
	var run func()
	run = func() {
		if m.isRunning {
			task()
			s.scheduleWhenUp(s.now+interval, m.server, run)
		}
	}
	s.scheduleWhenUp(s.drawTime(time.Second), m.server, run)
}

func (s *syntheticCall) drawTime(maxDelay time.Duration) time.Duration {
	return s.now + time.Duration(s.random.Int64N(int64(maxDelay)))
}

func (s *syntheticCall) isAffected(server int, isPartition bool) bool {
	for index := range s.call.driver.Schedule.Faults {
		f := &s.call.driver.Schedule.Faults[index]
		if f.Start <= s.now && s.now < f.End && (f.Kind == scenario.FaultPartition) == isPartition && slices.Contains(f.Servers, server) {
			return true
		}
	}
	return false
}

func (s *syntheticCall) isUp(server int) bool { return !s.isAffected(server, false) }

func (s *syntheticCall) isConnected(a, b int) bool {
	return s.isUp(a) && s.isUp(b) && s.isAffected(a, true) == s.isAffected(b, true)
}

// addRecord gives each record a time of its own, as a real clock does.
func (s *syntheticCall) addRecord(stream, subject int, r record) {
	isLossy := r.kind == recordServerChange || r.kind == recordRosterAddition || r.kind == recordRosterRemoval || r.kind == recordKeyReceived
	if isLossy && s.random.Float64() < s.lossProbability {
		return
	}
	s.now++
	s.recordCount++
	r.subject, r.at = subject, s.now
	encoder := &s.encoders[stream]
	if encoder.encodeRecord(&r); len(encoder.batch) >= fullBatchSize {
		s.batches[stream], encoder.batch = append(s.batches[stream], encoder.batch), nil
	}
}

func (s *syntheticCall) addDeviceRecord(m *syntheticMember, r record) {
	if m.isRunning {
		s.addRecord(m.stepIndex%syntheticPartCount, m.stepIndex, r)
	}
}

// createReceipt names no event on a server that is cut off, because the model does not know its mirrors.
func (s *syntheticCall) createReceipt(server int) *pb.Receipt {
	if s.isAffected(server, true) {
		return &pb.Receipt{}
	}
	eventID := sha256.Sum256(fmt.Append(nil, len(s.eventIDs)))
	s.eventIDs = append(s.eventIDs, eventID[:])
	return &pb.Receipt{EventId: eventID[:], IsMirrored: true}
}

func (s *syntheticCall) playStep(index int) {
	step := s.call.script.Steps[index]
	switch m := s.byDevice[step.Device]; {
	case step.Operation == plan.OperationJoin:
		s.joinCall(index)
	case m == nil || !m.isRunning:
	case step.Operation == plan.OperationLeave:
		s.addDeviceRecord(m, record{kind: recordLeaveRequest})
		s.addDeviceRecord(m, record{kind: recordLeaveReceipt, receipt: s.createReceipt(m.server)})
		s.addDeviceRecord(m, record{kind: recordStop})
		m.isRunning, m.leaveReason = false, pb.LeaveReason_LEAVE_REASON_HANG_UP
		s.replicateMember(m)
	case step.Operation == plan.OperationVanish:
		s.addDeviceRecord(m, record{kind: recordVanish})
		m.isRunning = false
		s.scheduleWhenUp(s.now+syntheticLeaseDuration, m.server, func() {
			m.leaveReason = pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED
			s.replicateMember(m)
		})
	}
}

func (s *syntheticCall) joinCall(stepIndex int) {
	slot := s.call.getSlot(stepIndex)
	m := &syntheticMember{
		id: sha256.Sum256(fmt.Append(nil, "member", stepIndex)), stepIndex: stepIndex, server: slot.Server, isSender: slot.IsSender, isRunning: true,
		isListed: make([]bool, len(s.residents)),
	}
	for _, kind := range []recordKind{recordJoinScheduled, recordStart, recordConnect, recordJoinRequest, recordSnapshot} {
		s.addDeviceRecord(m, record{kind: kind, membership: m.id})
	}
	s.addDeviceRecord(m, record{kind: recordJoinReceipt, receipt: s.createReceipt(m.server)})
	s.members, s.byDevice[s.call.script.Steps[stepIndex].Device] = append(s.members, m), m
	s.residents[m.server] = append(s.residents[m.server], m)
	for _, other := range s.members {
		if other.isListed[m.server] && (m.isSender || other.isSender) {
			s.addDeviceRecord(m, record{kind: recordRosterAddition, membership: other.id})
		}
	}
	s.updateServer(m, m.server)
	s.replicateMember(m)
	s.repeatTask(m, syntheticKeepAliveInterval, func() { s.addDeviceRecord(m, record{kind: recordKeepAlive}) })
	s.addDeviceRecord(m, record{kind: recordRosterAddition, membership: m.id})
	if m.isSender {
		s.residentSenders[m.server] = append(s.residentSenders[m.server], m)
		s.repeatTask(m, syntheticRotationInterval, func() { s.rotateKey(m) })
		s.repeatTask(m, time.Second, func() { s.sendFrame(m) })
		return
	}
	addCount := func() {
		s.addDeviceRecord(m, record{kind: recordSummaryCount, keyIndex: uint64(s.memberCounts[m.server])})
	}
	addCount()
	s.repeatTask(m, time.Second, addCount)
}

func (s *syntheticCall) replicateMember(m *syntheticMember) {
	for server := range m.isListed {
		s.scheduleTask(s.drawTime(200*time.Millisecond), func() { s.updateServer(m, server) })
	}
}

// updateServer makes the server's roster agree about m with that of m's home server, if they are connected.
func (s *syntheticCall) updateServer(m *syntheticMember, server int) {
	if s.isConnected(m.server, server) {
		s.changeRoster(m, server, m.leaveReason)
	}
}

func (s *syntheticCall) changeRoster(m *syntheticMember, server int, reason pb.LeaveReason) {
	isListed := reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	if m.isListed[server] == isListed {
		return
	}
	m.isListed[server] = isListed
	s.addRecord(syntheticPartCount, server, record{kind: recordServerChange, membership: m.id, reason: reason})
	kind, countChange, observers := recordRosterRemoval, -1, s.residentSenders[server]
	if isListed {
		kind, countChange = recordRosterAddition, 1
	}
	s.memberCounts[server] += countChange
	if m.isSender {
		observers = s.residents[server]
	}
	for _, observer := range observers {
		s.addDeviceRecord(observer, record{kind: kind, membership: m.id, reason: reason})
	}
	for _, sender := range s.residentSenders[server] {
		for _, generation := range sender.generations {
			if isListed {
				s.shareKey(sender, generation, []*syntheticMember{m})
			}
		}
	}
}

// getKeyIndex ratchets every second.
func (s *syntheticCall) getKeyIndex(generation uint64) uint64 {
	return generation<<16 + uint64(s.now/time.Second)
}

func (s *syntheticCall) shareKey(sender *syntheticMember, generation uint64, candidates []*syntheticMember) {
	keyIndex := s.getKeyIndex(generation)
	var recipients []check.MembershipID
	for _, m := range candidates {
		if m != sender && sender.isRunning && m.isListed[sender.server] && m.leaveReason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			recipients = append(recipients, m.id)
			s.scheduleTask(s.drawTime(500*time.Millisecond), func() {
				s.addDeviceRecord(m, record{kind: recordKeyReceived, membership: sender.id, keyIndex: keyIndex})
			})
		}
	}
	s.addDeviceRecord(sender, record{kind: recordKeysEncrypted, keyIndex: keyIndex, memberships: recipients})
}

func (s *syntheticCall) rotateKey(sender *syntheticMember) {
	generation := uint64(s.now / time.Second)
	sender.generations = append(sender.generations, generation)
	for server, residents := range s.residents {
		if s.isConnected(sender.server, server) {
			s.shareKey(sender, generation, residents)
		}
	}
	s.scheduleTask(s.now+time.Second, func() { sender.generations = []uint64{generation} })
}

func (s *syntheticCall) sendFrame(sender *syntheticMember) {
	if len(sender.generations) > 0 {
		frame := check.Frame{Sender: sender.id, KeyIndex: s.getKeyIndex(sender.generations[0]), SentAt: s.now, EncryptedAt: s.now}
		s.addDeviceRecord(sender, record{kind: recordFrameSent, frame: frame})
	}
}

func (s *syntheticCall) listMemberIDs(server int) (ids []check.MembershipID) {
	for _, m := range s.members {
		if m.isListed[server] {
			ids = append(ids, m.id)
		}
	}
	return ids
}

func (s *syntheticCall) scheduleFault(f fault.Interval) {
	updateAll := func(at time.Duration, update func(m *syntheticMember, server int)) {
		s.scheduleTask(at, func() {
			for server := range s.residents {
				for home, residents := range s.residents {
					if slices.Contains(f.Servers, server) != slices.Contains(f.Servers, home) {
						s.scheduleWhenUp(s.drawTime(2*time.Second), server, func() {
							for _, m := range residents {
								update(m, server)
							}
						})
					}
				}
			}
		})
	}
	if f.End > f.Start+syntheticExpiryDelay+2*time.Second {
		updateAll(f.Start+syntheticExpiryDelay, func(m *syntheticMember, server int) {
			s.changeRoster(m, server, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)
		})
	}
	updateAll(f.End, s.updateServer)
	if f.Kind != scenario.FaultKill {
		return
	}
	for _, server := range f.Servers {
		addAll := func(kinds ...recordKind) {
			for _, m := range s.residents[server] {
				for _, kind := range kinds {
					s.addDeviceRecord(m, record{kind: kind})
				}
			}
		}
		s.scheduleTask(f.Start, func() {
			s.addRecord(syntheticPartCount, server, record{kind: recordServerStreamBreak})
			addAll(recordDisconnect)
		})
		s.scheduleTask(f.End-syntheticTick, func() {
			s.addRecord(syntheticPartCount, server, record{kind: recordServerSnapshot, memberships: s.listMemberIDs(server)})
			addAll(recordConnect, recordSnapshot)
		})
	}
}
