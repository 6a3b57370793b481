package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/platform/localsocket"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

// getListenerAddress returns the host:port at which this machine reaches the device listener.
func getListenerAddress(devices config.Devices) string {
	host, port, _ := net.SplitHostPort(devices.ListenAddress) // config.Load has validated it.
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, port)
}

// resolveLocalEndpoint returns the options that reach the server of loaded on this machine, through no proxy. It uses
// the device listener if the server has no local socket, or without prefersLocalSocket.
func resolveLocalEndpoint(loaded config.Config, prefersLocalSocket bool) (options client.Options, err error) {
	listenerAddress := getListenerAddress(loaded.Devices)
	// The SDK accepts plain HTTP only for a loopback host, so Dial maps that to the listener.
	urlAddress := listenerAddress
	if config.CheckSecureURL("http://"+urlAddress) != nil {
		_, port, _ := net.SplitHostPort(listenerAddress)
		urlAddress = net.JoinHostPort("localhost", port)
	}
	options.ServerURL = "http://" + urlAddress
	options.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return localsocket.Dial(ctx, loaded.GetLocalSocketName(), loaded.DataDirectory)
	}
	if prefersLocalSocket {
		if socket, err := options.Dial(context.Background(), "", ""); err == nil {
			return options, socket.Close()
		}
	}
	if loaded.Devices.HasTLS() {
		urlAddress, options.ServerURL = listenerAddress, "https://"+listenerAddress
		options.TLSConfig, err = pinCertificate(loaded.Devices)
	} else {
		err = checkListenerName(loaded)
	}
	options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != urlAddress || address == listenerAddress {
			return tcp.Dial(ctx, network, address)
		}
		return dialOwnAddress(ctx, listenerAddress)
	}
	return options, err
}

// checkListenerName fails if another server has taken the plain HTTP listener of loaded.
func checkListenerName(loaded config.Config) error {
	address := getListenerAddress(loaded.Devices)
	prober := http.Client{Transport: &http.Transport{DialContext: tcp.Dial, DisableKeepAlives: true}, Timeout: readinessTimeout}
	if response, err := prober.Get("http://" + address + "/healthz"); err == nil { // The command's own request reports an error.
		response.Body.Close()
		if name := response.Header.Get(gateway.ServerNameHeader); name != "" && name != loaded.ServerName {
			return fmt.Errorf("server %s is not running: its devices.listen_address %s is in use by server %.200q", loaded.ServerName, address, name)
		}
	}
	return nil
}

// dialOwnAddress fails unless address is one of this machine, whose traffic crosses no network.
func dialOwnAddress(ctx context.Context, address string) (net.Conn, error) {
	socket, err := tcp.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if remote := socket.RemoteAddr().(*net.TCPAddr).IP; !remote.IsLoopback() && !remote.Equal(socket.LocalAddr().(*net.TCPAddr).IP) {
		err = fmt.Errorf("devices.listen_address %s is on another machine, and has no TLS; use --server", address)
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// pinCertificate trusts only the key of the listener's own certificate, whatever its names and dates.
func pinCertificate(devices config.Devices) (*tls.Config, error) {
	loaded, err := gateway.LoadCertificate(devices)
	if err != nil {
		return nil, err
	}
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		if string(state.PeerCertificates[0].RawSubjectPublicKeyInfo) != string(loaded.Leaf.RawSubjectPublicKeyInfo) {
			return fmt.Errorf("the server does not have the key of %s, so it gets no token from the key file", devices.CertificateFile)
		}
		return nil
	}}, nil
}

// restrictToOwnServer keeps a token from the key file from reaching another server than that of the configuration.
func (f configFlag) restrictToOwnServer(options *client.Options) error {
	loaded, err := config.Load(f.Config)
	if err != nil {
		return err
	}
	deviceURL, _ := url.Parse(loaded.Nodes.DeviceURL) // config.Load has validated it.
	for _, text := range append([]string{options.ServerURL}, options.FallbackURLs...) {
		target, _ := url.Parse(text) // So has resolveRemoteEndpoint.
		isSecure := target.Scheme == "https"
		switch {
		case !isSecure && target.Host == getListenerAddress(loaded.Devices):
			if err := checkListenerName(loaded); err != nil {
				return err
			}
		case target.Host == deviceURL.Host, isSecure && target.Hostname() == loaded.ServerName:
		case isSecure && loaded.Devices.HasTLS():
			if options.TLSConfig, err = pinCertificate(loaded.Devices); err != nil {
				return err
			}
		default:
			return fmt.Errorf("--as sends a token of %s, and %s does not configure %s for that server; pass the output of `rollcall token` as --token instead", loaded.ServerName, f.Config, text)
		}
	}
	return nil
}
