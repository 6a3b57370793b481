package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// walkFiles visits the content of each file under directory that is not removed meanwhile.
func walkFiles(t *testing.T, directory string, visit func(path string, content []byte)) {
	t.Helper()
	requireSuccess(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() {
			content, err = os.ReadFile(path)
			visit(path, content)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
}

// listFilesWith seeks each half of text by itself, since a table's compression or a log's block can split it.
func listFilesWith(t *testing.T, server *cluster.Server, text string) (paths []string) {
	walkFiles(t, filepath.Dir(server.ConfigFile), func(path string, content []byte) {
		if bytes.Contains(content, []byte(text[:len(text)/2])) || bytes.Contains(content, []byte(text[len(text)/2:])) {
			paths = append(paths, path)
		}
	})
	return paths
}

func visitCall(t *testing.T, server *cluster.Server, user, roomID, displayName string) {
	t.Helper()
	call, err := newDevice(t, server, user, "phone").Join(newStepContext(t), roomID, client.JoinOptions{ApplicationData: []byte(displayName)})
	requireSuccess(t, err)
	defer call.Close()
	_, err = call.Leave(newStepContext(t))
	requireSuccess(t, err)
}

func TestErasedDisplayNameIsInNoFileOfAnyServer(t *testing.T) {
	t.Parallel()
	options := make([]cluster.ServerOptions, 4)
	options[1].OtherNodes = make([]cluster.NodeOptions, 2)
	federation := launchWithOptions(t, cluster.Options{Servers: options})
	servers, home, absent := federation.Servers, federation.Servers[0], federation.Servers[3]
	operator, userID, erasedName, keptName := newServerShell(t, home), home.FormatUserID("zoë"), rand.Text(), rand.Text()
	otherRoomID := operator.runCommand("room", "create", "Clinic", "--public", "--as", "owner")
	visitCall(t, home, "zo=c3=ab", otherRoomID, erasedName)
	requireSuccess(t, home.Restart(newStepContext(t)))
	call := startFederatedCall(t, servers[:3]...)
	newServerShell(t, absent).runCommand("room", "join", call.roomID, "--as", "reader")
	visitCall(t, home, "zo=c3=ab", call.roomID, erasedName)
	visitCall(t, home, "kept", call.roomID, keptName)
	for _, node := range federation.ListLocalNodes() {
		waitUntil(t, convergenceLimit, func() error {
			if len(listFilesWith(t, node, erasedName)) == 0 || len(listFilesWith(t, node, keptName)) == 0 {
				return fmt.Errorf("the search does not find both names on %s before the erasure", node.Name)
			}
			return nil
		})
	}
	requireSuccess(t, checkContains(operator.runCommand("rooms"), call.roomID, otherRoomID, "Clinic"))
	var stays []struct {
		ApplicationData []string `json:"application_data"`
	}
	requireSuccess(t, json.Unmarshal([]byte(operator.runCommand("user", "export", userID, "--format", "json")), &stays))
	if len(stays) != 2 || !slices.Equal(stays[0].ApplicationData, []string{erasedName}) {
		t.Errorf("the export is %v, expected 2 stays under the name %s", stays, erasedName)
	}
	operator.expectFailure("differs only in case", "user", "erase", home.FormatUserID("KEPT"))
	operator.expectFailure("is in a call", "user", "erase", home.FormatUserID("resident"))
	operator.expectFailure("only the user's own server", "user", "erase", absent.FormatUserID("reader"))

	t.Log("A server that is down is reported, and erases when it returns.")
	requireSuccess(t, absent.Stop())
	operator.expectFailure(absent.Name+"  NOT CONFIRMED", "user", "erase", userID, "--wait", "1s")
	requireSuccess(t, absent.Restart(newStepContext(t)))
	waitUntil(t, stepTimeout, func() error { _, err := operator.tryCommand("user", "erase", "--status", userID); return err })
	expectErased := func() {
		t.Helper()
		for _, node := range federation.ListLocalNodes() {
			// A follower purges by itself, just after its leader.
			waitUntil(t, convergenceLimit, func() error {
				if paths := listFilesWith(t, node, erasedName); len(paths) > 0 {
					return fmt.Errorf("%v still have the name", paths)
				}
				return nil
			})
			if len(listFilesWith(t, node, keptName)) == 0 {
				t.Errorf("%s has lost another user's name", node.Name)
			}
		}
	}
	for _, server := range []*cluster.Server{home, servers[2], absent} {
		if paths := listFilesWith(t, server, erasedName); len(paths) > 0 {
			t.Errorf("%v have the name after the confirmation", paths)
		}
	}
	expectErased()

	t.Log("The mirrors' encrypted logs do not bring the name back.")
	requireSuccess(t, home.Stop())
	requireSuccess(t, os.RemoveAll(home.Config.DataDirectory))
	requireSuccess(t, home.Restart(newStepContext(t)))
	if paths := listFilesWith(t, home, erasedName); len(paths) > 0 {
		t.Errorf("the replay wrote the name to %v", paths)
	}
	expectErased()
	call.addDevice(absent, "latecomer", "phone")
	if history := operator.runCommand("history", call.roomID, "--as", "owner"); strings.Contains(history, "@zo") || !strings.Contains(history, "@kept:") {
		t.Errorf("the history is:\n%s", history)
	}
}

// sumTableSizes omits the write-ahead logs, whose size is bounded and preallocated.
func sumTableSizes(t *testing.T, server *cluster.Server) (size int) {
	walkFiles(t, server.Config.DataDirectory, func(path string, content []byte) {
		if strings.HasSuffix(path, ".sst") {
			size += len(content)
		}
	})
	return size
}

// Each day takes dayDuration and has the same number of stays. ROLLCALL_TEST_SOAK_DAYS runs more days.
func TestDiskUseLevelsOffWithRetentionAndAWipedServerRecovers(t *testing.T) {
	t.Parallel()
	const dayDuration, visitorCount, staysPerVisitor, minDayCount = 2 * time.Second, 20, 4, 18
	var dayCount int
	_, _ = fmt.Sscan(os.Getenv("ROLLCALL_TEST_SOAK_DAYS"), &dayCount) // It is usually unset.
	dayCount = max(dayCount, minDayCount)
	servers, offsetFile := launchFederation(t, 3).Servers, filepath.Join(t.TempDir(), "offset")
	for index, server := range servers {
		restartWithConfig(t, server, func(c *config.Config) { c.Retention.CallEventDays, c.Debug.WallClockOffsetFile = 2+index, offsetFile })
	}
	call := startFederatedCall(t, servers...)
	owner := newServerShell(t, servers[0])
	owner.runCommand("room", "ban", call.roomID, servers[1].FormatUserID("mallory"), "--as", "owner")
	r := &recorder{T: t, roomID: call.roomID, keys: map[client.MembershipID][]client.Key{}, leftAt: map[client.MembershipID]time.Time{}}
	var recorded sync.WaitGroup
	defer recorded.Wait()
	running, stopRecording := context.WithCancel(t.Context())
	defer stopRecording()
	record := func(duration time.Duration, server *cluster.Server, user string) {
		recorded.Go(func() {
			ctx, cancel := context.WithTimeout(running, duration)
			defer cancel()
			if err := r.stayInCall(ctx, server, user); err != nil {
				t.Errorf("%s on %s: %v", user, server.Name, err)
			}
		})
	}
	record(time.Hour, servers[2], "observer")

	sizes := make([][]int, len(servers))
	for day := range dayCount {
		dayEnd := time.Now().Add(dayDuration)
		requireSuccess(t, atomicfile.Replace(offsetFile, fmt.Appendf(nil, "%dh", 24*day), 0o644))
		record(dayDuration/2, servers[day%len(servers)], "entrant")
		var visitors sync.WaitGroup
		for visitor := range visitorCount {
			visitors.Go(func() {
				for range staysPerVisitor {
					visitCall(t, servers[visitor%len(servers)], fmt.Sprint("visitor", visitor), call.roomID, rand.Text())
				}
			})
		}
		visitors.Wait()
		time.Sleep(time.Until(dayEnd))
		for index, server := range servers {
			sizes[index] = append(sizes[index], sumTableSizes(t, server))
		}
	}
	// Without deletion, the median of days 12 to 17 would be 1.6 times that of days 6 to 11.
	for index, server := range servers {
		t.Logf("bytes of %s by day: %v", server.Name, sizes[index])
		getMedian := func(sizes []int) int { return slices.Sorted(slices.Values(sizes))[len(sizes)/2] }
		early, late := getMedian(sizes[index][6:12]), getMedian(sizes[index][dayCount-6:])
		if early == 0 || late > early*13/10 {
			t.Errorf("%s has grown from %d to %d bytes", server.Name, early, late)
		}
	}

	wiped := servers[1]
	wiped.Kill()
	requireSuccess(t, os.RemoveAll(wiped.Config.DataDirectory))
	requireSuccess(t, wiped.Restart(newStepContext(t)))
	call.addDevice(wiped, "latecomer", "phone")
	call.expectRefusedJoin(wiped, "mallory", "phone")
	stopRecording()
	recorded.Wait()
	r.checkLockout()
	r.checkGhosts()
	// The last entrant's stay and the observer's leave are younger than every period.
	r.receipts = r.receipts[len(r.receipts)-3:]
	var firstHeads [][]byte
	for _, server := range servers {
		waitUntil(t, convergenceLimit, func() error { return r.checkHistory(server) })
		token, err := server.IssueToken("resident")
		requireSuccess(t, err)
		waitUntil(t, convergenceLimit, func() error {
			roster, err := server.NewRoomClient(token).GetRoster(t.Context(), &pb.GetRosterRequest{RoomId: call.roomID})
			if firstHeads == nil {
				firstHeads = roster.GetHeads()
			}
			if len(roster.GetEntries()) != len(servers)+1 || !slices.EqualFunc(roster.GetHeads(), firstHeads, bytes.Equal) {
				return errors.Join(fmt.Errorf("P3: %s has %d members and other heads", server.Name, len(roster.GetEntries())), err)
			}
			return nil
		})
	}
}

func TestExportShowsTheEndOfAStayThatItsOriginHasDeleted(t *testing.T) {
	t.Parallel()
	servers, offsetFile := launchFederation(t, 3).Servers, filepath.Join(t.TempDir(), "offset")
	for index, dayCount := range []int{2, 0, 2} {
		restartWithConfig(t, servers[index], func(c *config.Config) { c.Retention.CallEventDays, c.Debug.WallClockOffsetFile = dayCount, offsetFile })
	}
	home, peer := servers[0], servers[1]
	exportUser := func(server *cluster.Server, user string) string {
		return newServerShell(t, server).runCommand("user", "export", home.FormatUserID(user), "--format", "json")
	}
	roomID := newServerShell(t, peer).runCommand("room", "create", "--public", "--as", "reader")
	newServerShell(t, home).runCommand("room", "join", roomID, "--as", "owner")
	call, err := newDevice(t, home, "alice", "phone").Join(newStepContext(t), roomID, client.JoinOptions{})
	requireSuccess(t, err)
	defer call.Close()
	waitUntil(t, stepTimeout, func() error { return checkContains(exportUser(peer, "alice"), "joined_at") })
	requireSuccess(t, peer.Stop())
	_, err = call.Leave(newStepContext(t))
	requireSuccess(t, err)
	leftAt := time.Now()
	waitUntil(t, stepTimeout, func() error {
		// The wall clock advances by one day each second.
		requireSuccess(t, atomicfile.Replace(offsetFile, fmt.Appendf(nil, "%dh", 24*int(time.Since(leftAt).Seconds())), 0o644))
		if export := exportUser(home, "alice"); strings.Contains(export, "joined_at") {
			return fmt.Errorf("the origin still has the stay: %s", export)
		}
		return nil
	})
	requireSuccess(t, peer.Restart(newStepContext(t)))
	visitCall(t, home, "later", roomID, "")
	waitUntil(t, stepTimeout, func() error { return checkContains(exportUser(peer, "later"), "leave_reason") })
	if export := exportUser(peer, "alice"); !strings.Contains(export, `"leave_reason": "unknown"`) || strings.Contains(export, "left_at") {
		t.Errorf("the peer exports %s, expected a stay that ended at an unknown time", export)
	}
	running, err := newDevice(t, home, "bob", "phone").Join(newStepContext(t), roomID, client.JoinOptions{})
	requireSuccess(t, err)
	defer running.Close()
	waitUntil(t, stepTimeout, func() error { return checkContains(exportUser(peer, "bob"), "joined_at") })
	token, err := peer.IssueToken("reader")
	requireSuccess(t, err)
	if history := newServerShell(t, peer).runCommand("history", roomID, "--token", token); strings.Count(history, ",unknown,") != 1 {
		t.Errorf("the peer's history is %s, expected one stay that ended at an unknown time", history)
	}
}

// All servers are down for 100 days, in which the clock of home stands still.
func TestStayLastsItsPeriodIfTheClockMissedADowntime(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	home, peer, userID := servers[0], servers[1], servers[0].FormatUserID("zoe")
	roomID := newServerShell(t, home).runCommand("room", "create", "--public", "--as", "owner")
	newServerShell(t, peer).runCommand("room", "join", roomID, "--as", "resident")
	time.Sleep(sweepDuration) // The first cycle stores the time.
	for _, server := range servers {
		requireSuccess(t, server.Stop())
	}
	requireSuccess(t, home.Restart(newStepContext(t)))
	visitCall(t, home, "zoe", roomID, "recent stay")
	for _, server := range servers[1:] {
		setClockOffset(t, server, 100*24*time.Hour)
	}
	waitUntil(t, convergenceLimit, verifyExport(t, peer, userID, "recent stay", true))

	restartWithConfig(t, peer, func(c *config.Config) { c.Retention.CallEventDays = 90 })
	time.Sleep(sweepDuration)
	requireSuccess(t, verifyExport(t, peer, userID, "recent stay", true)())

	// The origin keeps it too once its clock is corrected, and both delete it a period after its arrival.
	restartWithConfig(t, home, func(c *config.Config) {
		c.Retention.CallEventDays, c.Debug.WallClockOffset = 90, config.Duration(100*24*time.Hour)
	})
	time.Sleep(sweepDuration)
	requireSuccess(t, verifyExport(t, home, userID, "recent stay", true)())
	for _, server := range servers {
		setClockOffset(t, server, 200*24*time.Hour)
	}
	for _, server := range servers[:2] {
		waitUntil(t, stepTimeout, verifyExport(t, server, userID, "recent stay", false))
	}
}

func TestStaysOfAnOriginWhoseClockIsBehindLastTheirPeriod(t *testing.T) {
	t.Parallel()
	t.Run("a step back, and one mirror", func(t *testing.T) { verifyPeriodUnderSlowClock(t, 2, false) })
	t.Run("no stored time, and two mirrors", func(t *testing.T) { verifyPeriodUnderSlowClock(t, 3, true) })
	t.Run("no stored time, and one mirror", func(t *testing.T) { verifyPeriodUnderSlowClock(t, 2, true) })
}

func TestOnlyMirrorWhoseClockIsFarAheadDelaysNoDeletion(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	servers := launchFederation(t, 2).Servers
	home, userID := servers[0], servers[0].FormatUserID("zoe")
	setClockOffset(t, servers[1], 3650*day)
	restartWithConfig(t, home, func(c *config.Config) { c.Retention.CallEventDays = 90 })
	time.Sleep(sweepDuration)
	visitCall(t, home, "zoe", newServerShell(t, home).runCommand("room", "create", "--public", "--as", "owner"), "recent stay")
	requireSuccess(t, verifyExport(t, home, userID, "recent stay", true)())
	setClockOffset(t, home, 91*day)
	waitUntil(t, stepTimeout, verifyExport(t, home, userID, "recent stay", false))
}

func verifyPeriodUnderSlowClock(t *testing.T, serverCount int, isDiskNew bool) {
	t.Parallel()
	const day = 24 * time.Hour
	servers := launchFederation(t, serverCount).Servers
	home, peer, userID := servers[0], servers[1], servers[0].FormatUserID("zoe")
	time.Sleep(sweepDuration) // The first cycle stores the time.
	if isDiskNew {
		requireSuccess(t, home.Stop())
		requireSuccess(t, os.RemoveAll(home.Config.DataDirectory))
	}
	setClockOffset(t, home, -100*day)
	roomID := newServerShell(t, home).runCommand("room", "create", "--public", "--as", "owner")
	for _, server := range servers[1:] {
		newServerShell(t, server).runCommand("room", "join", roomID, "--as", "resident")
	}
	time.Sleep(sweepDuration)
	visitCall(t, home, "zoe", roomID, "recent stay")
	waitUntil(t, convergenceLimit, verifyExport(t, peer, userID, "recent stay", true))

	for _, server := range []*cluster.Server{peer, home} {
		restartWithConfig(t, server, func(c *config.Config) { c.Retention.CallEventDays, c.Debug.WallClockOffset = 90, 0 })
	}
	time.Sleep(sweepDuration)
	for _, server := range servers {
		requireSuccess(t, verifyExport(t, server, userID, "recent stay", true)())
	}
	for _, server := range servers {
		setClockOffset(t, server, 91*day)
	}
	waitUntil(t, stepTimeout, verifyExport(t, peer, userID, "recent stay", false))
}

func TestStayLastsItsPeriodIfNoMirrorHasStatedItsTime(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	home, peer, userID := servers[0], servers[1], servers[0].FormatUserID("zoe")
	roomID := newServerShell(t, home).runCommand("room", "create", "--public", "--as", "owner")
	newServerShell(t, peer).runCommand("room", "join", roomID, "--as", "resident")
	time.Sleep(sweepDuration) // The first cycle stores the time.
	requireSuccess(t, peer.Stop())
	setClockOffset(t, home, -100*24*time.Hour)
	time.Sleep(sweepDuration)
	visitCall(t, home, "zoe", roomID, "recent stay")
	requireSuccess(t, peer.Restart(newStepContext(t)))
	waitUntil(t, convergenceLimit, verifyExport(t, peer, userID, "recent stay", true))

	restartWithConfig(t, peer, func(c *config.Config) { c.Retention.CallEventDays = 90 })
	time.Sleep(sweepDuration)
	requireSuccess(t, verifyExport(t, peer, userID, "recent stay", true)())
}

func TestServerWithoutPeersKeepsAStayFromARunWithAResetClock(t *testing.T) {
	t.Parallel()
	home := launchFederation(t, 1).Servers[0]
	roomID := newServerShell(t, home).runCommand("room", "create", "--public", "--as", "owner")
	time.Sleep(sweepDuration) // The first cycle stores the time.
	setClockOffset(t, home, -100*24*time.Hour)
	visitCall(t, home, "zoe", roomID, "recent stay")
	restartWithConfig(t, home, func(c *config.Config) { c.Retention.CallEventDays, c.Debug.WallClockOffset = 90, 0 })
	time.Sleep(sweepDuration)
	requireSuccess(t, verifyExport(t, home, home.FormatUserID("zoe"), "recent stay", true)())
}

// sweepDuration is more than a server takes to notice and delete a stay.
const sweepDuration = 5 * time.Second

// verifyExport requires that the export of userID on server has displayName, or lacks it.
func verifyExport(t *testing.T, server *cluster.Server, userID, displayName string, isExpected bool) func() error {
	return func() error {
		export, err := newServerShell(t, server).tryCommand("user", "export", userID)
		if err == nil && strings.Contains(export, displayName) != isExpected {
			return fmt.Errorf("the export of %s is %q, expected the presence of %q to be %t", server.Name, export, displayName, isExpected)
		}
		return err
	}
}

func setClockOffset(t *testing.T, server *cluster.Server, offset time.Duration) {
	restartWithConfig(t, server, func(c *config.Config) { c.Debug.WallClockOffset = config.Duration(offset) })
}

func TestErasureUnderAWrongClockKeepsLaterStays(t *testing.T) {
	t.Parallel()
	for name, isCorrectedFirst := range map[string]bool{"corrected before the erasure": true, "corrected after it": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			servers := launchFederation(t, 2).Servers
			home, userID := servers[0], servers[0].FormatUserID("zoe")
			setClockOffset(t, home, 8*time.Hour)
			call := startFederatedCall(t, servers...)
			visitCall(t, home, "zoe", call.roomID, "first stay")
			if isCorrectedFirst {
				setClockOffset(t, home, 0)
			}
			newServerShell(t, home).runCommand("user", "erase", userID)
			setClockOffset(t, home, 0)
			visitCall(t, home, "zoe", call.roomID, "second stay")
			time.Sleep(sweepDuration)
			for _, server := range servers {
				requireSuccess(t, verifyExport(t, server, userID, "first stay", false)())
				waitUntil(t, convergenceLimit, verifyExport(t, server, userID, "second stay", true))
			}

			newServerShell(t, home).runCommand("user", "erase", userID)
			for _, server := range servers {
				requireSuccess(t, verifyExport(t, server, userID, "second stay", false)())
			}
		})
	}
}

func TestStaysExpireOnlyByAConfirmedClock(t *testing.T) {
	t.Parallel()
	const offset = 100 * 24 * time.Hour
	for _, serverCount := range []int{1, 2} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			t.Parallel()
			servers := launchFederation(t, serverCount).Servers
			home, userID := servers[0], servers[0].FormatUserID("zoe")
			visitCall(t, home, "zoe", startFederatedCall(t, servers...).roomID, "recent stay")
			time.Sleep(sweepDuration) // The first cycle stores the time.
			restartWithConfig(t, home, func(c *config.Config) {
				c.Retention.CallEventDays, c.Debug.WallClockOffset = 90, config.Duration(offset)
			})
			time.Sleep(sweepDuration)
			requireSuccess(t, verifyExport(t, home, userID, "recent stay", true)())
			if serverCount > 1 {
				setClockOffset(t, servers[1], offset)
				waitUntil(t, stepTimeout, verifyExport(t, home, userID, "recent stay", false))
			}
		})
	}
}

// One mirror has only the reinstatement, and the other only the later suspension.
func TestRestoreKeepsASuspensionDespiteAReinstatementUnderAWrongClock(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	home, firstMirror, secondMirror := servers[0], servers[1], servers[2]
	operator, userID := newServerShell(t, home), home.FormatUserID("zoe")
	setClockOffset(t, home, 8*time.Hour)
	operator.runCommand("room", "create", "On one server", "--as", "zoe")
	operator.waitForOutput(secondMirror.Name+" true 0", "status")
	secondMirror.Kill()
	operator.runCommand("user", "suspend", userID)
	operator.runCommand("user", "reinstate", userID)
	operator.waitForOutput(firstMirror.Name+" true 0", "status")
	setClockOffset(t, home, 0)
	firstMirror.Kill()
	restoreWithMirror := func(mirror *cluster.Server) {
		home.Kill()
		requireSuccess(t, os.RemoveAll(home.Config.DataDirectory))
		requireSuccess(t, mirror.Start())
		requireSuccess(t, home.Start())
	}

	restoreWithMirror(secondMirror)
	waitUntil(t, stepTimeout, func() error {
		_, _ = operator.tryCommand("accept-loss", firstMirror.Name) // It fails until the server waits for that mirror.
		_, err := operator.tryCommand("user", "suspend", userID)
		return ignoreUnsaved(err)
	})
	operator.waitForOutput(secondMirror.Name+" true 0", "status")

	restoreWithMirror(firstMirror)
	operator.waitForOutput(firstMirror.Name+" true 0", "status")
	operator.waitForOutput(userID, "user", "suspensions")
}
