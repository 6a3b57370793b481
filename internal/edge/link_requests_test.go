package edge

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// slowCore replaces the core of server "a". It needs requestDuration for each request, acknowledges as a leader does, and answers nothing.
type slowCore struct {
	clock                      clock.Clock
	requestDuration, roundTrip time.Duration

	mutex   sync.Mutex // guards the fields below
	link    *Link
	idleAt  clock.Time
	handled []handledInput
	// namedKeepAlives has the latest of each membership.
	namedKeepAlives map[string]clock.Time
	requestCount    uint64
	// longestWait is that of a request between its arrival and its turn.
	longestWait time.Duration
	// isOverloaded is that of the last batch.
	isOverloaded bool
}

type handledInput struct {
	*pb.SessionInput
	sentAt, handledAt clock.Time
}

func (c *testCall) connectSlowCore(requestDuration, roundTrip time.Duration) *slowCore {
	a, core := c.servers["a"], &slowCore{clock: c.clock, requestDuration: requestDuration, roundTrip: roundTrip, namedKeepAlives: map[string]clock.Time{}}
	a.link.Close(nil)
	core.mutex.Lock()
	defer core.mutex.Unlock()
	a.link = a.edge.Connect(Core{SendBatch: core.receiveBatch, AcknowledgesRequests: true})
	core.link = a.link
	a.applyBatch(&pb.CoreBatch{IsComplete: true, KeepsOmittedRooms: true})
	return core
}

func (core *slowCore) receiveBatch(batch *pb.EdgeBatch) {
	core.mutex.Lock()
	defer core.mutex.Unlock()
	now, link := core.clock.Now(), core.link
	arrivedAt := now.Add(core.roundTrip / 2)
	core.isOverloaded = batch.IsOverloaded
	for _, keepAlive := range batch.DormantKeepAlives {
		core.namedKeepAlives[string(keepAlive.MembershipId)] = clock.Time(keepAlive.KeepAliveAtUs)
	}
	for _, input := range batch.Inputs {
		if input.GetRequest() != nil {
			core.longestWait = max(core.longestWait, core.idleAt.Sub(arrivedAt))
			core.idleAt = max(core.idleAt, arrivedAt).Add(core.requestDuration)
			core.requestCount++
			if count := core.requestCount; count%(MinWindowSize/2) == 0 {
				time.AfterFunc(core.idleAt.Sub(now)+core.roundTrip/2, func() { link.AcknowledgeRequests(count) })
			}
		}
		core.handled = append(core.handled, handledInput{input, now, core.idleAt})
	}
}

func (core *slowCore) listInputs() []handledInput {
	synctest.Wait()
	core.mutex.Lock()
	defer core.mutex.Unlock()
	return slices.Clone(core.handled)
}

func (c *testCall) openDevice() *testDevice {
	d := c.newDevice("a", true)
	d.openSession()
	return d
}

func (d *testDevice) newRequest(requestID uint32, class requestClass) *pb.ClientMessage {
	if class == leaveClass {
		return &pb.ClientMessage{RequestId: requestID, Body: &pb.ClientMessage_Leave{Leave: &pb.Leave{}}}
	}
	join := d.newJoin(class <= expiredResumeClass)
	if class == expiredResumeClass {
		join.LeaseAgeMs = encodeAge(limits.LeaseDelay)
	}
	join.IsRejoin = class == rejoinClass
	return &pb.ClientMessage{RequestId: requestID, Body: &pb.ClientMessage_Join{Join: join}}
}

func (d *testDevice) listRefusals() map[uint32]*pb.Error {
	refusals := map[uint32]*pb.Error{}
	for _, frame := range d.getView().frames {
		for _, message := range frame.Messages {
			if reply := message.GetReply(); reply != nil {
				refusals[reply.RequestId] = reply.GetError()
			}
		}
	}
	return refusals
}

func TestWindowDoesNotLimitACoreThatKeepsUp(t *testing.T) {
	const joinsPerMillisecond, millisecondCount, roundTrip = 12, 500, 10 * time.Millisecond
	runCall(t, 0, func(c *testCall) {
		core := c.connectSlowCore(50*time.Microsecond, roundTrip)
		for range millisecondCount {
			for range joinsPerMillisecond {
				d := c.openDevice()
				d.send(d.newRequest(1, newWorkClass))
			}
			time.Sleep(time.Millisecond)
		}
		requests := slices.DeleteFunc(core.listInputs(), func(input handledInput) bool { return input.GetRequest() == nil })
		if len(requests) != joinsPerMillisecond*millisecondCount {
			c.Fatalf("the core has %d joins, expected %d", len(requests), joinsPerMillisecond*millisecondCount)
		}
		for index, request := range requests {
			wait := request.sentAt.Sub(clock.Time(request.WrittenAtUs))
			if isSettled := index >= 100*joinsPerMillisecond; wait > 3*roundTrip || isSettled && wait > 0 {
				c.Fatalf("join %d has waited %v at the edge", index, wait)
			}
		}
	})
}

// P6.
func TestWaitingResumeExtendsItsLeaseAndHoldsTheGracePeriod(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		core := c.connectSlowCore(time.Second, 0)
		var last *testDevice
		for range 2 * MinWindowSize {
			last = c.openDevice()
			last.send(last.newRequest(1, resumeClass))
		}
		for range 2 {
			writtenAt := c.clock.Now()
			time.Sleep(time.Second)
			core.listInputs()
			if namedAt := core.namedKeepAlives[string(last.id[:])]; namedAt != writtenAt {
				c.Errorf("the membership's last keep-alive is %d, expected %d", namedAt, writtenAt)
			}
			last.sendKeepAlive()
		}
		if !c.servers["a"].edge.overload.hasLateResumes.Load() {
			c.Error("the edge reports no waiting resume")
		}
	})
}

func TestPipelinedRequestsKeepTheirOrderInABoundedQueue(t *testing.T) {
	const requestCount = 500
	runCall(t, 0, func(c *testCall) {
		core, d := c.connectSlowCore(time.Millisecond, 0), c.openDevice()
		for index := range requestCount {
			d.send(d.newRequest(uint32(index+1), []requestClass{newWorkClass, leaveClass}[index%2]))
			core.link.mutex.Lock()
			if backlog := core.link.queue.bySession[d.session.number]; backlog != nil && len(backlog.requests) > maxSessionBacklogLength {
				c.Errorf("%d requests wait, expected at most %d", len(backlog.requests), maxSessionBacklogLength)
			}
			core.link.mutex.Unlock()
		}
		time.Sleep(time.Second)
		requests := core.listInputs()[1:]
		isOrdered := slices.IsSortedFunc(requests, func(a, b handledInput) int { return int(a.GetRequest().RequestId) - int(b.GetRequest().RequestId) })
		if len(requests) != requestCount || !isOrdered {
			c.Errorf("the core has %d requests and isOrdered is %t, expected %d in order", len(requests), isOrdered, requestCount)
		}
	})
}

// P6: after a restart, a membership whose device has had no snapshot is only in the lease replica.
func TestRepeatedJoinOfAnUnresumedMemberIsNotShed(t *testing.T) {
	for _, isLeaseLate := range []bool{false, true} {
		runCall(t, 0, func(c *testCall) {
			core := c.connectSlowCore(2*time.Second, 0)
			for range MinWindowSize {
				d := c.openDevice()
				d.send(d.newRequest(1, resumeClass))
			}
			member := c.openDevice()
			join := member.newRequest(1, newWorkClass)
			if isLeaseLate {
				member.send(join)
			}
			member.server.applyBatch(&pb.CoreBatch{DeviceCount: 1 << 20, AbsentCount: 1 << 20, Leases: &pb.LeaseUpdate{Leases: []*pb.Lease{{MembershipId: member.id[:]}}}})
			if !isLeaseLate {
				if err := member.session.AdmitJoin(c.Context(), join.GetJoin()); err != nil {
					c.Fatalf("AdmitJoin: %v", err)
				}
				member.send(join)
			}
			time.Sleep(time.Minute)
			if !slices.ContainsFunc(core.listInputs(), func(input handledInput) bool { return input.GetRequest() == join }) {
				c.Errorf("with isLeaseLate %t, the core has not got the join: %v", isLeaseLate, member.listRefusals())
			}
		})
	}
}

// P5: the rejoin waits 3 s for the core, after 3 s in the network or none.
func TestRejoinIsShedByItsAgeSinceItsDeviceWroteIt(t *testing.T) {
	for _, transitDuration := range []time.Duration{0, 3 * time.Second} {
		runCall(t, 0, func(c *testCall) {
			core := c.connectSlowCore(500*time.Millisecond, 0)
			for range 2 * MinWindowSize {
				d := c.openDevice()
				d.send(d.newRequest(1, resumeClass))
			}
			member := c.openDevice()
			rejoin := member.newRequest(1, rejoinClass)
			if err := member.session.HandleMessage(rejoin, c.clock.Now().Add(-transitDuration)); err != nil {
				c.Fatalf("HandleMessage: %v", err)
			}
			time.Sleep(time.Minute)
			isSent := slices.ContainsFunc(core.listInputs(), func(input handledInput) bool { return input.GetRequest() == rejoin })
			if refusal := member.listRefusals()[1]; isSent != (transitDuration == 0) || isSent == (refusal.GetRetryAfterMs() > 0) {
				c.Errorf("after %v in the network, isSent is %t and the refusal is %v", transitDuration, isSent, refusal)
			}
		})
	}
}

// P6: a late move would displace the connection that its device has kept.
func TestMoveThatWaitsTooLongForTheWindowIsRefused(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		core := c.connectSlowCore(maxMoveAge, 0)
		for range MinWindowSize {
			d := c.openDevice()
			d.send(d.newRequest(1, resumeClass))
		}
		mover := c.openDevice()
		move := mover.newRequest(1, resumeClass)
		move.GetJoin().IsMove = true
		mover.send(move)
		time.Sleep(time.Minute)
		isSent := slices.ContainsFunc(core.listInputs(), func(input handledInput) bool { return input.GetRequest() == move })
		if refusal := mover.listRefusals()[1]; refusal == nil || isSent {
			c.Errorf("the refusal is %v and isSent is %t, expected a refusal at the edge", refusal, isSent)
		}
	})
}

func TestUnprovenRejoinWaitsAmongNewJoins(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		core := c.connectSlowCore(10*time.Millisecond, 0)
		unproven := c.openDevice()
		unproven.send(unproven.newRequest(1, rejoinClass))
		refusal := &pb.ServerMessage{Body: &pb.ServerMessage_Reply{Reply: &pb.Reply{RequestId: 1, Result: &pb.Reply_Error{Error: &pb.Error{}}}}}
		unproven.server.applyBatch(&pb.CoreBatch{Outputs: []*pb.SessionOutput{
			{Session: unproven.session.number, Body: &pb.SessionOutput_Message{Message: refusal}, IsRejoinUnproven: true},
		}})
		for range 3 * MinWindowSize {
			d := c.openDevice()
			d.send(d.newRequest(1, newWorkClass))
		}
		unproven.send(unproven.newRequest(2, rejoinClass))
		time.Sleep(time.Second)
		inputs := core.listInputs()
		if last := inputs[len(inputs)-1]; last.Session != unproven.session.number || !last.IsAdmittedAsNewJoin {
			c.Errorf("the last input is %v, expected the rejoin with is_admitted_as_new_join", last)
		}
	})
}

// offeredRequest is one request of TestRandomBacklogsKeepTheOrderOfClassesAndSessions.
type offeredRequest struct {
	device    *testDevice
	message   *pb.ClientMessage
	class     requestClass
	writtenAt clock.Time
	// handled is nil unless the core has got the request.
	handled *handledInput
}

func TestRandomBacklogsKeepTheOrderOfClassesAndSessions(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runCall(t, 0, func(c *testCall) { runRandomBacklog(c, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

// runRandomBacklog offers 2 to 10 times the requests that the core can handle.
func runRandomBacklog(c *testCall, random *rand.Rand) {
	const requestCount = 600
	requestDuration, roundTrip := time.Millisecond<<random.IntN(7), time.Duration(random.IntN(100))*time.Millisecond
	core, spacing := c.connectSlowCore(requestDuration, roundTrip), requestDuration/time.Duration(2+random.IntN(9))
	var open []*testDevice
	var offered []*offeredRequest
	requestCounts := map[*testDevice]int{}
	for requestID := uint32(1); requestID <= requestCount; requestID++ {
		if len(open) == 0 || random.IntN(4) > 0 {
			open = append(open, c.openDevice())
		}
		index := len(open) - 1 - random.IntN(min(len(open), 2))
		d, class := open[index], min(requestClass(random.IntN(7)), newWorkClass)
		offered = append(offered, &offeredRequest{device: d, message: d.newRequest(requestID, class), class: class, writtenAt: c.clock.Now()})
		d.send(offered[len(offered)-1].message)
		if requestCounts[d]++; random.IntN(10) == 0 {
			d.disconnect()
			open = slices.Delete(open, index, index+1)
		}
		time.Sleep(spacing)
	}
	time.Sleep(requestCount*(requestDuration+roundTrip/MinWindowSize*2) + maxRequestWaits[rejoinClass] + time.Second)

	lastRequestIDs, isOpen := map[uint64]uint32{}, map[uint64]bool{}
	for _, input := range core.listInputs() {
		if isOpen[input.Session] == (input.GetOpen() != nil) {
			c.Fatalf("the core got %v while the session's state was isOpen=%t", input, isOpen[input.Session])
		}
		isOpen[input.Session] = input.GetClose() == nil
		if request := input.GetRequest(); request != nil {
			if request.RequestId <= lastRequestIDs[input.Session] {
				c.Fatalf("the core got request %d after request %d of its session", request.RequestId, lastRequestIDs[input.Session])
			}
			lastRequestIDs[input.Session], offered[request.RequestId-1].handled = request.RequestId, &input
		}
	}
	if limit := max(2*(targetCoreDelay+requestDuration*MinWindowSize/2)+roundTrip, MinWindowSize*requestDuration); core.longestWait > limit {
		c.Errorf("a request waited %v at the core, expected at most %v", core.longestWait, limit)
	}
	if queue := &core.link.queue; !queue.isEmpty() {
		c.Errorf("%d sessions still wait", len(queue.bySession))
	}
	for _, request := range offered {
		d := request.device
		refusal, isConnected := d.listRefusals()[request.message.RequestId], slices.Contains(open, d)
		switch {
		case isOpen[d.session.number] != isConnected:
			c.Fatalf("the core's session is open: %t, expected %t", !isConnected, isConnected)
		case request.handled != nil && refusal != nil:
			c.Fatalf("%v was handled and refused", request.message)
		case request.handled == nil && (request.class <= resumeClass || isConnected && refusal == nil):
			c.Fatalf("%v was lost", request.message)
		case request.handled != nil && request.class >= rejoinClass && requestCounts[d] == 1 &&
			request.handled.sentAt.Sub(request.writtenAt) > maxRequestWaits[request.class]+overloadCheckInterval:
			c.Fatalf("%v has waited %v without a retry hint", request.message, request.handled.sentAt.Sub(request.writtenAt))
		case refusal == nil:
		case request.class < rejoinClass, requestCounts[d] == 1 && !strings.Contains(refusal.Message, "has waited"):
			c.Fatalf("%v was refused: %v", request.message, refusal)
		case refusal.RetryAfterMs == 0 || int64(refusal.RetryAfterMs) > maxRetryDelay.Milliseconds() || !strings.Contains(refusal.Message, "overloaded"):
			c.Fatalf("the refusal is %v, expected an overload with a hint of at most %v", refusal, maxRetryDelay)
		case request.class == rejoinClass && requestCounts[d] == 1 && int64(refusal.RetryAfterMs) > maxRetryHints[rejoinClass].Milliseconds():
			c.Fatalf("the refusal of a rejoin is %v, expected a hint of at most %v", refusal, maxRetryHints[rejoinClass])
		}
	}
	// A request that is the only one of its session passes every lower class.
	offered = slices.DeleteFunc(offered, func(request *offeredRequest) bool { return request.handled == nil || requestCounts[request.device] > 1 })
	for _, higher := range offered {
		for _, lower := range offered {
			if higher.class < lower.class && higher.writtenAt < lower.handled.sentAt && lower.handled.handledAt < higher.handled.handledAt {
				c.Fatalf("%v has passed %v", lower.message, higher.message)
			}
		}
	}
}

func TestRetryHintsFollowTheRateOfTheCore(t *testing.T) {
	const requestDuration, joinCount = 20 * time.Millisecond, 300
	runCall(t, 0, func(c *testCall) {
		core := c.connectSlowCore(requestDuration, 0)
		for range joinCount {
			d := c.openDevice()
			d.send(d.newRequest(1, newWorkClass))
		}
		time.Sleep(maxRequestWaits[newWorkClass] + 2*overloadCheckInterval)
		var hints []time.Duration
		for _, d := range c.devices {
			if refusal := d.listRefusals()[1]; refusal != nil {
				hints = append(hints, time.Duration(refusal.RetryAfterMs)*time.Millisecond)
			} else if !slices.ContainsFunc(core.listInputs(), func(input handledInput) bool {
				return bytes.Equal(input.GetRequest().GetJoin().GetPublicKey(), d.entry.Content.PublicKey)
			}) {
				c.Fatalf("the join of %s was neither sent nor shed", d.entry.UserId)
			}
		}
		if len(hints) == 0 {
			c.Fatal("no join was shed")
		}
		if spread, expected := slices.Max(hints)-slices.Min(hints), time.Duration(len(hints))*requestDuration/2; spread < expected*2/3 || spread > expected*3/2 {
			c.Errorf("%d hints are spread over %v, expected about %v", len(hints), spread, expected)
		}
	})
}

func TestJoinsWaitLongerWhileTheCoreAdoptsItsRooms(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		c.connectSlowCore(20*time.Millisecond, 0)
		c.servers["a"].link.ApplyBatch(&pb.CoreBatch{HasDeferredRooms: true, Leases: &pb.LeaseUpdate{}}, func(at clock.Time) clock.Time { return at })
		for range 400 {
			d := c.openDevice()
			d.send(d.newRequest(1, newWorkClass))
		}
		isShed := func(d *testDevice) bool { return d.listRefusals()[1] != nil }
		time.Sleep(maxRequestWaits[rejoinClass] - overloadCheckInterval)
		isShedEarly := slices.ContainsFunc(c.devices, isShed)
		time.Sleep(3 * overloadCheckInterval)
		if isShedLate := slices.ContainsFunc(c.devices, isShed); isShedEarly || !isShedLate {
			c.Errorf("a join was shed before %v: %v, and after it: %v; expected false and true", maxRequestWaits[rejoinClass], isShedEarly, isShedLate)
		}
	})
}

func TestCoreIsToldOfTheOverloadWhileRequestsWait(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		core := c.connectSlowCore(20*time.Millisecond, 0)
		time.Sleep(overloadLinger)
		expectAfterJoins := func(joinCount int, delay time.Duration, isExpected bool) {
			for range joinCount {
				d := c.openDevice()
				d.send(d.newRequest(1, newWorkClass))
			}
			time.Sleep(delay)
			synctest.Wait()
			core.mutex.Lock()
			defer core.mutex.Unlock()
			if core.isOverloaded != isExpected {
				c.Errorf("%v after %d joins, is_overloaded is %t, expected %t", delay, joinCount, core.isOverloaded, isExpected)
			}
		}
		expectAfterJoins(300, overloadRequestWait-overloadCheckInterval, false)
		expectAfterJoins(0, overloadRequestWait, true)
		time.Sleep(maxRequestWaits[newWorkClass] + overloadLinger)
		expectAfterJoins(1, time.Second, false)
	})
}

// The edge refuses a move that is older than maxMoveAge, which the repetition of a membership to a new leader usually is.
func TestResumeOfAMovedDeviceIsNoMove(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		moved := c.addDevice("a").session
		moved.mutex.Lock()
		defer moved.mutex.Unlock()
		moved.attachedJoin.IsMove = true
		if resume := moved.createResume(); resume.IsMove || !resume.IsResume {
			c.Errorf("is_move is %t and is_resume is %t, expected a plain resume", resume.IsMove, resume.IsResume)
		}
	})
}

// P5: a start's finalisations delay each acknowledgement, although a resume costs the core almost nothing.
func TestCheapResumesPassACoreThatAcknowledgesLate(t *testing.T) {
	const resumeWindowSize, resumeCount = 100, 250
	runCall(t, 0, func(c *testCall) {
		a, core := c.servers["a"], c.connectSlowCore(time.Hour, 0)
		sendRequests := func(count int, class requestClass) {
			for range count {
				d := c.openDevice()
				d.send(d.newRequest(uint32(class)+1, class))
			}
		}
		expectCounts := func(expected [requestClassCount]int) {
			c.Helper()
			var counts [requestClassCount]int
			for _, input := range core.listInputs() {
				if request := input.GetRequest(); request != nil {
					counts[request.RequestId-1]++
				}
			}
			if counts != expected {
				c.Fatalf("the core has %v requests by class, expected %v", counts, expected)
			}
		}
		sendRequests(resumeCount, resumeClass)
		sendRequests(1, expiredResumeClass)
		sendRequests(1, newWorkClass)
		sendRequests(2*MinWindowSize, leaveClass)
		expectCounts([requestClassCount]int{resumeClass: MinWindowSize})
		a.applyBatch(&pb.CoreBatch{DeviceCount: 1, ResumeWindowSize: resumeWindowSize})
		expectCounts([requestClassCount]int{resumeClass: resumeWindowSize})
		// The leaves get the slots that this frees, although more resumes than that are still in flight.
		time.Sleep(2 * maxRoundTrip)
		a.link.AcknowledgeRequests(MinWindowSize)
		expectCounts([requestClassCount]int{leaveClass: MinWindowSize, resumeClass: resumeWindowSize})
	})
}

// The update precedes its connection's leave, and so is first among the waiting leaves.
func TestResumesDelayNoLeaveThatFollowsAnUpdate(t *testing.T) {
	const resumeWindowSize = 100
	runCall(t, 0, func(c *testCall) {
		a, core := c.servers["a"], c.connectSlowCore(time.Hour, 0)
		a.applyBatch(&pb.CoreBatch{DeviceCount: 1, ResumeWindowSize: resumeWindowSize})
		for range 2 * resumeWindowSize {
			d := c.openDevice()
			d.send(d.newRequest(1, resumeClass))
		}
		first, second := c.openDevice(), c.openDevice()
		first.send(&pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Update{Update: &pb.Update{}}})
		first.send(first.newRequest(2, leaveClass))
		second.send(second.newRequest(1, leaveClass))
		time.Sleep(2 * maxRoundTrip)
		a.link.AcknowledgeRequests(MinWindowSize)
		leaveCount := 0
		for _, input := range core.listInputs() {
			if input.GetRequest().GetLeave() != nil {
				leaveCount++
			}
		}
		if leaveCount != 2 {
			c.Errorf("the core has %d leaves, expected 2", leaveCount)
		}
	})
}
