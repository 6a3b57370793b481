package edge

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const pauseDuration = 14 * time.Second

// pausedClock advances by pauseDuration in simulatePause, while no goroutine runs.
type pausedClock struct {
	clock.Clock
	offset atomic.Int64
}

func (c *pausedClock) Now() clock.Time { return c.Clock.Now().Add(time.Duration(c.offset.Load())) }

func (c *pausedClock) simulatePause() { c.offset.Add(int64(pauseDuration)) }

// hookedConnection calls afterWrite with each frame.
type hookedConnection struct {
	gateway.Connection
	afterWrite func(gateway.Frame)
}

func (c hookedConnection) Write(frame gateway.Frame) {
	c.Connection.Write(frame)
	c.afterWrite(frame)
}

// pausedCall has a viewer on the server "a", and a member of "b" that the test adds and removes.
type pausedCall struct {
	*testCall
	timeSource     *pausedClock
	viewer, leaver *testDevice
}

func runPausedCall(t *testing.T, test func(*pausedCall)) {
	synctest.Test(t, func(t *testing.T) {
		timeSource := &pausedClock{Clock: clock.NewRuntime()}
		c := newTestCall(t, timeSource, 0)
		test(&pausedCall{c, timeSource, c.addDevice("a"), c.newDevice("b", true)})
	})
}

func (c *pausedCall) newFinalizedBatch(updates ...*pb.RoomUpdate) *pb.CoreBatch {
	return &pb.CoreBatch{Rooms: updates, Leases: &pb.LeaseUpdate{AsOfUs: int64(c.clock.Now())}}
}

func (c *pausedCall) newAddition() *pb.CoreBatch {
	return c.newFinalizedBatch(&pb.RoomUpdate{RoomId: testRoomID, Entries: []*pb.RoomEntry{c.leaver.entry}})
}

func (c *pausedCall) newRemoval() *pb.RoomUpdate {
	return &pb.RoomUpdate{RoomId: testRoomID, Removals: []*pb.RoomRemoval{{MembershipId: c.leaver.id[:], Removal: &pb.Removal{Reason: pb.LeaveReason_LEAVE_REASON_HANG_UP}}}}
}

// writeAddition has the leaver written to the viewer, and calls handleWrite during that write.
func (c *pausedCall) writeAddition(handleWrite func(gateway.Frame)) {
	var hasWritten atomic.Bool
	s := c.viewer.session
	s.mutex.Lock()
	s.connection = hookedConnection{s.connection, func(frame gateway.Frame) {
		if !hasWritten.Swap(true) {
			handleWrite(frame)
		}
	}}
	s.mutex.Unlock()
	c.viewer.server.applyBatch(c.newAddition())
	if !c.listsLeaver(c.viewer.waitForView(time.Second)) {
		c.Fatal("the viewer was not sent the addition")
	}
}

func (c *pausedCall) listsLeaver(view deviceView) bool {
	return slices.Contains(view.listUsers(), c.leaver.entry.UserId)
}

func (c *pausedCall) countKeepAliveAnswers() int {
	frameCount := len(c.viewer.getView().frames)
	c.viewer.sendKeepAlive()
	return len(c.viewer.waitForView(time.Second).frames) - frameCount
}

// P3: the first batch after a pause has the leave, but reaches the rooms one after another.
func TestWriteDuringTheFirstBatchAfterAPauseAddsNoDepartedMember(t *testing.T) {
	runPausedCall(t, func(c *pausedCall) {
		addition := c.newAddition()
		c.timeSource.simulatePause()
		c.viewer.server.applyBatch(addition)

		const markedTime = 12345
		otherRoom := &pb.RoomUpdate{RoomId: "!other:a", Origins: []*pb.RoomOrigin{{ServerName: "b", ConfirmedAtUs: markedTime}}}
		var viewDuringBatch deviceView
		c.viewer.server.link.ApplyBatch(c.newFinalizedBatch(otherRoom, c.newRemoval()), func(at clock.Time) clock.Time {
			if at == markedTime {
				c.viewer.sendKeepAlive()
				viewDuringBatch = c.viewer.getView()
			}
			return at
		})
		if len(viewDuringBatch.members) != 1 {
			c.Errorf("during the batch the viewer lists %v, expected only itself", viewDuringBatch.listUsers())
		}
		if view := c.viewer.waitForView(time.Second); len(view.frames) == len(viewDuringBatch.frames) || c.listsLeaver(view) {
			c.Errorf("after the batch the viewer has %d new frames and lists %v, expected an answer and only itself", len(view.frames)-len(viewDuringBatch.frames), view.listUsers())
		}
	})
}

// P3: a device buffers a late addition until the next recent frame, which must therefore have the leave.
func TestLateAdditionIsFollowedByNoFrameFromAStaleReplica(t *testing.T) {
	for name, delayAddition := range map[string]func(*pausedCall){
		"pause during the write": func(c *pausedCall) {
			finalizedAt := c.clock.Now()
			c.writeAddition(func(frame gateway.Frame) {
				if frame.CreatedAt < finalizedAt || frame.CreatedAt > c.clock.Now() {
					c.Errorf("CreatedAt = %d, expected %d to %d", frame.CreatedAt, finalizedAt, c.clock.Now())
				}
				c.timeSource.simulatePause()
			})
		},
		"pause before the socket takes the frame": func(c *pausedCall) {
			c.writeAddition(func(gateway.Frame) { c.viewer.setBlocked(true) })
			c.timeSource.simulatePause()
			c.viewer.setBlocked(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runPausedCall(t, func(c *pausedCall) {
				delayAddition(c)
				if count := c.countKeepAliveAnswers(); count != 0 {
					c.Errorf("the stale replica wrote %d frames, expected 0", count)
				}
				c.viewer.server.applyBatch(c.newFinalizedBatch(c.newRemoval()))
				if c.listsLeaver(c.viewer.waitForView(time.Second)) {
					c.Error("the viewer was not sent the removal")
				}
			})
		})
	}
}

func TestStaleReplicaAnswersKeepAlivesAfterAPunctualAddition(t *testing.T) {
	for _, isSocketFull := range []bool{false, true} {
		runPausedCall(t, func(c *pausedCall) {
			c.writeAddition(func(gateway.Frame) { c.viewer.configure(func() { c.viewer.isBlocked = isSocketFull }) })
			if isSocketFull {
				c.viewer.setBlocked(false)
			}
			c.timeSource.simulatePause()
			if count := c.countKeepAliveAnswers(); count != 1 {
				c.Errorf("isSocketFull %v: the keep-alive got %d answers, expected 1", isSocketFull, count)
			}
		})
	}
}

// P3: the last frame lacks the leave, so it must not end the device's wait.
func TestLastFrameAfterALateAdditionHasItsCreationTime(t *testing.T) {
	runPausedCall(t, func(c *pausedCall) {
		var createdAt, lastCreatedAt clock.Time
		c.writeAddition(func(frame gateway.Frame) {
			createdAt = frame.CreatedAt
			c.timeSource.simulatePause()
		})
		s := c.viewer.session
		s.mutex.Lock()
		s.connection = hookedConnection{s.connection, func(frame gateway.Frame) { lastCreatedAt = frame.CreatedAt }}
		s.mutex.Unlock()
		s.Send(&pb.ServerMessage{Body: &pb.ServerMessage_NodeList{NodeList: &pb.NodeList{}}}, gateway.NoWrite)
		s.Close()
		if lastCreatedAt != createdAt || createdAt == 0 {
			c.Errorf("the last frame has CreatedAt %d, expected %d", lastCreatedAt, createdAt)
		}
	})
}

// P3: a paused device reads the addition and the keep-alive's answer late, so the last frame must not end its wait either.
func TestLastFrameAfterAPauseIsNoNewerThanThePreviousFrame(t *testing.T) {
	runPausedCall(t, func(c *pausedCall) {
		c.writeAddition(func(gateway.Frame) {})
		if count := c.countKeepAliveAnswers(); count != 1 {
			c.Fatalf("the keep-alive got %d answers, expected 1", count)
		}
		pausedAt := c.clock.Now()
		c.timeSource.simulatePause()
		var createdAt clock.Time
		s := c.viewer.session
		s.mutex.Lock()
		s.connection = hookedConnection{s.connection, func(frame gateway.Frame) { createdAt = frame.CreatedAt }}
		s.mutex.Unlock()
		s.Send(&pb.ServerMessage{Body: &pb.ServerMessage_NodeList{NodeList: &pb.NodeList{}}}, gateway.NoWrite)
		s.Close()
		if createdAt == 0 || createdAt > pausedAt {
			c.Errorf("the last frame has CreatedAt %d, expected 1 to %d", createdAt, pausedAt)
		}
	})
}
