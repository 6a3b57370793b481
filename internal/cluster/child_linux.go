package cluster

import "syscall"

// getChildAttributes makes the kernel kill a child when its parent dies, even a paused child. The
// child has its own process group, so that Ctrl-C reaches only the parent, which stops it in order.
func getChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
