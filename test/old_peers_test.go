package test

import "testing"

func TestPeerOfRelease02IsRefusedByName(t *testing.T) {
	t.Parallel()
	const refusal = `server "south.test" runs a release before 0.3`
	f := startOldFederation(t, buildRelease(t, release02))
	north, south := f.north, f.south
	north.process.Kill()
	north.executable, north.process.Command[0] = executable, executable

	t.Log("The first start converts nothing beside that peer.")
	north.expectFailure(refusal, "serve")
	north.requireFormat(3)

	t.Log("A peer that was down then is refused when it returns.")
	south.process.Kill()
	f.startWithoutMirror()
	requireSuccess(t, south.process.Start())
	north.waitForOutput(refusal, "status")
	output, err := north.tryCommand("doctor", "south.test")
	if err == nil || checkContains(output+err.Error(), refusal) != nil {
		t.Errorf("doctor printed %q and returned %v, expected a failure with the refusal", output, err)
	}
	requireSuccess(t, checkContains(readFile(t, north.process.LogPath), "refusing the links of a server"))

	t.Log("Its upgrade to release 0.3 ends that.")
	south.process.Kill()
	south.process.Command[0] = buildPreviousRelease(t)
	requireSuccess(t, south.process.Start())
	north.waitForOutput("south.test true 0", "status")
	north.waitForSuccess("doctor", "south.test")
}
