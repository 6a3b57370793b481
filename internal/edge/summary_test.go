package edge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// addSummaryListeners joins count listeners on server "a" that ask for a summary.
func (c *testCall) addSummaryListeners(count int) (added []*testDevice) {
	update := &pb.RoomUpdate{Moderators: &pb.Moderators{}}
	for range count {
		d := c.newDevice("a", false)
		d.prefersSummary, added, update.Entries = true, append(added, d), append(update.Entries, d.entry)
	}
	c.publish(update)
	for _, d := range added {
		d.connect(false)
	}
	return added
}

func (c *testCall) setSender(d *testDevice, isSender bool) {
	d.entry = proto.CloneOf(d.entry)
	d.entry.Content.IsSender = isSender
	d.entry.Content.Revision++
	c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{d.entry}})
}

func (v deviceView) listDeltas() (deltas []*pb.RosterDelta) {
	for _, frame := range v.frames {
		for _, message := range frame.Messages {
			if delta := message.GetDelta(); delta != nil {
				deltas = append(deltas, delta)
			}
		}
	}
	return deltas
}

func TestListenerCausesNoWriteToASummary(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		listeners := c.addSummaryListeners(12 * reporterCount)
		c.addDevice("b")
		reader, leaver := listeners[0], listeners[1]
		c.addDevice("b")
		time.Sleep(2 * time.Second)
		frameCount, attemptCount := len(reader.getView().frames), c.writeAttemptCount.Load()

		c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{c.newDevice("b", false).entry, c.newDevice("b", false).entry}})
		c.removeDevice(listeners[2], ban)
		leaver.disconnect()
		c.publish(&pb.RoomUpdate{Removals: []*pb.RoomRemoval{{MembershipId: leaver.id[:], Removal: &pb.Removal{Reason: hangUp, DepartureProof: 7}}}})
		c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{c.newDevice("b", false).entry}})
		if count := len(reader.waitForView(3*time.Second).frames) - frameCount; count > 0 || c.writeAttemptCount.Load()-attemptCount > 2*4 {
			c.Errorf("the changes caused %d frames for a summary and %d attempts in all, expected only one to each of two senders for each of four changes", count, c.writeAttemptCount.Load()-attemptCount)
		}
		reportCount := 0
		for _, listener := range listeners[3:] {
			listener.sendKeepAlive()
			deltas := listener.getView().listDeltas()
			last := deltas[len(deltas)-1]
			if int(last.MemberCount) != len(listeners)+3 {
				c.Fatalf("the answer to a keep-alive is %v, expected the count %d", last, len(listeners)+3)
			}
			if slices.Equal(last.DepartedPrefixes, []uint64{leaver.id.GetPrefix()}) && slices.Equal(last.DepartureProofs, []uint64{7}) {
				reportCount++
			}
		}
		if reportCount < reporterCount || reportCount > 2*reporterCount {
			c.Errorf("%d of %d listeners were told of the departure, expected %d to %d", reportCount, len(listeners), reporterCount, 2*reporterCount)
		}
	})
}

func TestCoreThatNamesNoModeratorsGivesWholeRosters(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		other, d := c.addDevices("b", 1, false)[0], c.newDevice("a", false)
		d.prefersSummary = true
		c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{d.entry}})
		d.connect(false)
		if view := d.waitForView(time.Second); view.summaryCount != 0 || !slices.Contains(view.listUsers(), other.entry.UserId) {
			c.Errorf("the roster is %v with the count %d, expected a whole one", view.listUsers(), view.summaryCount)
		}
	})
}

// The model is the entries themselves. Connections lose frames, so a resume can follow a lost change of the view.
func TestSummaryAgreesWithAModel(t *testing.T) {
	for seed := range uint64(40) {
		runCall(t, 0, func(c *testCall) {
			random := rand.New(rand.NewPCG(seed, 0))
			present, moderators := c.addSummaryListeners(6), []string{}
			listedUntil := map[*testDevice]clock.Time{}
			for step := range 150 {
				d := present[random.IntN(len(present))]
				switch random.IntN(9) {
				case 0:
					added := c.newDevice("a", random.IntN(3) == 0)
					added.prefersSummary, present = true, append(present, added)
					c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{added.entry}})
					added.connect(false)
				case 1:
					if len(present) > 3 {
						c.removeDevice(d, []pb.LeaveReason{hangUp, ban}[random.IntN(2)])
						present = slices.DeleteFunc(present, func(other *testDevice) bool { return other == d })
					}
				case 2:
					c.setSender(d, !d.entry.Content.IsSender && random.IntN(2) == 0)
				case 3:
					moderators = []string{d.entry.UserId}[:random.IntN(2)]
					c.publish(&pb.RoomUpdate{Moderators: &pb.Moderators{UserIds: moderators}})
				case 4:
					d.configure(func() { d.isLosing = true })
				case 5:
					d.resume()
				case 6:
					d.setBlocked(true)
				}
				for _, listed := range present {
					if listed.entry.Content.IsSender || slices.Contains(moderators, listed.entry.UserId) {
						listedUntil[listed] = never
					} else {
						listedUntil[listed] = min(listedUntil[listed], c.clock.Now().Add(summaryRetention))
					}
				}
				time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
				if synctest.Wait(); step%5 > 0 {
					continue
				}
				for _, reader := range present {
					if reader.setBlocked(false); reader.isLosing {
						reader.resume()
					}
				}
				time.Sleep(2 * minKeepAliveSpacing)
				for _, reader := range present {
					reader.sendKeepAlive()
					view := reader.waitForView(0)
					var expected []string
					for _, listed := range present {
						if view.summaryCount == 0 || listed == reader || c.clock.Now() < listedUntil[listed] {
							expected = append(expected, listed.entry.UserId)
						}
					}
					slices.Sort(expected)
					if !slices.Equal(view.listUsers(), expected) || view.summaryCount != 0 && (view.summaryCount != len(present) || reader.entry.Content.IsSender) {
						c.Fatalf("seed %d, step %d: %v has %v with the count %d, expected %v of %d", seed, step, reader.entry, view.listUsers(), view.summaryCount, expected, len(present))
					}
				}
			}
		})
	}
}

func TestFirstKeyOfAnUnmuteIsUrgentOnceInTenSeconds(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		listeners := c.addDevices("b", 4*maxSmallCallSize, false)
		speaker := c.addDevices("a", 1, false)[0]
		for index, isUrgent := range []bool{true, false, false, true} {
			c.setSender(speaker, true)
			view := speaker.waitForView(0)
			if deltas := view.listDeltas(); !view.members[speaker.listHandles(speaker)[0]].IsSender || len(deltas[len(deltas)-1].Confirmations) != 2 {
				c.Fatalf("the last delta is %v, expected the own entry at once, with both confirmations", deltas[len(deltas)-1])
			}
			speaker.sendBundle(uint64(index+1), uint32(index+1), listeners...)
			hasReport := len(speaker.waitForView(2*maxRoundInterval).reports) > index
			if hasKey := slices.Contains(listeners[0].getView().keys, formatKey(speaker, uint64(index+1))); hasKey != isUrgent || hasReport != isUrgent {
				c.Errorf("unmute %d: hasKey is %t and hasReport %t, expected %t", index, hasKey, hasReport, isUrgent)
			}
			time.Sleep(3 * time.Second)
			c.setSender(speaker, false)
			time.Sleep(500 * time.Millisecond)
			// This key's acknowledgement would otherwise delay the next one by getAskSpacing.
			for _, listener := range listeners {
				listener.session.outbox.askedAt = c.clock.Now()
			}
		}
	})
}

func TestDeferredReportOfALargeCallPrecedesTheNextRotation(t *testing.T) {
	for _, canDefer := range []bool{true, false} {
		runCall(t, 0, func(c *testCall) {
			listeners, sender := c.addDevices("b", 2*maxSmallCallSize, false), c.addDevice("a")
			vanished := listeners[0]
			vanished.configure(func() { vanished.isMute = true })
			bundle := sender.newBundle(1, 1, listeners...)
			bundle.GetKeyBundle().CanDeferReport = canDefer
			sender.send(bundle)
			time.Sleep(4 * time.Second)
			for _, listener := range listeners[1:] {
				listener.send(newAcknowledgement(1))
			}
			if reports := sender.waitForView(time.Second).reports; len(reports) > 0 {
				c.Fatalf("the reports after 5 s are %v, expected none", reports)
			}
			reports := sender.waitForView(2 * time.Second).reports
			if (len(reports) == 1) != canDefer || canDefer && !slices.Equal(reports[0].UnconfirmedMembers, sender.listHandles(vanished)) {
				c.Errorf("with can_defer_report %t, the reports after 7 s are %v, expected only a deferred one, with the vanished member", canDefer, reports)
			}
		})
	}
}

// BenchmarkListenerChange is one listener's join and leave on an edge with many listeners, and the round that follows each.
func BenchmarkListenerChange(b *testing.B) {
	for _, prefersSummary := range []bool{false, true} {
		for _, count := range []int{200, 2000, 20_000} {
			b.Run(fmt.Sprintf("summary=%t/listeners=%d", prefersSummary, count), func(b *testing.B) {
				c := newTestCall(b, clock.NewRuntime(), 0)
				home, update := c.servers["a"], &pb.RoomUpdate{Moderators: &pb.Moderators{}}
				for range count {
					d := c.newDevice("a", false)
					d.prefersSummary, d.isCountingOnly, d.isBlocked, update.Entries = prefersSummary, true, true, append(update.Entries, d.entry)
				}
				home.applyUpdate(update)
				r := home.edge.findRoom(testRoomID)
				for _, d := range c.devices {
					d.openSession()
					r.attachSession(d.session, d.id, d.newJoin(false), false, c.clock.Now())
				}
				joiner := c.newDevice("b", false)
				for b.Loop() {
					r.estimateJoinCost(false)
					home.applyUpdate(&pb.RoomUpdate{Entries: []*pb.RoomEntry{joiner.entry}})
					r.runRound()
					home.applyUpdate(&pb.RoomUpdate{Removals: []*pb.RoomRemoval{{MembershipId: joiner.id[:], Removal: &pb.Removal{Reason: hangUp}}}})
					r.runRound()
				}
			})
		}
	}
}
