package transport

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha1" //nolint:gosec // RFC 6455 prescribes it for the handshake, where it protects nothing.
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/rollcall/rollcall/internal/wire"
)

const (
	devicePath   = "/v1/device"
	subprotocol  = "rollcall.v1.proto"
	acceptSuffix = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
	// maxHandshakeSize bounds the headers of the response.
	maxHandshakeSize = 64 << 10
)

// statusError is the HTTP status of a response that is no upgrade.
type statusError int

func (e statusError) Error() string {
	return fmt.Sprintf("unexpected HTTP response status: %d", int(e))
}

// DialFunc opens a TCP connection.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Dialer opens device WebSockets.
type Dialer struct {
	Dial DialFunc
	// TLSConfig can be nil.
	TLSConfig *tls.Config
	// Proxy is like http.Transport.Proxy, and can be nil.
	Proxy func(*http.Request) (*url.URL, error)
}

// DialWebSocket opens the device WebSocket of serverURL on a TCP connection from d.Dial. No error contains resumeMark.
func (d Dialer) DialWebSocket(ctx context.Context, serverURL, resumeMark string) (io.ReadWriter, error) {
	target, err := url.Parse(serverURL + devicePath)
	if err != nil {
		return nil, err
	}
	// The server tells a device from an API client by this list.
	protocols := []string{"http/1.1"}
	if resumeMark != "" {
		target.RawQuery, protocols = resumeMark, append(protocols, resumeMark)
	}
	key := base64.StdEncoding.EncodeToString([]byte(rand.Text()[:16]))
	request := &http.Request{Method: http.MethodGet, URL: target, Header: http.Header{
		"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "User-Agent": nil,
		"Sec-WebSocket-Version": {"13"}, "Sec-WebSocket-Key": {key}, "Sec-WebSocket-Protocol": {subprotocol},
	}}
	response, stream, err := d.sendHandshake(ctx, request, protocols) //nolint:bodyclose // The caller closes the TCP connection.
	if err == nil {
		err = checkUpgrade(response, key)
	}
	if err != nil {
		return nil, fmt.Errorf("open WebSocket %s: %w", redactURL(serverURL+devicePath), err)
	}
	return stream, nil
}

// sendHandshake returns the response to request, and the stream that follows it if that is an upgrade.
func (d Dialer) sendHandshake(ctx context.Context, request *http.Request, protocols []string) (*http.Response, io.ReadWriter, error) {
	if d.Proxy != nil {
		if proxy, err := d.Proxy(request); err != nil {
			return nil, nil, err
		} else if proxy != nil {
			// net/http knows each kind of proxy. A direct dial avoids it, because it costs three goroutines.
			pool := &http.Transport{Proxy: http.ProxyURL(proxy), DialContext: d.Dial, TLSClientConfig: prepareTLSConfig(d.TLSConfig, "", protocols)}
			response, err := pool.RoundTrip(request.WithContext(ctx))
			if err != nil {
				return nil, nil, fmt.Errorf("proxy %s: %w", redactURL(proxy.String()), err)
			}
			stream, _ := response.Body.(io.ReadWriter)
			return response, stream, nil
		}
	}
	target := request.URL
	port := cmp.Or(target.Port(), map[string]string{"http": "80", "https": "443"}[target.Scheme])
	stream, err := d.Dial(ctx, "tcp", net.JoinHostPort(target.Hostname(), port))
	if err != nil {
		return nil, nil, err
	}
	if target.Scheme == "https" {
		stream = tls.Client(stream, prepareTLSConfig(d.TLSConfig, target.Hostname(), protocols))
	}
	var encoded bytes.Buffer
	if err := request.Write(&encoded); err != nil {
		return nil, nil, err
	}
	if _, err := encoded.WriteTo(stream); err != nil {
		return nil, nil, err
	}
	input := bufio.NewReaderSize(io.LimitReader(stream, maxHandshakeSize), bytes.MinRead)
	for {
		response, err := http.ReadResponse(input, request)
		if err != nil {
			return nil, nil, err
		}
		if response.StatusCode == http.StatusSwitchingProtocols || response.StatusCode >= http.StatusOK {
			unread, _ := input.Peek(input.Buffered())
			return response, struct {
				io.Reader
				io.Writer
			}{io.MultiReader(bytes.NewReader(bytes.Clone(unread)), stream), stream}, nil
		}
	}
}

// checkUpgrade applies the client's checks of RFC 6455, section 4.1, to the response to a handshake with key.
func checkUpgrade(response *http.Response, key string) error {
	if response.StatusCode != http.StatusSwitchingProtocols {
		return statusError(response.StatusCode)
	}
	digest := sha1.Sum([]byte(key + acceptSuffix)) //nolint:gosec // See the import.
	header := response.Header
	for name, isValid := range map[string]bool{
		"Upgrade":                  strings.EqualFold(header.Get("Upgrade"), "websocket"),
		"Connection":               wire.HasHeaderToken(header, "Connection", "Upgrade"),
		"Sec-WebSocket-Accept":     header.Get("Sec-WebSocket-Accept") == base64.StdEncoding.EncodeToString(digest[:]),
		"Sec-WebSocket-Extensions": header.Get("Sec-WebSocket-Extensions") == "",
		"Sec-WebSocket-Protocol":   cmp.Or(header.Get("Sec-WebSocket-Protocol"), subprotocol) == subprotocol,
	} {
		if !isValid {
			return fmt.Errorf("the response has the invalid %s header %.100q", name, header.Values(name))
		}
	}
	return nil
}

// IsOverloadNotice reports whether a dial ended with status 429, or with the TLS alert user_canceled, whose type
// crypto/tls does not export.
func IsOverloadNotice(err error) bool {
	const userCanceled = tls.AlertError(90)
	failure, isFailure := errors.AsType[*net.OpError](err)
	return errors.Is(err, statusError(http.StatusTooManyRequests)) ||
		(isFailure && failure.Op == "remote error" && failure.Err.Error() == userCanceled.Error())
}

// prepareTLSConfig returns a copy of config that names the server and offers only protocols.
func prepareTLSConfig(config *tls.Config, hostname string, protocols []string) *tls.Config {
	config = cmp.Or(config.Clone(), new(tls.Config))
	config.NextProtos = protocols
	config.ServerName = cmp.Or(config.ServerName, hostname)
	return config
}
