package cpu

import "golang.org/x/sys/unix"

// swapNiceValue sets the nice value of the calling thread, and returns the previous one.
func swapNiceValue(niceValue int) (int, error) {
	// On Linux, process 0 is the calling thread, and the system call returns 20 minus the nice value.
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return 0, err
	}
	return 20 - priority, unix.Setpriority(unix.PRIO_PROCESS, 0, niceValue)
}
