package test

import (
	"os"
	"regexp"
	"testing"
)

func TestRoomOfAThiefsServerSurvivesANewAuthority(t *testing.T) {
	t.Parallel()
	north, south := startTwoOperators(t, executable)
	authority, thief := north.authority, shell{t: t, directory: t.TempDir()}
	requireSuccess(t, os.CopyFS(thief.directory, os.DirFS(authority.directory)))
	requireSuccess(t, os.Chmod(thief.resolvePath("authority.key"), 0o600))
	roomID := north.runCommand("room", "create", "--public", "--as", "alice")
	requireSuccess(t, south.process.Stop())

	t.Log("The thief adds a server, whose user enters the room. The stopped server never learns of it.")
	oldKey := regexp.MustCompile(`authority = '(.*)'`).FindStringSubmatch(readFile(t, thief.resolvePath("directory.toml")))[1]
	added := newOperator(t, "added.test", thief, oldKey)
	north.runCommand("directory", "publish", "--file", thief.resolvePath("directory.toml"))
	added.startNewServer()
	added.waitUntilReady()
	added.runCommand("room", "join", roomID, "--as", "eve")
	north.waitForOutput("@eve:added.test join", "room", "show", roomID, "--as", "alice")
	requireSuccess(t, added.process.Stop())
	requireSuccess(t, north.process.Stop())

	replaceAuthority := func(flags ...string) {
		requireSuccess(t, os.Remove(authority.resolvePath("authority.key")))
		newKey := authority.runCommand(append([]string{"directory", "replace-authority"}, flags...)...)
		for _, o := range []*operator{north, south} {
			settings := regexp.MustCompile(`directory_authority = .*`).ReplaceAllLiteralString(readFile(t, o.resolvePath("rollcall.toml")), "directory_authority = '"+newKey+"'")
			requireSuccess(t, os.WriteFile(o.resolvePath("rollcall.toml"), []byte(settings), 0o644))
			requireSuccess(t, os.WriteFile(o.resolvePath("directory.toml"), []byte(readFile(t, authority.resolvePath("directory.toml"))), 0o644))
		}
	}
	replaceAuthority()
	north.expectFailure("replace-authority --installed", "config", "check")
	replaceAuthority("--installed", north.resolvePath("data/directory.toml"))
	requireSuccess(t, north.process.Start())
	requireSuccess(t, south.process.Start())
	north.waitUntilReady()
	south.waitUntilReady()

	call := startMonitoredCall(t, roomID)
	north.addMember(call, "carol")
	south.addMember(call, "bob")
	north.runCommand("history", roomID, "--as", "alice")
}
