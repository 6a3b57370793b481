//go:build !linux

package localsocket

import (
	"context"
	"errors"
	"net"
)

// Listen returns errors.ErrUnsupported.
func Listen(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

// Dial returns errors.ErrUnsupported.
func Dial(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported }

// GetPeerUser returns errors.ErrUnsupported.
func GetPeerUser(net.Conn) (User, error) { return 0, errors.ErrUnsupported }
