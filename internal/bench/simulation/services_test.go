package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// followerFaults leave a node that accepts connections, and cannot serve.
var followerFaults = map[string]func(*nodeFixture, *Server){
	"pause":     func(f *nodeFixture, node *Server) { f.requireNoError(node.Pause()) },
	"cut":       (*nodeFixture).cutFromNodes,
	"full disk": func(_ *nodeFixture, node *Server) { node.SetWriteError(syscall.ENOSPC) },
}

// newFollowerServices returns clients that begin with the second node.
func (f *nodeFixture) newFollowerServices(token string) *client.Services {
	services, err := client.NewServices(client.Options{
		ServerURL: f.nodes[1].URL, FallbackURLs: []string{f.nodes[0].URL, f.nodes[2].URL}, Token: client.NewStaticToken(token), Dial: f.nodes[0].dialAPI,
	})
	f.requireNoError(err)
	f.Cleanup(services.Close)
	return f.acceptUnsavedIn(services)
}

// waitForWatchedDevice follows docs/api.md until the stream adds deviceID, and returns how many streams that took.
func waitForWatchedDevice(ctx context.Context, services *client.Services, deviceID string) (streamCount int, _ error) {
	readStream := func() error {
		stream, err := services.Admin.WatchRosters(ctx, &pb.WatchRostersRequest{})
		if err != nil {
			return err
		}
		defer stream.Close()
		for stream.Receive() {
			if slices.ContainsFunc(stream.Msg().Changes, func(change *pb.RosterChange) bool { return change.DeviceId == deviceID }) {
				return nil
			}
		}
		return stream.Err()
	}
	for streamCount = 1; ; streamCount++ {
		if err := readStream(); err == nil || ctx.Err() != nil {
			return streamCount, err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestWatchLeavesAFailedNode(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for name, injectFault := range followerFaults {
		for timing, delay := range map[string]time.Duration{"before": -5 * time.Second, "during": 30 * time.Second} {
			t.Run(name+" "+timing+" the stream", func(t *testing.T) {
				simulateNodes(t, func(f *nodeFixture) {
					services := f.newFollowerServices(f.nodes[0].identity.Secrets.AdminToken)
					ctx, cancel := context.WithTimeout(f.Context(), max(delay, -delay)+8*time.Second)
					defer cancel()
					results, expectedCount := make(chan error, 1), 2 // One is on the failed node, and one on another.
					if name == "pause" && delay < 0 {
						expectedCount = 1 // The SDK moves a request that has no response.
					}
					time.AfterFunc(max(-delay, 0), func() {
						streamCount, err := waitForWatchedDevice(ctx, services, "joiner")
						if err == nil && streamCount != expectedCount {
							f.Errorf("the watch took %d streams, expected %d", streamCount, expectedCount)
						}
						results <- err
					})
					time.Sleep(max(delay, 0))
					injectFault(f, f.nodes[1])
					f.join(serverB, "first") // A write fails the store of a node whose disk is full.
					time.Sleep(2 * time.Second)
					f.join(serverB, "joiner")
					f.requireNoError(<-results)
				})
			})
		}
	}
}

func TestRequestsLeaveAFailedNode(t *testing.T) {
	t.Parallel()
	for name, injectFault := range followerFaults {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				services := f.newFollowerServices(f.issueToken(serverA, creatorName))
				renameRoom := func() error {
					ctx, cancel := context.WithTimeout(f.Context(), 10*time.Second)
					defer cancel()
					_, err := services.Rooms.SetRoomName(ctx, &pb.SetRoomNameRequest{RoomId: f.roomID, Name: name})
					return err
				}
				f.requireNoError(renameRoom())
				injectFault(f, f.nodes[1])
				f.join(serverB, "first")
				time.Sleep(5 * time.Second)
				if code := connect.CodeOf(renameRoom()); code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded {
					f.Errorf("the request to the failed node has the code %v", code)
				}
				f.requireNoError(renameRoom())
			})
		})
	}
}

func TestLaterNameIsNotListedAsTheInitialName(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		_, err := f.newRoomClient(serverA, creatorName).SetRoomName(f.Context(), &pb.SetRoomNameRequest{RoomId: f.roomID, Name: "Later"})
		f.requireNoError(err)
		listed, err := newNodeAdmin(f.Servers[serverA]).ListRooms(f.Context(), &pb.ListRoomsRequest{})
		f.requireNoError(err)
		if name := listed.Rooms[0].InitialName; name != "" {
			f.Errorf("initial_name is %q, expected none", name)
		}
	})
}

func TestRoomViewSelectsMembersAndEntries(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		f.join(serverA, "a")
		rooms, suffix := f.newRoomClient(serverA, creatorName), ":"+f.Servers[serverA].Name
		_, err := rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: "@banned" + suffix})
		f.requireNoError(err)
		_, err = rooms.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: f.roomID, UserId: "@invited" + suffix})
		f.requireNoError(err)

		for _, test := range []struct {
			view               pb.RoomView
			expectedUserIDs    []string
			expectedEntryCount int
		}{
			{pb.RoomView_ROOM_VIEW_UNSPECIFIED, []string{"@a" + suffix, "@banned" + suffix, "@" + creatorName + suffix, "@invited" + suffix}, 1},
			{pb.RoomView_ROOM_VIEW_SETTINGS, nil, 0},
			{pb.RoomView_ROOM_VIEW_INVITES_AND_BANS, []string{"@banned" + suffix, "@invited" + suffix}, 0},
		} {
			room, err := rooms.GetRoom(f.Context(), &pb.GetRoomRequest{RoomId: f.roomID, View: test.view})
			f.requireNoError(err)
			var userIDs []string
			for _, member := range room.Members {
				userIDs = append(userIDs, member.UserId)
			}
			if !slices.Equal(userIDs, test.expectedUserIDs) || len(room.Entries) != test.expectedEntryCount || room.Creator != "@"+creatorName+suffix {
				f.Errorf("%v: got %v, expected the members %v, %d entries and the creator", test.view, room, test.expectedUserIDs, test.expectedEntryCount)
			}
			_, err = f.newRoomClient(serverA, "banned").GetRoom(f.Context(), &pb.GetRoomRequest{RoomId: f.roomID, View: test.view})
			if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
				f.Errorf("%v of a banned user: got %v, expected FORBIDDEN", test.view, err)
			}
		}
		_, err = rooms.GetRoom(f.Context(), &pb.GetRoomRequest{RoomId: f.roomID, View: 99})
		if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
			f.Errorf("view 99: got %v, expected INVALID_ARGUMENT", err)
		}
	})
}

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
