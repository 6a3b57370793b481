//go:build !386 && !race

package tcp

import (
	"syscall"
	"unsafe"
)

// transferBytes makes systemCall, which is SYS_RECVFROM or SYS_SENDTO, without notifying the scheduler. buffer is not empty.
func transferBytes(systemCall, descriptor uintptr, buffer []byte) (uintptr, syscall.Errno) {
	size, _, errno := syscall.RawSyscall6(systemCall, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), syscall.MSG_NOSIGNAL, 0, 0)
	return size, errno
}
