package test

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
)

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
