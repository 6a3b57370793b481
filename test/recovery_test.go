package test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
)

func TestOperatorAcceptsTheLossOfAMirror(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	owner, gone := servers[0], servers[1]
	operator := newServerShell(t, owner)
	roomID := operator.runCommand("room", "create", "On one server", "--as", "owner")
	operator.expectFailure("no loss to accept", "accept-loss", gone.Name)
	operator.waitForOutput(servers[2].Name+" true 0", "status")
	gone.Kill()
	owner.Kill()
	requireSuccess(t, os.RemoveAll(owner.Config.DataDirectory))
	requireSuccess(t, owner.Start())
	for _, command := range []string{"status", "doctor"} {
		waitUntil(t, stepTimeout, func() error {
			_, err := operator.tryCommand(command)
			return checkContains(fmt.Sprint(err), "rollcall accept-loss "+gone.Name)
		})
	}
	operator.expectFailure("does not wait for", "accept-loss", servers[2].Name)
	operator.runCommand("accept-loss", gone.Name)
	operator.waitForOutput("On one server", "room", "show", roomID, "--as", "owner")
}

func TestOnlyARebootWaitsForTheOnlyMirror(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	owner, mirror, operator := servers[0], servers[1], newServerShell(t, servers[0])
	restart := func(runtimeDirectory string) {
		owner.Kill()
		owner.Environment = []string{"RUNTIME_DIRECTORY=" + runtimeDirectory}
		requireSuccess(t, owner.Start())
	}
	roomID := operator.runCommand("room", "create", "On one server", "--as", "owner")
	requireRoom := func() { operator.waitForOutput("On one server", "room", "show", roomID, "--as", "owner") }
	mirror.Kill()
	restart("")
	requireRoom()

	// A reboot empties the runtime directory.
	runtimeDirectory := t.TempDir()
	restart(runtimeDirectory)
	waitUntil(t, stepTimeout, func() error {
		_, err := operator.tryCommand("status")
		return checkContains(fmt.Sprint(err), "rollcall accept-loss "+mirror.Name)
	})
	operator.runCommand("accept-loss", mirror.Name)
	requireRoom()
	restart(runtimeDirectory)
	requireRoom()
}

func TestRestoreKeepsTheInstalledDirectory(t *testing.T) {
	t.Parallel()
	north, south := startTwoOperators(t, executable)
	mounted := readFile(t, north.resolvePath("directory.toml"))
	requireSuccess(t, south.process.Stop())
	north.authority.runCommand("directory", "revoke", "south.test")
	north.publishDirectory()
	north.runCommand("backup", "backup.tar")
	requireSuccess(t, north.process.Stop())

	// A read-only directory_file would still have this content.
	requireSuccess(t, os.WriteFile(north.resolvePath("directory.toml"), []byte(mounted), 0o644))
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.runCommand("restore", "backup.tar")
	restored, err := config.Load(north.resolvePath("rollcall.toml"))
	requireSuccess(t, err)
	installed, err := restored.ReadDirectory()
	requireSuccess(t, err)
	if server, _ := installed.GetServer("south.test"); !server.IsRevoked {
		t.Errorf("the restored server would start with version %d, which lacks the revocation", installed.GetVersion())
	}
}

// P1: the mirror has the ban, and neither the backup nor directory_file lists that mirror.
func TestRestoreOfABackupWithoutPeersKeepsALaterBan(t *testing.T) {
	authority := shell{t: t, directory: t.TempDir(), executable: executable}
	authorityKey := authority.runCommand("directory", "create")
	north := newOperator(t, "north.test", authority, authorityKey)
	north.startNewServer()
	north.waitUntilReady()
	mounted := readFile(t, north.resolvePath("directory.toml"))
	roomID := north.runCommand("room", "create", "Council", "--public", "--as", "alice")
	north.runCommand("backup", "backup.tar")
	// While directory_file is the file that the backup saw, no peer can have been added.
	requireSuccess(t, north.process.Stop())
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.runCommand("restore", "backup.tar")
	requireSuccess(t, north.process.Start())
	north.waitUntilReady()

	south := newOperator(t, "south.test", authority, authorityKey)
	north.publishDirectory()
	south.startNewServer()
	south.waitUntilReady()
	south.waitForSuccess("room", "join", roomID, "--as", "bob")
	north.runCommand("room", "ban", roomID, "@mallory:north.test", "--as", "alice")
	south.waitForOutput("@mallory:north.test ban", "room", "show", roomID, "--as", "bob")
	requireSuccess(t, south.process.Stop())
	requireSuccess(t, north.process.Stop())

	newest := readFile(t, north.resolvePath("directory.toml"))
	// A read-only directory_file would still have this content.
	requireSuccess(t, os.WriteFile(north.resolvePath("directory.toml"), []byte(mounted), 0o644))
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	if _, err := north.tryCommand("restore", "backup.tar"); err == nil || !strings.Contains(err.Error(), "--no-peers") {
		t.Fatalf("restore returned %v, expected a refusal that names --no-peers", err)
	}
	north.runCommand("restore", "backup.tar", "--no-peers")

	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	requireSuccess(t, os.WriteFile(north.resolvePath("directory.toml"), []byte(newest), 0o644))
	north.runCommand("restore", "backup.tar")
	requireSuccess(t, north.process.Start())
	requireSuccess(t, south.process.Start())
	north.waitUntilReady()
	if _, err := north.tryCommand("room", "join", roomID, "--as", "mallory"); err == nil {
		t.Error("the restored server admitted the banned user")
	}
}

// acceptLossOfWrites runs write while only servers[1] mirrors servers[0]. It then stops that mirror, and restores
// servers[0] from servers[2] alone.
func acceptLossOfWrites(t *testing.T, servers []*cluster.Server, write func()) {
	home, holder, other := servers[0], servers[1], servers[2]
	operator := newServerShell(t, home)
	operator.waitForOutput(other.Name+" true 0", "status")
	other.Kill()
	write()
	operator.waitForOutput(holder.Name+" true 0", "status")
	holder.Kill()
	home.Kill()
	requireSuccess(t, os.RemoveAll(home.Config.DataDirectory))
	requireSuccess(t, other.Start())
	requireSuccess(t, home.Start())
	waitUntil(t, stepTimeout, func() error {
		_, _ = operator.tryCommand("accept-loss", holder.Name) // It fails until the server waits for that mirror.
		_, err := operator.tryCommand("user", "suspensions")
		return err
	})
}

func TestLateMirrorEnforcesOnlyTheOutcomeOfItsRecords(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	home := servers[0]
	operator, userID, suspendedID := newServerShell(t, home), home.FormatUserID("zoe"), home.FormatUserID("suspended")
	roomID := operator.runCommand("room", "create", "--public", "--as", "owner")
	operator.runCommand("room", "join", roomID, "--as", "zoe")
	operator.runCommand("room", "join", roomID, "--as", "suspended")
	acceptLossOfWrites(t, servers, func() {
		operator.runCommand("room", "ban", roomID, userID, "--as", "owner")
		operator.runCommand("user", "suspend", userID)
		requireSuccess(t, home.Restart(newStepContext(t))) // The reversals are in another segment.
		operator.runCommand("user", "reinstate", userID)
		operator.runCommand("room", "unban", roomID, userID, "--as", "owner")
		operator.runCommand("room", "join", roomID, "--as", "zoe")
		operator.runCommand("user", "suspend", suspendedID)
	})
	call := startMonitoredCall(t, roomID)
	call.addDevice(home, "owner", "phone")
	call.addDevice(home, "zoe", "laptop")
	requireSuccess(t, servers[1].Start())
	operator.waitForOutput(suspendedID, "user", "suspensions")
	call.monitorFor(2 * time.Second)
}

// S5. Either the restored disk gets the lost rules at its next start, or a new disk gets both branches.
func TestDecisionAfterAnAcceptedLossOutlastsTheLostOnes(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isDenied, isDiskLostAgain bool }{{false, false}, {false, true}, {true, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			servers := launchFederation(t, 3).Servers
			home := servers[0]
			operator, userID := newServerShell(t, home), home.FormatUserID("zoe")
			decide := func(isDenied bool) {
				if operator.runCommand("user", "suspend", userID); !isDenied {
					operator.runCommand("user", "reinstate", userID)
				}
			}
			operator.runCommand("room", "create", "--as", "zoe")
			acceptLossOfWrites(t, servers, func() {
				setClockOffset(t, home, 8*time.Hour)
				decide(!test.isDenied)
				setClockOffset(t, home, 0)
			})
			decide(test.isDenied)
			operator.waitForOutput(servers[2].Name+" true 0", "status")
			home.Kill()
			if test.isDiskLostAgain {
				requireSuccess(t, os.RemoveAll(home.Config.DataDirectory))
			}
			requireSuccess(t, servers[1].Restart(newStepContext(t)))
			requireSuccess(t, home.Restart(newStepContext(t)))
			operator.waitForOutput(servers[1].Name+" true 0", "status")
			if output := operator.runCommand("user", "suspensions"); strings.Contains(output, userID) != test.isDenied {
				t.Errorf("the suspensions are %q, expected the presence of %s to be %t", output, userID, test.isDenied)
			}
		})
	}
}

// The fast clock of its only mirror gives the stay of home a confirmed_at_ms that follows the date of the kick.
func TestRestoredServerExportsTheStaysOfALeftRoomDespiteAWrongClock(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	home, former := servers[0], servers[1]
	setClockOffset(t, former, 8*time.Hour)
	requireSuccess(t, home.Restart(newStepContext(t)))
	roomID := newServerShell(t, home).runCommand("room", "create", "--public", "--as", "owner")
	newServerShell(t, former).runCommand("room", "join", roomID, "--as", "reader")
	time.Sleep(sweepDuration)
	visitCall(t, home, "zoe", roomID, "earlier stay")
	newServerShell(t, home).runCommand("room", "kick", roomID, former.FormatUserID("reader"), "--as", "owner")
	visitCall(t, home, "zoe", roomID, "later stay")
	former.Kill()
	requireSuccess(t, os.RemoveAll(former.Config.DataDirectory))
	requireSuccess(t, former.Start())
	waitUntil(t, stepTimeout, verifyExport(t, former, home.FormatUserID("zoe"), "earlier stay", true))
	requireSuccess(t, verifyExport(t, former, home.FormatUserID("zoe"), "later stay", false)())
}

// The clock of the earlier stay is ahead, so the dates alone withhold the stay.
func TestRestoredPeerServesTheEarlierStaysOfALeftRoomDespiteAWrongClock(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	home, former, userID := servers[0], servers[1], servers[0].FormatUserID("zoe")
	roomID := newServerShell(t, home).runCommand("room", "create", "--public", "--as", "owner")
	newServerShell(t, former).runCommand("room", "join", roomID, "--as", "reader")
	setClockOffset(t, home, 8*time.Hour)
	visitCall(t, home, "zoe", roomID, "earlier stay")
	setClockOffset(t, home, 0)
	newServerShell(t, home).runCommand("room", "kick", roomID, former.FormatUserID("reader"), "--as", "owner")
	visitCall(t, home, "zoe", roomID, "later stay")
	for _, server := range []*cluster.Server{home, former} {
		time.Sleep(sweepDuration) // The mirrors catch up.
		server.Kill()
		requireSuccess(t, os.RemoveAll(server.Config.DataDirectory))
		requireSuccess(t, server.Start())
		waitUntil(t, stepTimeout, verifyExport(t, server, userID, "earlier stay", true))
	}
	requireSuccess(t, verifyExport(t, former, userID, "later stay", false)())
}

func TestStandbyGoesOnWhenTheOldSiteReturns(t *testing.T) {
	t.Parallel()
	t.Run("the directory lists the old site", func(t *testing.T) { runStandbyTakeover(t, false) })
	t.Run("the directory lists both sites", func(t *testing.T) { runStandbyTakeover(t, true) })
}

func runStandbyTakeover(t *testing.T, isStandbyListed bool) {
	t.Parallel()
	original, south := startTwoOperators(t, executable)
	standby := copyOperator(original)
	if isStandbyListed {
		arguments := []string{"directory", "set-address", "north.test"}
		for _, site := range []*operator{original, standby} {
			loaded, err := config.Load(site.resolvePath("rollcall.toml"))
			requireSuccess(t, err)
			arguments = append(arguments, loaded.Federation.ListenAddress)
		}
		original.authority.runCommand(arguments...)
		original.publishDirectory()
	}
	roomID := original.runCommand("room", "create", "--public", "--as", "alice")
	call := startMonitoredCall(t, roomID)
	south.addMember(call, "bob")
	original.waitForOutput("south.test true 0", "status")

	original.process.Kill()
	standby.restartServer()
	standby.addMember(call, "alice")
	standby.runCommand("room", "ban", roomID, "@mallory:north.test", "--as", "alice")

	requireSuccess(t, original.process.Start())
	waitUntil(t, convergenceLimit, func() error { return checkContains(readFile(t, original.process.LogPath), "this copy does not serve") })
	call.monitorFor(limits.ResumeGrace + 3*time.Second)
	standby.addMember(call, "carol")
	standby.expectFailure("banned", "room", "join", roomID, "--as", "mallory")
}

func TestCopyFromARehearsedRestoreStopsBesideTheLiveServer(t *testing.T) {
	t.Parallel()
	original, south := startTwoOperators(t, executable)
	roomID := original.runCommand("room", "create", "--public", "--as", "alice")
	original.waitForOutput("south.test true 0", "status")

	// The rehearsal reaches no mirror.
	south.process.Kill()
	rehearsal := copyOperator(original)
	requireSuccess(t, rehearsal.process.Start())
	waitUntil(t, convergenceLimit, func() error { _, err := rehearsal.tryCommand("accept-loss", "--empty", "south.test"); return err })
	waitUntil(t, convergenceLimit, func() error { _, err := rehearsal.tryCommand("room", "create", "--as", "alice"); return err })
	rehearsal.process.Kill()
	south.restartServer()
	call := startMonitoredCall(t, roomID)
	original.addMember(call, "alice")
	south.addMember(call, "bob")

	requireSuccess(t, rehearsal.process.Start())
	waitUntil(t, convergenceLimit, func() error { return checkContains(readFile(t, rehearsal.process.LogPath), "this copy does not serve") })
	call.monitorFor(3 * time.Second)
	original.addMember(call, "carol")
}

// P6 after a move, and P4 if the original may have removed the device after the copy.
func TestOnlyAMoveOfAStoppedServerKeepsItsMemberships(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]struct{ isKilled, restartsOriginal, keepsMembership bool }{
		"stopped": {keepsMembership: true}, "killed": {isKilled: true}, "restarted after the copy": {restartsOriginal: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := launchFederation(t, 3).Servers[0]
			skipWithoutBirthTimes(t, server)
			roomID := newServerShell(t, server).runCommand("room", "create", "--public", "--as", "owner")
			call, err := newDevice(t, server, "alice", "laptop").Join(newStepContext(t), roomID, client.JoinOptions{})
			requireSuccess(t, err)
			defer call.Close()
			membershipID := call.GetMembershipID()

			if move.isKilled {
				server.Kill()
			} else {
				requireSuccess(t, server.Stop())
			}
			requireSuccess(t, copyData(server.Config.DataDirectory))
			if move.restartsOriginal {
				runUntilMirrored(t, server)
			}
			requireSuccess(t, replaceWithCopy(server.Config.DataDirectory))
			time.Sleep(limits.LeaseDelay)
			requireSuccess(t, server.Restart(newStepContext(t)))
			waitUntilJoined(t, call)
			if isKept := call.GetMembershipID() == membershipID; isKept != move.keepsMembership {
				t.Errorf("isKept is %t for the device's membership, expected %t", isKept, move.keepsMembership)
			}
		})
	}
}

// P6: each server is the only mirror of the other.
func TestServersThatAreMovedTogetherKeepTheirMemberships(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	skipWithoutBirthTimes(t, servers[0])
	roomID := newServerShell(t, servers[0]).runCommand("room", "create", "--public", "--as", "owner")
	membershipIDs := map[*client.Call]client.MembershipID{}
	for _, server := range servers {
		call, err := newDevice(t, server, "alice", "laptop").Join(newStepContext(t), roomID, client.JoinOptions{})
		requireSuccess(t, err)
		defer call.Close()
		membershipIDs[call] = call.GetMembershipID()
	}
	waitForMirror(t, servers[0], servers[1])
	waitForMirror(t, servers[1], servers[0])
	for _, server := range servers {
		requireSuccess(t, errors.Join(server.Stop(), copyData(server.Config.DataDirectory), replaceWithCopy(server.Config.DataDirectory)))
	}
	time.Sleep(limits.LeaseDelay)
	requireSuccess(t, errors.Join(servers[0].Start(), servers[1].Start()))
	for call, expected := range membershipIDs {
		waitUntilJoined(t, call)
		if actual := call.GetMembershipID(); actual != expected {
			t.Errorf("the membership ID is %v after the move, expected %v", actual, expected)
		}
	}
}

// P1, P4: the copies are older than a mirrored suspension.
func TestCopiesOfAllNodesWaitForTheirMirrors(t *testing.T) {
	t.Parallel()
	checkCopiedNodesWaitForMirror(t, false)
}

// P1, P4: the original has the longest log, but was down during the suspension.
func TestStaleOriginalThatCopiesElectWaitsForItsMirrors(t *testing.T) {
	t.Parallel()
	checkCopiedNodesWaitForMirror(t, true)
}

func checkCopiedNodesWaitForMirror(t *testing.T, hasStaleOriginal bool) {
	options := make([]cluster.ServerOptions, 2)
	options[0].OtherNodes = make([]cluster.NodeOptions, 2)
	servers := launchWithOptions(t, cluster.Options{Servers: options}).Servers
	nodes, mirror, operator := servers[0].Nodes, servers[1], newServerShell(t, servers[0])
	skipWithoutBirthTimes(t, nodes[0])
	restartNodes := func(change func(data string) error) {
		for _, node := range nodes {
			node.Kill()
		}
		for _, node := range nodes {
			requireSuccess(t, errors.Join(change(node.Config.DataDirectory), node.Start()))
		}
	}
	waitForMirror(t, nodes[0], mirror)
	restartNodes(copyData)
	if hasStaleOriginal {
		requireSuccess(t, nodes[2].WaitUntilReady(newStepContext(t))) // It has an entry of the new term.
		nodes[2].Kill()
	}
	operator.waitForSuccess("user", "suspend", servers[0].FormatUserID("suspended"))
	waitForMirror(t, nodes[0], mirror)
	mirror.Kill()
	restartNodes(func(data string) error {
		if hasStaleOriginal && data == nodes[2].Config.DataDirectory {
			return nil
		}
		return replaceWithCopy(data)
	})
	waitUntil(t, stepTimeout, func() error {
		_, err := operator.tryCommand("status")
		return checkContains(fmt.Sprint(err), "accept-loss "+mirror.Name)
	})
	requireSuccess(t, mirror.Start())
	for _, node := range nodes {
		requireSuccess(t, node.WaitUntilReady(newStepContext(t)))
	}
	operator.expectFailure("suspended", "room", "create", "--as", "suspended")

	t.Log("A plain restart no longer waits for the mirror.")
	time.Sleep(2 * time.Second) // Each node clears its mark, and a commit syncs that.
	operator.waitForSuccess("room", "create", "--as", "owner")
	waitForMirror(t, nodes[0], mirror)
	mirror.Kill()
	restartNodes(func(string) error { return nil })
	requireSuccess(t, nodes[0].WaitUntilReady(newStepContext(t)))
}

func runUntilMirrored(t *testing.T, server *cluster.Server) {
	requireSuccess(t, server.Restart(newStepContext(t)))
	newServerShell(t, server).runCommand("user", "suspend", "@suspended:"+server.Config.ServerName)
	requireSuccess(t, server.Stop())
}

func skipWithoutBirthTimes(t *testing.T, server *cluster.Server) {
	if data := server.Config.DataDirectory; readFile(t, filepath.Join(data, store.IdentityFileName)) == "" {
		t.Skipf("the file system of %s records no birth times", data)
	}
}

func copyData(data string) error { return os.CopyFS(data+".copy", os.DirFS(data)) }

func replaceWithCopy(data string) error {
	return errors.Join(os.RemoveAll(data), os.Rename(data+".copy", data))
}

// waitForMirror waits until mirror has the whole log of owner.
func waitForMirror(t *testing.T, owner, mirror *cluster.Server) {
	waitUntil(t, stepTimeout, func() error {
		output, err := newServerShell(t, owner).tryCommand("status")
		return errors.Join(err, checkContains(strings.Join(strings.Fields(output), " "), mirror.Name+" true 0"))
	})
}

func waitUntilJoined(t *testing.T, call *client.Call) {
	waitUntil(t, stepTimeout, func() error {
		if call.GetState().Phase != client.Joined {
			return errors.New("the device has neither resumed nor rejoined")
		}
		return nil
	})
}

func TestRestoreUnderNohupOutlastsAHangUp(t *testing.T) {
	t.Parallel()
	server := launchFederation(t, 1).Servers[0]
	operator := newServerShell(t, server)
	operator.runCommand("backup", "backup.tar")
	archive, dataDirectory := readFile(t, filepath.Join(operator.directory, "backup.tar")), t.TempDir()

	var output strings.Builder
	restore := exec.CommandContext(newStepContext(t), "nohup", executable, "restore", "-", "--no-peers")
	restore.Dir, restore.Stdout, restore.Stderr = operator.directory, &output, &output
	restore.Env = append(os.Environ(), "ROLLCALL_DATA_DIRECTORY="+dataDirectory)
	input, err := restore.StdinPipe()
	requireSuccess(t, errors.Join(err, restore.Start()))
	waitUntil(t, stepTimeout, func() error {
		_, err := os.Stat(filepath.Join(dataDirectory, "PARTIAL-RESTORE"))
		return err
	})
	requireSuccess(t, restore.Process.Signal(syscall.SIGHUP))
	_, err = io.WriteString(input, archive)
	if err := errors.Join(err, input.Close(), restore.Wait()); err != nil {
		t.Errorf("restore failed: %v\n%s", err, &output)
	}
}
