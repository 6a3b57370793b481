package test

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/directory"
)

func TestStartRefusesAFileThatOmitsARevocationOfAnEarlierFile(t *testing.T) {
	t.Parallel()
	federation := launchFederation(t, 2)
	server, revokedName, authority := federation.Servers[0], federation.Servers[1].Name, federation.DirectoryAuthority
	requireSuccess(t, federation.Servers[1].Stop())
	requireSuccess(t, server.Stop())
	revoking, err := federation.Directory.RevokeServer(authority, revokedName)
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(server.Config.Federation.DirectoryFile, revoking.Encode(), 0o644))
	requireSuccess(t, server.Start())
	requireSuccess(t, server.WaitUntilReady(newStepContext(t)))
	requireSuccess(t, server.Stop())

	omitting := federation.Directory
	for range 2 {
		omitting, err = omitting.ChangeAddress(authority, revokedName, "127.0.0.1:1")
		requireSuccess(t, err)
	}
	requireSuccess(t, os.WriteFile(server.Config.Federation.DirectoryFile, omitting.Encode(), 0o644))
	newServerShell(t, server).expectFailure("omits the revocation", "config", "check")
	newServerShell(t, server).expectFailure("omits the revocation", "serve")
}

func waitForRetainedRevocation(t *testing.T, server *cluster.Server) {
	t.Helper()
	waitUntil(t, stepTimeout, func() error {
		stored, err := server.Config.ReadDirectory()
		if err != nil {
			return err
		}
		_, err = stored.GetActiveServer("server2.test")
		return checkContains(fmt.Sprint(err), "revoked")
	})
}

func TestRetainedRevocationOutlastsADisk(t *testing.T) {
	t.Parallel()
	federation := launchWithOptions(t, cluster.Options{Servers: []cluster.ServerOptions{{}, {OtherNodes: make([]cluster.NodeOptions, 2)}, {}}})
	server, peer, revoked, authority := federation.Servers[0], federation.Servers[1], federation.Servers[2], federation.DirectoryAuthority
	requireSuccess(t, federation.Stop())
	revoking, err := federation.Directory.RevokeServer(authority, revoked.Name)
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(server.Config.Federation.DirectoryFile, revoking.Encode(), 0o644))
	requireSuccess(t, server.Start())
	omitting := federation.Directory
	for range 2 {
		omitting, err = omitting.ChangeAddress(authority, revoked.Name, "127.0.0.1:1")
		requireSuccess(t, err)
	}

	t.Log("The revocation reaches every node of a server that never had its version.")
	for _, node := range peer.Nodes {
		requireSuccess(t, os.WriteFile(node.Config.Federation.DirectoryFile, omitting.Encode(), 0o644))
		requireSuccess(t, node.Start())
	}
	for _, node := range peer.Nodes {
		waitForRetainedRevocation(t, node)
	}

	t.Log("A server that has lost its disk gets it from its mirror.")
	requireSuccess(t, server.Stop())
	requireSuccess(t, os.RemoveAll(server.Config.DataDirectory))
	requireSuccess(t, server.Start())
	requireSuccess(t, server.WaitUntilReady(newStepContext(t)))
	waitForRetainedRevocation(t, server)

	t.Log("A backup has it.")
	backup := filepath.Join(t.TempDir(), "backup.tar")
	newServerShell(t, server).runCommand("backup", backup)
	requireSuccess(t, server.Stop())
	requireSuccess(t, os.RemoveAll(server.Config.DataDirectory))
	newServerShell(t, server).runCommand("restore", backup)
	waitForRetainedRevocation(t, server)
}

var authorityPattern = regexp.MustCompile(`authority = ['"](.*)['"]`)

func TestRoomOfAThiefsServerSurvivesANewAuthority(t *testing.T) {
	t.Parallel()
	runAuthorityTheft(t, 0)
}

// The key that signed the events of the thief's server is then only in the replacement's archive.
func TestRoomSurvivesANewAuthorityAfterAThiefHasFilledTheDirectory(t *testing.T) {
	t.Parallel()
	runAuthorityTheft(t, directory.MaxRetiredKeyCount)
}

// runAuthorityTheft has the thief add a server, and then rotate the key of an honest one rotationCount times.
func runAuthorityTheft(t *testing.T, rotationCount int) {
	north, south := startTwoOperators(t, executable)
	authority, thief := north.authority, shell{t: t, directory: t.TempDir()}
	oldKey := authorityPattern.FindStringSubmatch(readFile(t, authority.resolvePath("directory.toml")))[1]
	addServer := func(name string, signer shell) *operator {
		added := newOperator(t, name, signer, oldKey)
		north.runCommand("directory", "publish", "--file", signer.resolvePath("directory.toml"))
		added.startNewServer()
		added.waitUntilReady()
		return added
	}
	watcher, uninvolved := addServer("watcher.test", authority), addServer("uninvolved.test", authority)
	servers := []*operator{north, south, watcher, uninvolved}
	requireSuccess(t, os.CopyFS(thief.directory, os.DirFS(authority.directory)))
	requireSuccess(t, os.Chmod(thief.resolvePath("authority.key"), 0o600))
	roomID := north.runCommand("room", "create", "--public", "--as", "alice")
	attendCall := func(o *operator, user string) {
		call := startMonitoredCall(t, roomID)
		o.addMember(call, user)
		attendee := call.settled[0]
		call.mutex.Lock()
		call.settled = nil
		call.mutex.Unlock()
		_, err := attendee.call.Leave(newStepContext(t))
		requireSuccess(t, err)
	}
	attendCall(watcher, "bob")
	attendCall(south, "carol")
	requireSuccess(t, south.process.Stop())

	t.Log("The thief adds a server, whose user attends a call. The stopped server, which is in the room, never learns of it.")
	added := addServer("added.test", thief)
	attendCall(added, "eve")
	for _, o := range []*operator{north, watcher} {
		o.waitForOutput("@eve:added.test", "user", "export", "@eve:added.test")
	}
	for range rotationCount {
		key, _, err := ed25519.GenerateKey(nil)
		requireSuccess(t, err)
		thief.runCommand("directory", "rotate-key", "watcher.test", directory.FormatPublicKey(key))
	}
	north.runCommand("directory", "publish", "--file", thief.resolvePath("directory.toml"))
	for _, o := range []*operator{added, north, watcher, uninvolved} {
		requireSuccess(t, o.process.Stop())
	}

	replaceAuthority := func(flags ...string) {
		requireSuccess(t, os.Remove(authority.resolvePath("authority.key")))
		newKey := authority.runCommand(append([]string{"directory", "replace-authority"}, flags...)...)
		for _, o := range servers {
			settings := authorityPattern.ReplaceAllLiteralString(readFile(t, o.resolvePath("rollcall.toml")), "authority = '"+newKey+"'")
			requireSuccess(t, os.WriteFile(o.resolvePath("rollcall.toml"), []byte(settings), 0o644))
			requireSuccess(t, os.WriteFile(o.resolvePath("directory.toml"), []byte(readFile(t, authority.resolvePath("directory.toml"))), 0o644))
		}
	}
	replaceAuthority()
	north.expectFailure("replace-authority --installed", "config", "check")
	replaceAuthority("--installed", north.resolvePath("data/directory.toml"))
	for _, o := range servers {
		requireSuccess(t, o.process.Start())
	}
	for _, o := range servers {
		o.waitUntilReady()
	}

	t.Log("The new authority edits the directory. A server that gets the edit over a link restarts with it.")
	key, _, err := ed25519.GenerateKey(nil)
	requireSuccess(t, err)
	authority.runCommand("directory", "add", "later.test", "127.0.0.1:1", directory.FormatPublicKey(key))
	authority.runCommand("directory", "revoke", "later.test")
	north.runCommand("directory", "publish", "--file", authority.resolvePath("directory.toml"))
	key, _, err = ed25519.GenerateKey(nil)
	requireSuccess(t, err)
	authority.runCommand("directory", "rotate-key", "watcher.test", directory.FormatPublicKey(key)) // Never published.
	uninvolved.waitForOutput("later.test", "directory", "show", "--file", uninvolved.resolvePath("data/directory.toml"))
	requireSuccess(t, uninvolved.process.Stop())
	requireSuccess(t, uninvolved.process.Start())
	uninvolved.waitUntilReady()

	uninvolved.runCommand("room", "join", roomID, "--as", "dave")
	call := startMonitoredCall(t, roomID)
	north.addMember(call, "alice")
	south.addMember(call, "carol")
	call.monitorFor(3 * time.Second)
	for user, o := range map[string]*operator{"alice": north, "carol": south, "dave": uninvolved} {
		o.waitForOutput("@eve:added.test", "user", "export", "@eve:added.test")
		o.runCommand("history", roomID, "--as", user)
		listed := regexp.MustCompile(`@\w+`).FindAllString(o.runCommand("roster", roomID, "--as", user), -1)
		if slices.Sort(listed); !slices.Equal(listed, []string{"@alice", "@carol"}) {
			t.Errorf("%s lists %v, expected alice and carol", o.process.Name, listed)
		}
	}
	for _, o := range servers {
		if count := strings.Count(readFile(t, o.process.LogPath), "bad event signature"); count > 0 {
			t.Errorf("%s has logged a bad event signature %d times", o.process.Name, count)
		}
	}
}

func (o *operator) restartServer() {
	o.t.Helper()
	requireSuccess(o.t, o.process.Restart(newStepContext(o.t)))
}

func startTwoOperators(t *testing.T, executable string) (north, south *operator) {
	authority := shell{t: t, directory: t.TempDir(), executable: executable}
	authorityKey := authority.runCommand("directory", "create")
	north, south = newOperator(t, "north.test", authority, authorityKey), newOperator(t, "south.test", authority, authorityKey)
	north.startNewServer()
	south.startNewServer()
	north.waitUntilReady()
	south.waitUntilReady()
	return north, south
}

func TestAuthorityKeyIsReplacedDuringACall(t *testing.T) {
	t.Parallel()
	north, south := startTwoOperators(t, executable)
	authority := north.authority
	call := startMonitoredCall(t, north.runCommand("room", "create", "--public", "--as", "alice"))
	north.addMember(call, "alice")
	thief := shell{t: t, directory: t.TempDir()}
	requireSuccess(t, os.CopyFS(thief.directory, os.DirFS(authority.directory)))
	requireSuccess(t, os.Chmod(thief.resolvePath("authority.key"), 0o600))

	authority.expectFailure("already exists", "directory", "replace-authority")
	requireSuccess(t, os.Remove(authority.resolvePath("authority.key")))
	newKey := authority.runCommand("directory", "replace-authority")
	for index, o := range []*operator{north, south} {
		settings := regexp.MustCompile(`directory_authority = .*`).ReplaceAllLiteralString(readFile(t, o.resolvePath("rollcall.toml")), "directory_authority = '"+newKey+"'")
		requireSuccess(t, os.WriteFile(o.resolvePath("rollcall.toml"), []byte(settings), 0o644))
		requireSuccess(t, os.WriteFile(o.resolvePath("directory.toml"), []byte(readFile(t, authority.resolvePath("directory.toml"))), 0o644))
		o.restartServer()
		south.addMember(call, fmt.Sprint("visitor", index))
	}

	thief.runCommand("directory", "revoke", "south.test")
	north.expectFailure("bad directory signature", "directory", "publish", "--file", thief.resolvePath("directory.toml"))
	south.forwardToAuthority(south.runCommand("key", "rotate"))
	north.publishDirectory()
	south.waitForOutput("directory version 4", "status")
}

func TestServerWithALostKeyFileReturnsUnderItsName(t *testing.T) {
	t.Parallel()
	north, south := startTwoOperators(t, executable)
	roomID := south.runCommand("room", "create", "Council", "--public", "--as", "bob")
	north.runCommand("room", "join", roomID, "--as", "alice")
	south.runCommand("room", "ban", roomID, "@mallory:south.test", "--as", "bob")
	north.waitForOutput("@mallory:south.test ban", "room", "show", roomID, "--as", "alice")
	south.runCommand("backup", "backup.tar")
	requireSuccess(t, south.process.Stop())
	south.expectFailure("exists", "key", "create")
	requireSuccess(t, os.Remove(south.resolvePath("rollcall.key")))

	south.forwardToAuthority(south.runCommand("key", "create"))
	north.publishDirectory()
	requireSuccess(t, os.WriteFile(south.resolvePath("directory.toml"), []byte(readFile(t, north.resolvePath("directory.toml"))), 0o644))
	requireSuccess(t, os.RemoveAll(south.resolvePath("data")))
	south.expectFailure("does not belong to this server name and key file", "restore", "backup.tar")

	requireSuccess(t, os.RemoveAll(south.resolvePath("data")))
	south.runCommand("init", "south.test", "--database-only")
	south.startNewServer()
	south.waitUntilReady()
	call := startMonitoredCall(t, roomID)
	north.addMember(call, "alice")
	south.addMember(call, "bob")
	south.expectFailure("banned", "room", "join", roomID, "--as", "mallory")
}

func TestPreviousReleaseSharesACallWithAServerThatHasErased(t *testing.T) {
	t.Parallel()
	north, south := startTwoOperators(t, buildPreviousRelease(t))
	north.executable, north.process.Command[0] = executable, executable
	north.restartServer()
	call := startMonitoredCall(t, north.runCommand("room", "create", "--public", "--as", "alice"))
	north.addMember(call, "alice")
	north.addMember(call, "zoe")
	call.expectLockout(func() { north.runCommand("user", "suspend", "@zoe:north.test") }, call.settled[1])
	north.runCommand("user", "reinstate", "@zoe:north.test")
	north.runCommand("user", "erase", "@zoe:north.test")
	north.addMember(call, "carol")
	south.addMember(call, "bob")
	south.restartServer()
	south.addMember(call, "dave")
}

func TestRollbackByRestoreUndoesNoErasureOfAPeer(t *testing.T) {
	t.Parallel()
	previous := buildPreviousRelease(t)
	north, south := startTwoOperators(t, previous)
	south.installRelease(executable)
	call := startMonitoredCall(t, north.runCommand("room", "create", "--public", "--as", "alice"))
	north.addMember(call, "alice")
	south.addMember(call, "bob")
	call.expectLockout(func() { south.runCommand("user", "suspend", "@bob:south.test") }, call.settled[1])
	north.waitForOutput("@bob:", "history", call.roomID, "--as", "alice")
	north.runCommand("backup", "before-upgrade.tar")
	north.installRelease(executable)
	south.runCommand("user", "erase", "@bob:south.test")

	requireSuccess(t, north.process.Stop())
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.executable = previous
	north.runCommand("restore", "before-upgrade.tar")
	north.installRelease(previous)
	north.installRelease(executable)
	waitUntil(t, convergenceLimit, func() error {
		export, err := north.tryCommand("user", "export", "@bob:south.test")
		if strings.Contains(export, "@bob:") {
			return fmt.Errorf("the export has the erased user:\n%s", export)
		}
		return err
	})
}
