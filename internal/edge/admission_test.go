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

func TestJoinThatWaitedForItsConnectionIsToldOfAnOverloadOnce(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		runCall(t, 0, func(c *testCall) {
			c.addDevice("a")
			c.servers["a"].edge.overload.isOverloaded.Store(isOverloaded)
			joiner := c.newDevice("a", true)
			joiner.openSession()
			join := joiner.newJoin(false)
			join.AgeMs = 5000
			first, second := joiner.session.AdmitJoin(c.Context(), join), joiner.session.AdmitJoin(c.Context(), join)
			if (first != nil) != isOverloaded || second != nil {
				c.Errorf("the attempts returned %v and %v with isOverloaded %t", first, second, isOverloaded)
			}
		})
	}
}

func TestJoinBeforeTheRostersGetsTheShortestHintInAnOverload(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		runCall(t, 0, func(c *testCall) {
			c.addDevice("a")
			own := c.servers["a"].edge
			own.overload.isOverloaded.Store(isOverloaded)
			own.link.Load().isSynchronized.Store(false)
			refusals := c.admitJoins(100)
			if (len(refusals) == 100) != isOverloaded || (isOverloaded && int64(refusals[99].RetryAfterMs) != minRetryDelay.Milliseconds()) {
				c.Errorf("the refusals are %v with isOverloaded %t", refusals, isOverloaded)
			}
		})
	}
}

func TestOverloadedEdgeQueuesNoJoinBehindUnansweredOnes(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		c.addDevice("a")
		state := &c.servers["a"].edge.overload
		state.isOverloaded.Store(true)
		var waiting []*session
		for range maxUnansweredJoinCount + 1 {
			resumer := c.newDevice("a", true)
			resumer.openSession()
			open := resumer.session
			open.setJoining(true)
			waiting = append(waiting, open)
		}
		shedCount := len(c.admitJoins(1))
		waiting[0].Close()
		if laterShedCount := len(c.admitJoins(1)); shedCount != 1 || laterShedCount != 0 {
			c.Errorf("%d joins were shed above the limit and %d at it, expected 1 and 0", shedCount, laterShedCount)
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
