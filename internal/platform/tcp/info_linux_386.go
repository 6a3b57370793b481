package tcp

import "golang.org/x/sys/unix"

// readTCPInfo returns zeros on an error. This architecture multiplexes its socket calls, which package unix handles.
func readTCPInfo(descriptor uintptr) unix.TCPInfo {
	info, _ := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	return *info
}
