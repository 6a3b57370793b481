package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/admission"
)

// joinWithDecisionTime returns a device of user whose membership has a pb.Expiry.LastJoin.
func (s *testServer) joinWithDecisionTime(user, roomID string) *testDevice {
	device := s.join(user, roomID)
	time.Sleep(time.Second)
	device.publicKey = append([]byte{^device.publicKey[0]}, device.publicKey[1:]...)
	message := device.newJoin(false)
	message.GetJoin().DecidedAtUs = time.Now().UnixMicro()
	device.send(message)
	time.Sleep(time.Second)
	return device
}

// expectJoinTimeCount checks how many of the device's Expiry rows have the time of a join.
func (d *testDevice) expectJoinTimeCount(step string, expected int) {
	lastJoinKey, deviceKey := admission.ComputeLastJoinKey(d.roomID, d.userID, "phone"), admission.ComputeDeviceKey(d.roomID, d.userID, "phone")
	rowCount := 0
	for _, key := range [][]byte{lastJoinKey[:], deviceKey[:]} {
		row := must(d.server.engine.options.Store.FindExpiry(key))
		if row.GetLastJoin() != nil {
			rowCount++
		}
	}
	if rowCount != expected {
		d.server.federation.t.Errorf("%s: %d rows have a join time, expected %d", step, rowCount, expected)
	}
}

func TestErasureDeletesTheJoinTimeOfAnExpiredStay(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		f.setRetention(nil)
		a := f.servers["a"]
		visitor := a.joinWithDecisionTime("zoe", a.createRoom())
		visitor.expireLease()
		visitor.expectJoinTimeCount("before the erasure", 1)
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		visitor.expectJoinTimeCount("after the erasure", 0)
		visitor.verifyRejoinAfterExpiry()
	})
}

func TestReplayedErasureDeletesJoinTimes(t *testing.T) {
	for name, isLiveInBackup := range map[string]bool{"ended stay": false, "live stay": true} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				f.setRetention(nil)
				a := f.servers["a"]
				visitor := a.joinWithDecisionTime("zoe", a.createRoom())
				if !isLiveInBackup {
					visitor.expireLease()
				}
				rollBack := a.prepareRollback()
				records := a.loseRecords(func() { a.eraseUser("zoe"); time.Sleep(10 * time.Second) })
				rollBack()
				must(0, a.engine.Replay(records...))
				time.Sleep(time.Minute)
				visitor.expectJoinTimeCount("after the replay", 0)
			})
		})
	}
}

func TestReplayedJoinOfAnErasedStayRestoresNoJoinTime(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		f.setRetention(nil)
		a := f.servers["a"]
		roomID := a.createRoom()
		var visitor *testDevice
		records := a.loseRecords(func() { visitor = a.joinWithDecisionTime("zoe", roomID); visitor.expireLease() })
		a.replayLate(records...)
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		a.replayLate(records...)
		time.Sleep(10 * time.Second)
		visitor.expectJoinTimeCount("after the second replay", 0)
	})
}
