package localsocket

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
)

func formatAddress(name string) string {
	return fmt.Sprintf("@rollcall/%x", sha256.Sum256([]byte(name)))
}

// Listen accepts the connections of Dial with name, from every user.
func Listen(name string) (net.Listener, error) { return net.Listen("unix", formatAddress(name)) }

// Dial connects to the listener of name. Any user can take a free name, so the listener must be a process of root, of
// the caller's user, or of the owner of the file at ownedPath.
func Dial(ctx context.Context, name, ownedPath string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "unix", formatAddress(name))
	if err != nil {
		return nil, err
	}
	if err := checkPeer(socket, ownedPath); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// GetPeerUser returns the user of the process at the other end of socket, which is from Dial or from a listener of Listen.
func GetPeerUser(socket net.Conn) (User, error) {
	raw, err := socket.(*net.UnixConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var peer *syscall.Ucred
	controlError := raw.Control(func(descriptor uintptr) {
		peer, err = syscall.GetsockoptUcred(int(descriptor), syscall.SOL_SOCKET, syscall.SO_PEERCRED)
	})
	if err := errors.Join(controlError, err); err != nil {
		return 0, err
	}
	return User(peer.Uid), nil
}

func checkPeer(socket net.Conn, ownedPath string) error {
	peer, err := GetPeerUser(socket)
	if err != nil || peer.IsPrivileged() {
		return err
	}
	if info, err := os.Stat(ownedPath); err != nil || User(info.Sys().(*syscall.Stat_t).Uid) != peer {
		return fmt.Errorf("the local socket belongs to user %d, who does not own %s", peer, ownedPath)
	}
	return nil
}
