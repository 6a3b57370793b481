package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P3: after the disk loss, only the witness has the leave, and it resumes after the server is ready.
func TestServerListsNoLeaverBeforeItsWitnessResumes(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		witness, leaver, b := f.join(serverA, "witness"), f.join(serverA, "leaver"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(witness, leaver, b))
		f.cutServer(serverA)
		leaver.hangUp()
		f.waitUntil(time.Second, func() error {
			if witness.countChanges(client.MemberRemoved, "leaver") == 0 {
				return errors.New("the witness has not removed the leaver")
			}
			return nil
		})
		witness.disconnect()
		f.restartServer(serverA, func(s *Server) error { time.Sleep(6 * time.Second); return s.WipeData() })
		for _, mirror := range f.Servers[serverB:] {
			f.Network.Heal(mirror.Name, f.Servers[serverA].Name)
		}
		f.requireNoError(f.Servers[serverA].WaitUntilReady(5 * time.Second))
		time.Sleep(time.Second)
		rosterBeforeResume, err := f.readRoster(witness)
		if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			f.requireNoError(err)
		}

		// The report ends the membership before the 9 s of the grace period do.
		f.Network.HealAll()
		f.waitUntil(4*time.Second, func() error { return f.verifyRosters(witness, b) })
		if slices.Contains(rosterBeforeResume, "leaver") {
			f.Errorf("the server listed the leaver before the witness resumed: roster %v", rosterBeforeResume)
		}
	})
}

// P6: the report has no proof.
func TestFalseDepartureReportAfterADiskLossEndsNoMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a := f.join(serverA, "a")
		f.restartServer(serverA, (*Server).WipeData)
		f.requireNoError(f.Servers[serverA].WaitUntilReady(5 * time.Second))
		report := f.newJoin(0)
		report.GetJoin().IsResume, report.GetJoin().DepartedPrefixes = true, []uint64{a.GetMembershipID().GetPrefix()}
		f.requireNoError(f.connectRawDevice(serverA, "reporter").send(report))
		time.Sleep(limits.LeaseDelay)
		f.requireSameMembership(a)
	})
}
