package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (d *device) verifyRemovedByOperator() error {
	removal, _ := errors.AsType[*client.RemovedError](d.GetState().Err)
	if removal == nil || removal.Reason != pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED || removal.Denial.Cause != pb.DenialCause_DENIAL_CAUSE_REMOVED_BY_OPERATOR {
		return fmt.Errorf("device %s has the state %+v, expected a removal by the operator", d.id, d.GetState())
	}
	return nil
}

// disconnectFromNodes is disconnect for a server of any number of nodes.
func (d *device) disconnectFromNodes() {
	d.host.Crash()
	for _, node := range d.fixture.Servers[d.server].Nodes {
		d.fixture.Network.Cut(d.hostName, node.Name)
	}
}

// verifyEndOfLocalCall ends the call on serverA while its devices are connected, disconnected, expired and joining. interrupt follows.
func (f *fixture) verifyEndOfLocalCall(interrupt func(), keepsPendingJoins bool) {
	f.createRoom()
	remote, connected, offline, expired := f.join(serverB, "remote"), f.join(serverA, "connected"), f.join(serverA, "offline"), f.join(serverA, "expired")
	removed := []*device{connected, offline, expired}
	expired.disconnectFromNodes()
	time.Sleep(30 * time.Second)
	offline.disconnectFromNodes()
	if keepsPendingJoins {
		pending := f.startDevice(deviceOptions{server: serverA, id: "pending"})
		pending.disconnectFromNodes()
		removed = append(removed, pending)
	}
	time.Sleep(time.Second)
	response, err := f.newAdminClient(serverA).Admin.EndLocalCall(f.Context(), &pb.EndLocalCallRequest{RoomId: f.roomID})
	if f.requireNoError(err); response.Receipt.Moderation.EndedMembershipCount != 2 || !response.Receipt.IsMirrored {
		f.Fatalf("the receipt is %v, expected a mirrored one with 2 memberships", response.Receipt)
	}
	later := f.join(serverA, "later")
	interrupt()
	later.disconnectFromNodes()
	time.Sleep(40 * time.Second)
	f.Network.HealAll()
	for _, d := range removed {
		f.waitUntil(30*time.Second, d.verifyRemovedByOperator)
	}
	// A join that followed the removal continues by a rejoin.
	f.waitUntil(30*time.Second, f.verifyCall(remote, later))
	if reasons := later.getObservations().endReasons; !slices.Equal(reasons, []pb.LeaveReason{pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED}) {
		f.Errorf("the later device's memberships ended with %v, expected one expiry", reasons)
	}
}

func TestNoDeviceRejoinsAfterItsOperatorEndsTheCall(t *testing.T) {
	for name, changeDisk := range map[string]func(*Server) error{"restart": nil, "wiped disk": (*Server).WipeData} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				f.verifyEndOfLocalCall(func() { f.restartServer(serverA, changeDisk) }, changeDisk == nil)
			})
		})
	}
	t.Run("room version 3", func(t *testing.T) {
		simulateMemberRoom(t, 3, func(f *fixture) { f.verifyEndOfLocalCall(func() {}, true) })
	})
	t.Run("failover", func(t *testing.T) {
		simulateNodes(t, func(f *nodeFixture) { f.verifyEndOfLocalCall(f.restartLeader, true) })
	})
}

func TestOperatorRemovesOneDeviceWhileItsServerIsCutOff(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		remote := f.join(serverB, "remote")
		phone, laptop := f.startDevice(deviceOptions{id: "phone", user: "ann"}).waitJoined(), f.startDevice(deviceOptions{id: "laptop", user: "ann"}).waitJoined()
		f.cutServer(serverA)
		phone.disconnect()
		laptop.disconnect()
		time.Sleep(30 * time.Second)
		_, err := f.newAdminClient(serverA).Admin.RemoveLocalMember(f.Context(), &pb.RemoveLocalMemberRequest{RoomId: f.roomID, UserId: "@ann:" + f.Servers[serverA].Name, DeviceId: "phone"})
		f.requireNoError(err)
		f.Network.HealAll()
		f.waitUntil(30*time.Second, phone.verifyRemovedByOperator)
		f.waitUntil(30*time.Second, f.verifyCall(remote, laptop))
	})
}

// verifyFindings checks the causes that serverA finds.
func (f *fixture) verifyFindings(admin *client.Services, expected ...pb.FindingCause) func() error {
	return func() error {
		response, err := admin.Admin.DiagnoseCall(f.Context(), &pb.DiagnoseCallRequest{RoomId: f.roomID})
		if err == nil && !slices.EqualFunc(response.Findings, expected, func(finding *pb.CallFinding, cause pb.FindingCause) bool { return finding.Cause == cause }) {
			return fmt.Errorf("the findings are %v, expected %v", response.Findings, expected)
		}
		return err
	}
}

// verifyCauses checks the send cause, and then those of the senders.
func (d *device) verifyCauses(expected ...client.Cause) func() error {
	return func() error {
		diagnostics := d.GetDiagnostics()
		causes := []client.Cause{diagnostics.SendCause}
		for _, sender := range diagnostics.Senders {
			causes = append(causes, sender.Cause)
		}
		if !slices.Equal(causes, expected) {
			return fmt.Errorf("device %s has the causes %q, expected %q", d.id, causes, expected)
		}
		return nil
	}
}

func TestDiagnosisFollowsACutUntilItHeals(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		local, remote, admin := f.join(serverA, "local"), f.join(serverB, "remote"), f.newAdminClient(serverA)
		listener := f.startDevice(deviceOptions{id: "listener", isListener: true, prefersSummary: true}).waitJoined()
		verifyHealth := func() error {
			return errors.Join(f.verifyFindings(admin)(), local.verifyCauses("", "")(), listener.verifyCauses(client.CauseListener, "", "")())
		}
		f.waitUntil(time.Second, verifyHealth)
		f.requireThroughout(20*time.Second, verifyHealth)

		f.cutServer(serverB)
		f.waitUntil(15*time.Second, local.verifyCauses("", client.CauseServerUnconfirmed))
		if withheld := local.GetDiagnostics().Withheld; len(withheld) != 1 || withheld[0].Member.ID != remote.GetMembershipID() || withheld[0].Cause != client.CauseServerUnconfirmed {
			f.Errorf("the key is withheld from %+v, expected only the remote member", withheld)
		}
		f.waitUntil(30*time.Second, listener.verifyCauses(client.CauseListener, "", client.CauseCutOff))
		response, err := admin.Admin.DiagnoseCall(f.Context(), &pb.DiagnoseCallRequest{RoomId: f.roomID, UserId: "@remote:" + f.Servers[serverB].Name})
		if f.requireNoError(err); len(response.Findings) != 1 || response.Findings[0].Cause != pb.FindingCause_FINDING_CAUSE_LINK_DOWN || len(response.Findings[0].UserIds) != 1 {
			f.Errorf("the findings are %v, expected the link and its hidden member", response.Findings)
		}
		f.Network.HealAll()
		f.waitUntil(20*time.Second, verifyHealth)
	})
}

func TestCutOffEndsInASummaryWhenTheSenderReturnsAsAListener(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		remote := f.join(serverB, "remote")
		listener := f.startDevice(deviceOptions{id: "listener", isListener: true, prefersSummary: true}).waitJoined()
		f.waitUntil(time.Second, listener.verifyCauses(client.CauseListener, ""))
		f.cutServer(serverB)
		f.waitUntil(45*time.Second, listener.verifyCauses(client.CauseListener, client.CauseCutOff))
		remote.hangUp()
		f.startDevice(deviceOptions{server: serverB, id: "remote", isListener: true}).waitJoined()
		f.Network.HealAll()
		f.waitUntil(10*time.Second, listener.verifyCauses(client.CauseListener))
		f.waitUntil(30*time.Second, func() error {
			if roster := listener.GetRoster(); len(roster) != 1 {
				return fmt.Errorf("the summary has %+v, expected only its own device", roster)
			}
			return nil
		})
	})
}

func TestPinReportFollowsADeviceToAnotherNode(t *testing.T) {
	simulateDeviceNodes(t, func(f *nodeFixture) {
		pinning, pinned, admin := f.joinNode(3, "pinning"), f.join(serverB, "pinned"), f.newAdminClient(serverA)
		f.requireNoError(pinning.client.PinIdentity("@pinned:"+f.Servers[serverB].Name, pinned.id, pinning.client.GetIdentityKey()))
		f.waitUntil(time.Second, f.verifyFindings(admin, pb.FindingCause_FINDING_CAUSE_STALE_PIN))
		f.requireNoError(f.Servers[serverA].Nodes[3].Kill())
		f.restartLeader()
		time.Sleep(15 * time.Second)
		f.waitUntil(time.Minute, f.verifyFindings(admin, pb.FindingCause_FINDING_CAUSE_STALE_PIN))
		pinning.client.UnpinIdentity("@pinned:"+f.Servers[serverB].Name, pinned.id)
		f.waitUntil(time.Second, f.verifyFindings(admin))
	})
}
