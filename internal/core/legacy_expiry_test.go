package core

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/rooms"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// downgradeExpiry reduces the stored Expiry of d to the fields of version 0.2.
func (d *testDevice) downgradeExpiry() {
	engine, key := d.server.engine, admission.ComputeDeviceKey(d.roomID, d.userID, "phone")
	inspectRoom(d.server, d.roomID, func(*rooms.Room) bool {
		expiry := rooms.CallHost{Table: engine.rooms}.FindExpiry(key[:])
		expiry.PredecessorPrefixes, expiry.ControlParents, expiry.FirstJoin, expiry.ObservedHeads = nil, nil, nil, nil
		engine.loop.GetWrites().PutExpiry(expiry)
		return true
	})
	time.Sleep(time.Second)
}

// In a legacyExpiryCase, a removal of the phone precedes the expired membership, unless omitsEarlierRemoval is set.
type legacyExpiryCase struct {
	omitsEarlierRemoval bool

	laterRemoval *pb.RemoveFromCallRequest
	// isRejoin means that version 0.2 admitted the expired membership as a rejoin, despite the removal.
	isRejoin bool
	// hasReload restarts the age of the user's decision.
	hasReload bool
	expected  pb.LeaveReason
}

func TestExpiryOfVersion02IsOrderedAgainstDeviceRemovals(t *testing.T) {
	const removed = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	runLegacyExpiryCases(t, map[string]legacyExpiryCase{
		"removal of the device":   {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b", DeviceId: "phone"}, expected: removed},
		"removal before a reload": {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b", DeviceId: "phone"}, hasReload: true, expected: removed},
		"removal of the user":     {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b"}, expected: removed},
		"end of the call":         {laterRemoval: &pb.RemoveFromCallRequest{}, expected: pb.LeaveReason_LEAVE_REASON_CALL_ENDED},
		"ignored removal":         {isRejoin: true, expected: removed},
	})
}

// An earlier removal refuses the rejoin by itself, so only these cases show that the later decision is the cause.
func TestExpiryOfVersion02RefusesARejoinOnlyAfterItsRemoval(t *testing.T) {
	const removed = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	cases := map[string]legacyExpiryCase{
		"no later decision":         {},
		"removal of another device": {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b", DeviceId: "laptop"}},
		"removal of the device":     {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b", DeviceId: "phone"}, expected: removed},
		"removal before a reload":   {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b", DeviceId: "phone"}, hasReload: true, expected: removed},
		"removal of the user":       {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b"}, expected: removed},
	}
	for name, testCase := range cases {
		testCase.omitsEarlierRemoval = true
		cases[name] = testCase
	}
	runLegacyExpiryCases(t, cases)
}

func runLegacyExpiryCases(t *testing.T, cases map[string]legacyExpiryCase) {
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
				decidedAt := time.Now()
				time.Sleep(2 * time.Second)
				if !testCase.omitsEarlierRemoval {
					must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", "phone"))
				}
				if time.Sleep(2 * time.Second); !testCase.isRejoin {
					decidedAt = time.Now()
				}
				expired := b.join("u", roomID)
				expired.expireLease()
				expired.downgradeExpiry()
				if removal := testCase.laterRemoval; removal != nil {
					must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", removal.UserId, removal.DeviceId))
				}
				b.restart()
				if time.Sleep(15 * time.Second); testCase.hasReload {
					decidedAt = time.Now()
				}
				next := &testDevice{server: b, userID: "@u:b", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
				rand.Read(next.publicKey)
				next.previousPublicKey, next.ageMs = expired.publicKey, uint32(time.Since(decidedAt).Milliseconds()+1)
				next.connect(false)
				time.Sleep(time.Second)
				must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", "tablet")) // It makes b check the rejoin again.
				time.Sleep(10 * time.Second)
				if actual := next.getView().endReason; actual != testCase.expected {
					f.t.Fatalf("the rejoin has the end reason %v, expected %v", actual, testCase.expected)
				}
				if testCase.expected == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
					f.expectRoster(roomID, abc[:2], "@u:b")
				}
			})
		})
	}
}

func TestOutlastedCallEndForbidsNoRejoinAfterAnUpgrade(t *testing.T) {
	for _, isDowngraded := range []bool{false, true} {
		runFederation(t, abc[:2], func(f *testFederation) {
			a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
			a.isolate()
			must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
			time.Sleep(10 * time.Second)
			device := b.join("u", roomID)
			time.Sleep(time.Second)
			f.connect("a", "b")
			time.Sleep(10 * time.Second)
			device.expireLease()
			inspectRoom(b, roomID, func(*rooms.Room) bool {
				key := admission.ComputeDeviceKey(roomID, device.userID, "phone")
				if expiry := (rooms.CallHost{Table: b.engine.rooms}).FindExpiry(key[:]); isDowngraded { // Builds before release 0.3 wrote neither list.
					expiry.ObservedHeads, expiry.FirstJoin = nil, &pb.FirstJoin{}
					b.engine.loop.GetWrites().PutExpiry(expiry)
				}
				return true
			})
			device = device.rejoinAfterEnd()
			time.Sleep(10 * time.Second)
			if actual := device.getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
				f.t.Errorf("with isDowngraded %v, the rejoin has the end reason %v, expected none", isDowngraded, actual)
			}
		})
	}
}

func TestRefusedRejoinsAddAMissingBaselineOnce(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		device := a.join("u", roomID)
		device.expireLease()
		key, host := admission.ComputeDeviceKey(roomID, device.userID, "phone"), rooms.CallHost{Table: a.engine.rooms}
		inspectRoom(a, roomID, func(*rooms.Room) bool {
			expiry := host.FindExpiry(key[:])
			expiry.ObservedHeads, expiry.FirstJoin = nil, &pb.FirstJoin{}
			a.engine.loop.GetWrites().PutExpiry(expiry)
			return true
		})
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		var idCounts []int
		for range 3 {
			if reason := device.rejoinAfterEnd().getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
				t.Fatalf("the rejoin has the end reason %v, expected LEAVE_REASON_CALL_ENDED", reason)
			}
			idCounts = append(idCounts, inspectRoom(a, roomID, func(*rooms.Room) int { return len(admission.ListBaselineIDs(host.FindExpiry(key[:]))) }))
		}
		if idCounts[0] == 0 || idCounts[2] != idCounts[0] {
			t.Errorf("the baseline has %v IDs after each rejoin, expected a constant positive number", idCounts)
		}
	})
}
