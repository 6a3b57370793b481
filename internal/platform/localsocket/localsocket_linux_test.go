package localsocket

import (
	"net"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

func TestDialRefusesTheListenerOfAnotherUser(t *testing.T) {
	const otherUser = 4001
	dataDirectory := t.TempDir()
	listeners := make(chan net.Listener, 1)
	go func() {
		defer close(listeners)
		runtime.LockOSThread() // The raw system call changes only this thread, which ends with the goroutine.
		if _, _, errno := syscall.RawSyscall(syscall.SYS_SETREUID, ^uintptr(0), otherUser, 0); errno == 0 {
			listener, _ := Listen(dataDirectory)
			listeners <- listener
		}
	}()
	listener, hasChangedUser := <-listeners
	if !hasChangedUser {
		t.Skip("needs root")
	}
	defer listener.Close()
	if _, err := Dial(t.Context(), dataDirectory, dataDirectory); err == nil || !strings.Contains(err.Error(), "belongs to user 4001") {
		t.Errorf("error = %v, expected a refusal of user 4001", err)
	}
	if err := os.Chown(dataDirectory, otherUser, -1); err != nil {
		t.Fatal(err)
	}
	socket, err := Dial(t.Context(), dataDirectory, dataDirectory)
	if err != nil {
		t.Fatalf("the owner of the data directory was refused: %v", err)
	}
	socket.Close()
}
