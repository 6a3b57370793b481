package edge

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// admitJoins has count new devices on "a" ask for admission at once, and returns the errors of those that are shed.
func (c *testCall) admitJoins(count int) (refusals []*pb.Error) {
	var waiting sync.WaitGroup
	var mutex sync.Mutex
	for range count {
		joiner := c.newDevice("a", true)
		joiner.openSession()
		waiting.Go(func() {
			if err := joiner.session.AdmitJoin(c.Context(), joiner.newJoin(false)); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				refusals = append(refusals, apierror.Encode(err))
			}
		})
	}
	waiting.Wait()
	return refusals
}

func TestJoinIsPricedByItsCallAndShedWithAHint(t *testing.T) {
	const rate, joinCount = 1000, 300
	var admittedCounts []int
	for _, memberCount := range []int{1, 100} {
		runCall(t, rate, func(c *testCall) {
			member := c.addDevices("a", memberCount, true)[0]
			var isMemberShed atomic.Bool
			time.AfterFunc(time.Millisecond, func() { isMemberShed.Store(member.session.AdmitJoin(c.Context(), member.newJoin(false)) != nil) })
			refusals := c.admitJoins(joinCount)
			admittedCounts = append(admittedCounts, joinCount-len(refusals))
			for _, refusal := range refusals {
				if hint := time.Duration(refusal.RetryAfterMs) * time.Millisecond; hint < minRetryDelay || hint > maxRetryDelay || !strings.Contains(refusal.Message, "overloaded") {
					c.Fatalf("the refusal is %v, expected an overload with a hint from %v to %v", refusal, minRetryDelay, maxRetryDelay)
				}
			}
			time.Sleep(time.Second)
			if state := &c.servers["a"].edge.overload; !state.isOverloaded.Load() || isMemberShed.Load() {
				c.Errorf("isOverloaded is %t and isMemberShed is %t, expected true and false", state.isOverloaded.Load(), isMemberShed.Load())
			}
			time.Sleep(overloadLinger)
			if c.servers["a"].edge.overload.isOverloaded.Load() {
				c.Error("the overload outlasted its cause")
			}
		})
	}
	if small, large := admittedCounts[0], admittedCounts[1]; large == 0 || small < 10*large {
		t.Errorf("%d joins of a small call and %d of a large one were admitted, expected a ratio of at least 10", small, large)
	}
}

func TestJoinWaitsForAbsentDevicesWithTheShortestHintBeforeTheRosters(t *testing.T) {
	const rate, joinCount = 1000, 50
	for absentCount, isShed := range map[uint32]bool{3: false, 300: true} {
		runCall(t, rate, func(c *testCall) {
			c.addDevice("a")
			c.servers["a"].edge.link.Load().isSynchronized.Store(false)
			c.servers["a"].applyBatch(&pb.CoreBatch{DeviceCount: 300, AbsentCount: absentCount})
			refusals := c.admitJoins(joinCount)
			if (len(refusals) == joinCount) != isShed || (isShed && int64(refusals[joinCount-1].RetryAfterMs) != minRetryDelay.Milliseconds()) {
				c.Errorf("the refusals are %v with %d absent devices", refusals, absentCount)
			}
		})
	}
}

func TestJoinWaitsForUnansweredResumes(t *testing.T) {
	const rate, resumeCount = 1000, 100
	runCall(t, rate, func(c *testCall) {
		c.addDevice("a")
		var waiting []*session
		for range resumeCount {
			resumer := c.newDevice("a", true)
			resumer.openSession()
			open := resumer.session
			open.join = &pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: resumer.newJoin(true)}}
			open.setJoining(true)
			waiting = append(waiting, open)
		}
		shedCount := len(c.admitJoins(1))
		for _, open := range waiting {
			open.Close()
		}
		if laterShedCount := len(c.admitJoins(1)); shedCount != 1 || laterShedCount != 0 {
			c.Errorf("%d joins were shed behind the resumes and %d after them, expected 1 and 0", shedCount, laterShedCount)
		}
	})
}

func TestOverloadedPeerSlowsOnlyTheRoomsThatItShares(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		runCall(t, 0, func(c *testCall) {
			c.addDevice("a")
			if isShared {
				c.addDevice("b")
			}
			c.servers["a"].applyBatch(&pb.CoreBatch{Renewals: []*pb.ServerRenewal{{ServerName: "b", IsOverloaded: true}}})
			if refusals := c.admitJoins(100); (len(refusals) > 0) != isShared || len(refusals) == 100 {
				c.Errorf("%d of 100 joins were shed with isShared %t", len(refusals), isShared)
			}
			time.Sleep(time.Second)
			if c.servers["a"].edge.overload.isOverloaded.Load() {
				c.Error("the hint made this server report an overload too")
			}
		})
	}
}

// P5.
func TestOverloadedPeerShedsNoJoinThatHasWaited(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		c.addDevice("a")
		c.addDevice("b")
		c.servers["a"].applyBatch(&pb.CoreBatch{Renewals: []*pb.ServerRenewal{{ServerName: "b", IsOverloaded: true}}})
		var joiners sync.WaitGroup
		for range 100 {
			joiner := c.newDevice("a", true)
			joiner.openSession()
			join := joiner.newJoin(false)
			join.AgeMs = 1000
			joiners.Go(func() {
				if err := joiner.session.AdmitJoin(c.Context(), join); err != nil {
					c.Errorf("a join of the age of 1 s failed: %v", err)
				}
			})
		}
		joiners.Wait()
	})
}

func TestFloodOfKeepAlivesCausesFewWrites(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d := c.addDevice("a")
		frameCount := len(d.getView().frames)
		for range 1000 {
			d.sendKeepAlive()
			time.Sleep(time.Millisecond)
		}
		if count, expected := len(d.waitForView(time.Second).frames)-frameCount, int(time.Second/minKeepAliveSpacing); count < expected || count > expected+1 {
			c.Errorf("1,000 keep-alives in 1 s got %d answers, expected %d", count, expected)
		}
	})
}

func TestJoinThatOnlyWaitsForTheCoreReturnsWithinASecond(t *testing.T) {
	const joinCount = 2000
	runCall(t, 0, func(c *testCall) {
		c.addDevice("a")
		packets := c.servers["a"].edge.options.Budget
		packets.SetDeviceCount(1, 0)
		go packets.Run(c.Context())
		time.Sleep(5 * time.Second)
		packets.AddUnansweredResumes(5000)
		refusals := c.admitJoins(joinCount)
		if len(refusals) != joinCount {
			c.Fatalf("%d of %d joins were shed", len(refusals), joinCount)
		}
		for _, refusal := range refusals {
			if refusal.RetryAfterMs > 500 || !strings.Contains(refusal.Message, "overloaded: it has no capacity of the core") {
				c.Fatalf("the refusal is %v, expected the core's shortage with a hint of at most 500 ms", refusal)
			}
		}
	})
}
