package cluster

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is the TimerSlackNSec of deploy/rollcall.service.
const timerSlack = 500 * time.Microsecond

// setTimerSlack applies timerSlack to the calling thread, whose children inherit it.
func setTimerSlack() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // A failure costs only CPU time.
}

// getChildAttributes makes the kernel kill a child when its parent dies, even a paused child. The
// child has its own process group, so that Ctrl-C reaches only the parent, which stops it in order.
func getChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
