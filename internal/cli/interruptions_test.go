package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/directory"
)

func TestCanceledRestoreEndsWhileItsInputIsStalled(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init a.test")
	if err := os.RemoveAll("data"); err != nil {
		t.Fatal(err)
	}
	input, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		_, _ = writer.Write([]byte{0}) // It returns once the command has read the byte.
		cancel()
	}()
	var output strings.Builder
	exitCode := Run(ctx, []string{"restore", "-"}, &Console{Stdin: input, Stdout: &output, Stderr: &output})
	if entries, _ := os.ReadDir("data"); exitCode != exitFailure || len(entries) > 0 || !strings.Contains(output.String(), "canceled") {
		t.Errorf("restore exited %d and left %v:\n%s", exitCode, entries, &output)
	}
}

func TestConcurrentEditsOfOneFileAllTakeEffect(t *testing.T) {
	const editCount = 16
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init a.test")
	var commands sync.WaitGroup
	for index := range editCount {
		key := directory.FormatPublicKey(config.GenerateSecrets().GetPublicKey())
		for _, commandLine := range []string{"key rotate", fmt.Sprintf("directory add s%d.test 127.0.0.1:%d %s", index, index+1, key)} {
			commands.Go(func() {
				var output strings.Builder
				if exitCode := Run(t.Context(), strings.Fields(commandLine), &Console{Stdout: &output, Stderr: &output}); exitCode != 0 {
					t.Errorf("rollcall %s exited %d:\n%s", commandLine, exitCode, &output)
				}
			})
		}
	}
	commands.Wait()
	if count := strings.Count(runCommand(t, 0, "directory show"), "active"); count != editCount+1 {
		t.Errorf("the directory has %d servers, expected %d", count, editCount+1)
	}
	secrets, err := config.LoadSecrets("rollcall.key")
	if err != nil {
		t.Fatal(err)
	}
	if count := len(secrets.SigningKeys); count != editCount+1 {
		t.Errorf("the key file has %d signing keys, expected %d", count, editCount+1)
	}
}
