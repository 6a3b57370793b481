package test

import (
	"crypto/ed25519"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/directory"
)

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
