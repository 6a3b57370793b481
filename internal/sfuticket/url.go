package sfuticket

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strings"
)

// MaxURLSize bounds the URL of an SFU.
const MaxURLSize = 256

// defaultPorts has the accepted schemes.
var defaultPorts = map[string]string{"https": ":443", "wss": ":443", "http": ":80", "ws": ":80"}

// NormalizeURL validates the URL of an SFU, and returns the form in which audiences are compared: with a lowercase scheme
// and host, and without a default port or a trailing slash.
func NormalizeURL(text string) (string, error) {
	if len(text) > MaxURLSize {
		return "", fmt.Errorf("the URL has %d bytes, limit is %d", len(text), MaxURLSize)
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" || defaultPorts[parsed.Scheme] == "" {
		return "", errors.New("expected a URL such as https://sfu.example.org, with the scheme https or wss")
	}
	if parsed.User != nil || strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r > '~' || strings.ContainsRune(`?#\"<>`, r) }) {
		return "", errors.New("expected a URL in printable ASCII, without credentials, a query or a fragment")
	}
	if _, err := netip.ParseAddrPort("0.0.0.0:" + parsed.Port()); strings.HasSuffix(parsed.Host, ":"+parsed.Port()) && err != nil {
		return "", fmt.Errorf("port %q is not a number up to 65535", parsed.Port())
	}
	host := strings.ToLower(parsed.Hostname())
	address, err := netip.ParseAddr(host)
	if isLoopback := host == "localhost" || err == nil && address.IsLoopback(); !isLoopback && defaultPorts[parsed.Scheme] == ":80" {
		return "", fmt.Errorf("the scheme %s is accepted only for a loopback host, not for %q", parsed.Scheme, host)
	}
	parsed.Host = strings.TrimSuffix(strings.ToLower(parsed.Host), defaultPorts[parsed.Scheme])
	return strings.TrimRight(parsed.String(), "/"), nil
}
