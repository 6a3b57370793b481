package check

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestSettledSetAgreesWithIsSettled(t *testing.T) {
	timeline, err := NewTimeline(TimelineOptions{ServerCount: 2, Faults: []Fault{{Kind: Kill, Servers: []int{1}, Start: 40 * time.Second, End: 45 * time.Second}}})
	if err != nil {
		t.Fatal(err)
	}
	random, settledCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 200 {
		c := NewCall(CallOptions{Timeline: timeline})
		for index := range 6 {
			c.AddDevice(fmt.Sprint(index), "device", index%2).RecordConnect(0)
		}
		for step := range 100 {
			now, d := time.Duration(step)*time.Second, c.devices[random.IntN(len(c.devices))]
			actions := []func(time.Duration){
				d.RecordConnect, func(now time.Duration) { d.RecordDisconnect(now, "EOF") }, d.RecordInterruption, d.RecordResumption, d.RecordLeaveRequest,
				func(now time.Duration) { d.RecordJoinRequest(now, MembershipID{byte(step)}, true) },
				func(now time.Duration) { d.RecordJoinReceipt(now, nil) },
				func(now time.Duration) { d.RecordMembershipEnd(now, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED) },
			}
			if step > 80 {
				actions = append(actions, d.RecordStop, func(now time.Duration) { c.RecordBanRequest(now, d.userID) })
			}
			actions[random.IntN(len(actions))](now)
			for _, at := range []time.Duration{now, now + 1, now - 1, now + time.Second} {
				var expected []settledMember
				for _, m := range c.listMembers() {
					if m.isSettled(timeline, at) {
						expected = append(expected, settledMember{int32(m.index), int32(m.home)})
					}
				}
				if listed := c.listSettledMembers(at); !slices.Equal(listed, expected) {
					t.Fatalf("the settled members at %v are %v, expected %v", at, listed, expected)
				}
				settledCount += len(expected)
			}
		}
	}
	if settledCount == 0 {
		t.Error("no member was ever settled")
	}
}

func TestReceiptSettlesAJoinThatReachesNoServerOfTheRoom(t *testing.T) {
	c := NewCall(newHistory(t, newFault(Partition, 0, 60, 1)).options)
	d := c.AddDevice("bob", "phone", 1)
	d.RecordConnect(0)
	d.RecordJoinRequest(0, MembershipID{1}, true)
	countBefore := len(c.listSettledMembers(20 * time.Second))
	d.RecordJoinReceipt(time.Second, nil)
	if countAfter := len(c.listSettledMembers(20 * time.Second)); countBefore != 0 || countAfter != 1 {
		t.Errorf("%d members are settled without the receipt and %d with it, expected 0 and 1", countBefore, countAfter)
	}
}

func TestRangeArrayAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		array, expected := rangeArray[int]{}, map[int]int{}
		for value := 1; value < 30; value++ {
			index := random.IntN(200)
			if array.get(index) != expected[index] {
				t.Fatalf("element %d is %d, expected %d", index, array.get(index), expected[index])
			}
			*array.getPointer(index), expected[index] = value, value
		}
		if elements := maps.Collect(array.all()); !maps.Equal(elements, expected) {
			t.Fatalf("the elements are %v, expected %v", elements, expected)
		}
	}
}
