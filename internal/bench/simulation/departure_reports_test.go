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

// P3: after the disk loss, only the reporter has the leave, and it resumes after the server is ready.
func TestServerListsNoLeaverBeforeItsReporterResumes(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		reporter, leaver, b := f.join(serverA, "reporter"), f.join(serverA, "leaver"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(reporter, leaver, b))
		f.cutServer(serverA)
		leaver.hangUp()
		f.waitUntil(time.Second, func() error {
			if reporter.countChanges(client.MemberRemoved, "leaver") == 0 {
				return errors.New("the reporter has not removed the leaver")
			}
			return nil
		})
		reporter.disconnect()
		f.restartServer(serverA, func(s *Server) error { time.Sleep(6 * time.Second); return s.WipeData() })
		for _, mirror := range f.Servers[serverB:] {
			f.Network.Heal(mirror.Name, f.Servers[serverA].Name)
		}
		f.requireNoError(f.Servers[serverA].WaitUntilReady(5 * time.Second))
		time.Sleep(time.Second)
		rosterBeforeResume, err := f.readRoster(reporter)
		if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			f.requireNoError(err)
		}

		// The report ends the membership before the 9 s of the grace period do.
		f.Network.HealAll()
		f.waitUntil(4*time.Second, func() error { return f.verifyRosters(reporter, b) })
		if slices.Contains(rosterBeforeResume, "leaver") {
			f.Errorf("the server listed the leaver before the reporter resumed: roster %v", rosterBeforeResume)
		}
	})
}

// P3: no copy of the leave survives, so the server cannot tell the leaver from the member that resumes late (P6).
func TestJoinerIsShownNoMemberWhoseLeaveWasLost(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		early, late, leaver := f.join(serverA, "early"), f.join(serverA, "late"), f.join(serverA, "leaver")
		f.waitUntil(10*time.Second, f.verifyCall(early, late, leaver))
		early.disconnect()
		late.disconnect()
		f.cutServer(serverA)
		leaver.hangUp()
		f.restartServer(serverA, func(s *Server) error { time.Sleep(6 * time.Second); return s.WipeData() })
		f.Network.HealAll()
		late.disconnect()
		f.requireNoError(f.Servers[serverA].WaitUntilReady(5 * time.Second))
		time.AfterFunc(3*time.Second, f.Network.HealAll)

		requestedAt := time.Now()
		joiner := f.join(serverA, "joiner")
		f.waitUntil(10*time.Second-time.Since(requestedAt), f.verifyCall(early, late, joiner))
		if count := joiner.countChanges(client.MemberAdded, "leaver"); count != 0 {
			f.Errorf("the joiner added the leaver %d times, expected 0", count)
		}
		if count := early.countChanges(client.MemberRemoved, "late"); count != 0 {
			f.Errorf("a device removed the member that resumed late %d times, expected 0", count)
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
