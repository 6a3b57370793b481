package edge

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	hangUp = pb.LeaveReason_LEAVE_REASON_HANG_UP
	ban    = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
)

func TestChangesBehindAFullSocketCostOneFrame(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		reader, leaver := c.addDevice("a"), c.addDevice("b")
		reader.setBlocked(true)
		frameCount := len(reader.getView().frames)
		c.removeDevice(leaver, hangUp)
		for range 10 {
			c.removeDevice(c.addDevice("b"), hangUp)
		}
		last := c.addDevice("b")
		reader.setBlocked(false)
		view := reader.waitForView(0)
		if count, expected := len(view.frames)-frameCount, []string{reader.entry.UserId, last.entry.UserId}; count != 1 || !slices.Equal(view.listUsers(), expected) {
			c.Errorf("%d frames gave the roster %v, expected 1 and %v", count, view.listUsers(), expected)
		}
	})
}

func TestUrgencyFollowsNeedInALargeCall(t *testing.T) {
	for name, test := range map[string]struct {
		change                     func(c *testCall, present *testDevice)
		senderDelay, listenerDelay time.Duration
	}{
		"a listener joins": {func(c *testCall, _ *testDevice) {
			c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{c.newDevice("b", false).entry}})
		}, 0, idleDelay},
		"a member hangs up":  {func(c *testCall, present *testDevice) { c.removeDevice(present, hangUp) }, removalDelay, idleDelay},
		"a member is banned": {func(c *testCall, present *testDevice) { c.removeDevice(present, ban) }, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runCall(t, 0, func(c *testCall) {
				listeners, sender := c.addDevices("a", maxSmallCallSize+2, false), c.addDevice("a")
				count := len(sender.getView().members)
				test.change(c, listeners[1])
				start := time.Now()
				for _, elapsed := range []time.Duration{0, removalDelay, idleDelay} {
					time.Sleep(time.Until(start.Add(elapsed)))
					synctest.Wait()
					for d, delay := range map[*testDevice]time.Duration{sender: test.senderDelay, listeners[0]: test.listenerDelay} {
						if isTold := len(d.getView().members) != count; isTold != (elapsed >= delay) {
							c.Errorf("after %v, isTold of %s is %t, expected the change after %v", elapsed, d.entry.UserId, isTold, delay)
						}
					}
				}
			})
		})
	}
}

func TestListenerGetsASendersEntryAndKeyInOneWrite(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		listeners, joiner := c.addDevices("a", maxSmallCallSize+1, false), c.newDevice("b", true)
		frameCount := len(listeners[0].getView().frames)
		c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{joiner.entry}})
		joiner.connect(false)
		time.Sleep(100 * time.Millisecond)
		joiner.sendBundle(1, 0, listeners...)
		if keys := listeners[0].waitForView(0).keys; len(keys) != 1 {
			c.Errorf("the listener has the keys %v, expected the joiner's at once", keys)
		}
		if count := len(listeners[0].waitForView(time.Minute).frames) - frameCount; count != 1 {
			c.Errorf("the join took %d frames, expected 1", count)
		}
	})
}

func TestDelayedBanCarriesItsArrivalTime(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		sender, banned := c.addDevice("a"), c.addDevice("b")
		sender.setBlocked(true)
		arrivedAt := c.clock.Now()
		c.removeDevice(banned, ban)
		time.Sleep(3 * time.Second)
		sender.setBlocked(false)
		frames := sender.waitForView(0).frames
		if removals := frames[len(frames)-1].Messages[0].GetDelta().GetRemovals(); len(removals) != 1 || clock.Time(removals[0].ArrivedAtUs) != arrivedAt {
			c.Errorf("removals = %v, expected one that arrived at %d", removals, arrivedAt)
		}
	})
}

func TestResumeGetsTheDifferenceOnlyFromAKnownVersion(t *testing.T) {
	for name, test := range map[string]struct {
		prepare      func(c *testCall, d *testDevice)
		isDifference bool
	}{
		"known":           {func(*testCall, *testDevice) {}, true},
		"no version":      {func(_ *testCall, d *testDevice) { d.omitsVersion = true }, false},
		"another replica": {func(_ *testCall, d *testDevice) { d.version.ReplicaId++ }, false},
		"future":          {func(_ *testCall, d *testDevice) { d.version.Counter += 100 }, false},
		"trimmed": {func(c *testCall, _ *testDevice) {
			time.Sleep(changeRetention + time.Second)
			c.publish(&pb.RoomUpdate{})
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runCall(t, 0, func(c *testCall) {
				d, sender, leaver := c.addDevice("a"), c.addDevice("b"), c.addDevice("b")
				d.configure(func() { d.isLosing = true })
				sender.sendBundle(1, 0, d)
				c.removeDevice(leaver, hangUp)
				time.Sleep(time.Second)
				d.disconnect()
				sender.sendBundle(2, 0, d)
				time.Sleep(time.Second)
				test.prepare(c, d)
				frameCount := len(sender.getView().frames)
				d.connect(true)
				view := d.waitForView(time.Second)
				if (view.resumeCount == 1) != test.isDifference || view.resumeCount+view.snapshotCount != 2 {
					c.Errorf("%d differences and %d snapshots, expected isDifference %t", view.resumeCount, view.snapshotCount, test.isDifference)
				}
				if expected := []string{formatKey(sender, 1), formatKey(sender, 2)}; len(view.members) != 2 || !slices.Equal(view.keys, expected) {
					c.Errorf("the roster is %v and the keys are %v, expected 2 members and %v", view.listUsers(), view.keys, expected)
				}
				if count := len(sender.getView().frames) - frameCount; count != 0 {
					c.Errorf("the resume cost another device %d frames", count)
				}
			})
		})
	}
}

// A client without roster_version may ignore a new origin in a delta, and would apply that delta's confirmation to the member.
func TestChangeOfOriginNeedsASnapshotWithoutVersions(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		current, unversioned, missing := c.addDevice("a"), c.addDevice("a"), c.addDevice("b")
		unversioned.omitsVersion = true
		unversioned.resume()
		snapshotCount := unversioned.waitForView(time.Second).snapshotCount
		entry := proto.CloneOf(missing.entry)
		entry.IsUnconfirmed = true
		c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{entry}})
		for d, expected := range map[*testDevice]int{current: 1, unversioned: snapshotCount + 1} {
			view := d.waitForView(time.Second)
			if origin := view.members[d.listHandles(missing)[0]].Origin; origin != unconfirmedOrigin || view.snapshotCount != expected {
				c.Errorf("%s has origin %d after %d snapshots, expected %d after %d", d.entry.UserId, origin, view.snapshotCount, uint32(unconfirmedOrigin), expected)
			}
		}
		frames := unversioned.getView().frames
		if delta := frames[len(frames)-1].Messages[0].GetDelta(); len(delta.GetConfirmations()) > 0 {
			c.Errorf("the delta before the snapshot has confirmations: %v", delta)
		}
	})
}

func TestOriginThatStopsFollowingIsNotRenewed(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d, a := c.addDevice("a"), c.servers["a"]
		c.addDevice("b")
		before := d.getView().confirmedAtByOrigin[2]
		a.applyBatch(&pb.CoreBatch{
			Rooms:    []*pb.RoomUpdate{{RoomId: testRoomID, Origins: []*pb.RoomOrigin{{ServerName: "b", ConfirmedAtUs: before}}}},
			Renewals: []*pb.ServerRenewal{{ServerName: "a", ConfirmedAtUs: int64(c.clock.Now())}, {ServerName: "b", ConfirmedAtUs: int64(c.clock.Now())}},
		})
		d.sendKeepAlive()
		if confirmed := d.waitForView(time.Second).confirmedAtByOrigin; confirmed[2] != before || confirmed[1] <= before {
			c.Errorf("the confirmations are %v, expected origin 2 to stay at %d and origin 1 to advance", confirmed, before)
		}
	})
}

func TestNewCoreResumesTheConnectedDevices(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d, a, omitted := c.addDevice("a"), c.servers["a"], c.addDevice("b")
		d.send(&pb.ClientMessage{RequestId: 7, Body: &pb.ClientMessage_Update{Update: &pb.Update{}}})
		a.link.Close(errors.New("deposed"))
		frames := d.waitForView(time.Second).frames
		if reply := frames[len(frames)-1].Messages[1].GetReply(); reply.GetRequestId() != 7 || reply.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			c.Errorf("the last Reply is %v, expected UNAVAILABLE for request 7", reply)
		}
		a.inputs = nil
		a.connectCore()
		synctest.Wait()
		if len(a.inputs) != 2 || a.inputs[0].GetOpen().GetUserId() != d.entry.UserId || !a.inputs[1].GetRequest().GetJoin().GetIsResume() {
			c.Fatalf("the new core got %v, expected an Open and a resume", a.inputs)
		}
		handles := d.listHandles(d)
		a.applyBatch(&pb.CoreBatch{IsComplete: true, Rooms: []*pb.RoomUpdate{{RoomId: testRoomID, Entries: []*pb.RoomEntry{d.entry}}}})
		view := d.waitForView(time.Second)
		if len(d.listHandles(omitted)) > 0 || !slices.Equal(d.listHandles(d), handles) || view.snapshotCount != 2 || view.closeCause != nil {
			c.Errorf("the roster is %v after %d snapshots and the close %v, expected the device alone under its handle", view.members, view.snapshotCount, view.closeCause)
		}
	})
}

// The devices' rosters are compared with the plain list of members, under a budget that delays most writes.
func TestRandomHistoryConvergesAndNoConfirmationPrecedesARemoval(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runCall(t, 20, func(c *testCall) { playRandomHistory(c, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func playRandomHistory(c *testCall, random *rand.Rand) {
	present := slices.Concat(c.addDevices("a", 4, true), c.addDevices("b", 4, true))
	removedAt, sentKeys := map[string]clock.Time{}, map[*testDevice][]string{}
	for step := range uint64(150) {
		d, other := present[random.IntN(len(present))], present[random.IntN(len(present))]
		switch action := random.IntN(8); {
		case action == 0:
			joiner := c.newDevice(d.server.name, true)
			c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{joiner.entry}})
			joiner.connect(false)
			present = append(present, joiner)
		case action == 1 && len(present) > 2:
			removedAt[d.entry.UserId] = c.clock.Now()
			c.removeDevice(d, hangUp)
			present = slices.DeleteFunc(present, func(listed *testDevice) bool { return listed == d })
		case action == 2:
			d.setBlocked(random.IntN(2) == 0)
		case action == 3:
			d.configure(func() { d.isLosing = true })
			time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
			d.resume()
		case action == 4:
			d.sendKeepAlive()
		case len(d.listHandles(other)) > 0:
			d.sendBundle(step, uint32(step), other)
			sentKeys[other] = append(sentKeys[other], formatKey(d, step))
		}
		time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
		synctest.Wait()
		for _, reader := range present {
			reader.configure(func() {
				for _, listed := range reader.members {
					if at, isRemoved := removedAt[listed.UserId]; isRemoved && clock.Time(reader.confirmedAtByOrigin[listed.Origin]) > at {
						c.Errorf("step %d: %s has a confirmation after the removal of %s, but not the removal", step, reader.entry.UserId, listed.UserId)
					}
				}
			})
		}
	}
	var expected []string
	for _, d := range present {
		d.setBlocked(false)
		expected = append(expected, d.entry.UserId)
	}
	slices.Sort(expected)
	time.Sleep(idleDelay + 2*budget.MaxPace)
	for _, d := range present {
		view := d.waitForView(0)
		if !slices.Equal(view.listUsers(), expected) {
			c.Errorf("%s has the roster %v, expected %v", d.entry.UserId, view.listUsers(), expected)
		}
		for _, key := range sentKeys[d] {
			var senderID string
			_, _ = fmt.Sscan(key, &senderID)
			if _, hasLeft := removedAt[senderID]; !hasLeft && !slices.Contains(view.keys, key) {
				c.Errorf("%s lacks the key %q", d.entry.UserId, key)
			}
		}
	}
}

func TestBriefOutageWritesAtOnceOnlyToSendersWithUnconfirmedKeys(t *testing.T) {
	for outage, expectedCount := range map[time.Duration]int{2 * time.Second: 1, 5 * time.Second: 2} {
		runCall(t, 0, func(c *testCall) {
			waiting, idle, remote := c.addDevice("a"), c.addDevice("a"), c.addDevice("b")
			confirm := func(epoch uint32) {
				origin := &pb.RoomOrigin{ServerName: "b", ConfirmedAtUs: int64(waiting.server.edge.options.Clock.Now()), LinkEpoch: epoch}
				waiting.server.applyUpdate(&pb.RoomUpdate{Origins: []*pb.RoomOrigin{origin}})
			}
			confirm(0)
			remote.configure(func() { remote.isLosing = true })
			waiting.sendBundle(1, 1, remote)
			time.Sleep(outage)
			countFrames := func() int { return len(waiting.getView().frames) + len(idle.getView().frames) }
			previousCount := countFrames()
			confirm(1)
			time.Sleep(time.Microsecond)
			promptCount := countFrames() - previousCount
			time.Sleep(relinkSpread)
			if totalCount := countFrames() - previousCount; promptCount != expectedCount || totalCount != 2 {
				c.Errorf("after an outage of %v, %d of %d writes were immediate, expected %d of 2", outage, promptCount, totalCount, expectedCount)
			}
		})
	}
}
