package media

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"time"
)

// Listen returns a listener on address and its media URL. Without a certificate it speaks plain HTTP.
func Listen(address string, certificate *tls.Certificate) (listener net.Listener, mediaURL string, err error) {
	listener, err = net.Listen("tcp", address)
	if err != nil {
		return nil, "", err
	}
	location := listener.Addr().String() + Path
	if certificate == nil {
		return listener, "ws://" + location, nil
	}
	return tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{*certificate}}), "wss://" + location, nil
}

// Serve answers on listener until ctx ends.
func (f *Forwarder) Serve(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.Handle("GET "+Path, f)
	server := &http.Server{
		Handler:           mux,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    16 << 10,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
