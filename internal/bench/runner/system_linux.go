package runner

import (
	"errors"
	"math/rand/v2"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// spreadSourceAddress makes dialer connect from a random loopback address. From a single address,
// the search for a free port slows down as a server's connections approach the ephemeral range's
// size. The port is chosen at connect, not at bind, so that it need be unique per destination only.
func spreadSourceAddress(dialer *net.Dialer) {
	dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 1+rand.N[byte](4), rand.N[byte](255), 1+rand.N[byte](254))}
	dialer.Control = func(_, _ string, socket syscall.RawConn) error {
		return setSocketOption(socket, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	}
}

// limitSocketBuffer keeps a capped link's queue short. By default the kernel would accept megabytes
// from the sender, which at the cap is a queue of many seconds that no real path has. Loopback's
// 64 KiB segments do not fit a small buffer, so the segment size is that of Ethernet.
func limitSocketBuffer(_, _ string, socket syscall.RawConn) error {
	return errors.Join(
		setSocketOption(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, 16<<10),
		setSocketOption(socket, unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1460))
}

func setSocketOption(socket syscall.RawConn, level, option, value int) error {
	var optionError error
	controlError := socket.Control(func(descriptor uintptr) { optionError = unix.SetsockoptInt(int(descriptor), level, option, value) })
	return errors.Join(controlError, optionError)
}

// adviseHugePages asks for huge pages, which a kernel without them refuses harmlessly.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
