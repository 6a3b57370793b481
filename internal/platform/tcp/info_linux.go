//go:build !386

package tcp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readTCPInfo returns zeros on an error. It precedes many writes, so it makes a raw system call as they do.
func readTCPInfo(descriptor uintptr) (info unix.TCPInfo) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}
