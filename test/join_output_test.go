package test

import (
	"fmt"
	"os/exec"
	"regexp"
	"testing"
)

func TestJoinHangsUpWhenItsOutputIsClosed(t *testing.T) {
	t.Parallel()
	instructions := waitForText(t, startCommand(t, "cluster", "--servers", "2").LogPath, "Ctrl-C")
	joinCommands := regexp.MustCompile(`(?m)^ +(.* join .*--media .*)$`).FindAllStringSubmatch(instructions, -1)
	_, aliceInput, aliceOutput := startTerminal(t, joinCommands[0][1])
	bob := exec.CommandContext(newStepContext(t), "sh", "-c", "exec "+joinCommands[1][1]+" --listen")
	bobOutput, err := bob.StdoutPipe()
	requireSuccess(t, err)
	requireSuccess(t, bob.Start())
	waitForText(t, aliceOutput, "+ @bob:server1.test")
	requireSuccess(t, bobOutput.Close())
	fmt.Fprintln(aliceInput, "hello")
	if err := bob.Wait(); bob.ProcessState.ExitCode() != 1 {
		t.Fatalf("the command ended with %v, expected exit code 1", err)
	}
	waitForText(t, aliceOutput, ": hang_up")
}
