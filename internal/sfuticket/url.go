package sfuticket

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

// MaxURLSize bounds the URL of an SFU.
const MaxURLSize = 256

// urlPattern is narrower than any parser of URLs, so that Go and browsers agree on the host. Its groups are the scheme, the
// host, the port and the path.
var urlPattern = regexp.MustCompile(`^([A-Za-z]+)://([\w.-]+|\[[0-9A-Fa-f:.]+\])(?::([1-9]\d*))?(/[\w./~%-]*)?$`)

// defaultPorts has the accepted schemes.
var defaultPorts = map[string]string{"https": "443", "wss": "443", "http": "80", "ws": "80"}

// NormalizeURL validates the URL of an SFU, and returns the form in which audiences are compared: with a lowercase scheme
// and host, and without a default port or a trailing slash.
func NormalizeURL(text string) (string, error) {
	if len(text) > MaxURLSize {
		return "", fmt.Errorf("the URL has %d bytes, limit is %d", len(text), MaxURLSize)
	}
	groups := urlPattern.FindStringSubmatch(text)
	if groups == nil {
		return "", errors.New("expected an ASCII URL such as https://sfu.example.org:8443/path, without credentials, a query or a fragment")
	}
	scheme, host, port := strings.ToLower(groups[1]), strings.ToLower(groups[2]), groups[3]
	address, _ := netip.ParseAddr(strings.Trim(host, "[]")) // That of a name is no loopback address.
	if isLoopback := host == "localhost" || address.IsLoopback(); defaultPorts[scheme] != "443" && (defaultPorts[scheme] == "" || !isLoopback) {
		return "", fmt.Errorf("the scheme is %s, expected https or wss, or for a loopback host also http or ws", scheme)
	}
	if port != "" && port != defaultPorts[scheme] {
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return "", fmt.Errorf("the port is %s, limit is 65535", port)
		}
		host += ":" + port
	}
	return scheme + "://" + host + strings.TrimRight(groups[4], "/"), nil
}
