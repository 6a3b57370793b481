package test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
)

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

func TestRollingUpgradeAndRollbackDuringACall(t *testing.T) {
	t.Parallel()
	previous := buildPreviousRelease(t)
	north, south := startTwoOperators(t, previous)
	call := startMonitoredCall(t, north.runCommand("room", "create", "--public", "--as", "alice"))
	north.addMember(call, "alice")
	south.addMember(call, "bob")
	for _, o := range []*operator{north, south} {
		o.runCommand("backup", "before-upgrade.tar")
		o.executable, o.process.Command[0] = executable, executable
		o.restartServer()
		o.addMember(call, "upgraded")
		o.runCommand("doctor")
	}
	north.runCommand("user", "suspend", "@mallory:north.test")

	for _, o := range []*operator{north, south} {
		requireSuccess(t, o.process.Stop())
		o.executable, o.process.Command[0] = previous, previous
		o.expectFailure("format version 7", "serve")
		requireSuccess(t, os.RemoveAll(o.resolvePath("data")))
		o.runCommand("restore", "before-upgrade.tar")
		o.restartServer()
		o.addMember(call, "downgraded")
	}
	north.expectFailure("suspended", "room", "create", "--as", "mallory")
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
	install := func(o *operator, installed string) {
		o.executable, o.process.Command[0] = installed, installed
		o.restartServer()
	}
	install(south, executable)
	call := startMonitoredCall(t, north.runCommand("room", "create", "--public", "--as", "alice"))
	north.addMember(call, "alice")
	south.addMember(call, "bob")
	call.expectLockout(func() { south.runCommand("user", "suspend", "@bob:south.test") }, call.settled[1])
	north.waitForOutput("@bob:", "history", call.roomID, "--as", "alice")
	north.runCommand("backup", "before-upgrade.tar")
	install(north, executable)
	south.runCommand("user", "erase", "@bob:south.test")

	requireSuccess(t, north.process.Stop())
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.executable = previous
	north.runCommand("restore", "before-upgrade.tar")
	install(north, previous)
	install(north, executable)
	waitUntil(t, convergenceLimit, func() error {
		export, err := north.tryCommand("user", "export", "@bob:south.test")
		if strings.Contains(export, "@bob:") {
			return fmt.Errorf("the export has the erased user:\n%s", export)
		}
		return err
	})
}
