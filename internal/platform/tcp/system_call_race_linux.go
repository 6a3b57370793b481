//go:build !386 && race

package tcp

import (
	"errors"
	"syscall"
)

// transferBytes uses the standard library's wrappers, which tell the race detector that the kernel accesses buffer, and that
// a write precedes the read of its data. Everything above the system call is the production code.
func transferBytes(systemCall, descriptor uintptr, buffer []byte) (uintptr, syscall.Errno) {
	transfer := syscall.Write
	if systemCall == syscall.SYS_RECVFROM {
		transfer = syscall.Read
	}
	size, err := transfer(int(descriptor), buffer)
	errno, _ := errors.AsType[syscall.Errno](err)
	return uintptr(size), errno
}
