// Package transport connects the Go SDK to a server: it selects a URL and an IP address, and implements the device WebSocket.
package transport

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/rollcall/rollcall/internal/platform/tcp"
)

const (
	// maxNodeCount bounds the URLs that a server can add.
	maxNodeCount = 32
	// maxRankCount bounds AddressBook.ranks, while a host name keeps resolving to new addresses.
	maxRankCount = 256
)

// AddressBook decides where to dial one server: which of its URLs, and which IP address of that URL's host.
// The address that answered last is first, and the one that was tried or lost last is last.
type AddressBook struct {
	// lookUp and dial are those of the system, except in tests.
	lookUp func(ctx context.Context, host string) ([]string, error)
	dial   DialFunc

	// mutex guards the fields below. No other lock is taken while it is held.
	mutex sync.Mutex
	// urls starts with the configuredCount URLs of NewAddressBook. The server's own list follows.
	urls            []string
	configuredCount int
	// nodeURLs maps a URL to the server's own URL for the node that last answered at it.
	nodeURLs map[string]string
	// ranks orders URLs and IP addresses, ascending. lastRank is the greatest absolute value.
	ranks    map[string]int
	lastRank int
}

// parseServerURL returns serverURL without a final slash. It refuses a URL that would send the token in plain text.
func parseServerURL(serverURL string) (string, error) {
	parsed, err := url.Parse(serverURL)
	if err != nil || parsed.Hostname() == "" || strings.ContainsAny(serverURL, "?#") || (parsed.Scheme != "https" && parsed.Scheme != "http") {
		return "", fmt.Errorf("server URL %.200q must have the form https://host[:port][/path]", redactURL(serverURL))
	}
	address, _ := netip.ParseAddr(parsed.Hostname())
	if parsed.Scheme == "http" && parsed.Hostname() != "localhost" && !address.IsLoopback() {
		return "", fmt.Errorf("server URL %.200q would send the token unencrypted: http is accepted for a loopback host only", redactURL(serverURL))
	}
	return strings.TrimRight(parsed.String(), "/"), nil
}

var secretURLPartPattern = regexp.MustCompile(`(?s)^([^:/]*://)?(?:[^?#]*@)?([^?#]*).*`)

// redactURL returns text, which may be no valid URL, without its credentials, query and fragment.
func redactURL(text string) string { return secretURLPartPattern.ReplaceAllString(text, "$1$2") }

// NewAddressBook fails for a URL that is invalid, or would send the token in plain text.
func NewAddressBook(firstURL string, fallbackURLs []string) (*AddressBook, error) {
	book := &AddressBook{lookUp: tcp.LookupHost, dial: tcp.Dial, nodeURLs: map[string]string{}}
	for _, text := range append([]string{firstURL}, shuffle(fallbackURLs)...) {
		serverURL, err := parseServerURL(text)
		if err != nil {
			return nil, err
		}
		book.urls = append(book.urls, serverURL)
	}
	book.configuredCount = len(book.urls)
	return book, nil
}

// shuffle returns a copy of urls in random order, so that the devices of a lost node spread over the others.
func shuffle(urls []string) []string {
	urls = slices.Clone(urls)
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	return urls
}

// SetNodeURLs replaces the server's own list. It skips a URL that is invalid, or has another scheme than the first.
func (b *AddressBook) SetNodeURLs(nodeURLs []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.urls = b.urls[:b.configuredCount]
	scheme, _, _ := strings.Cut(b.urls[0], "/")
	for _, text := range shuffle(nodeURLs[:min(len(nodeURLs), maxNodeCount)]) {
		nodeURL, err := parseServerURL(text)
		if err == nil && strings.HasPrefix(nodeURL, scheme) && !slices.Contains(b.urls, nodeURL) {
			b.urls = append(b.urls, nodeURL)
		}
	}
}

// SetAnsweringNode records that the node with the URL nodeURL, which may be empty, has answered at serverURL.
func (b *AddressBook) SetAnsweringNode(serverURL, nodeURL string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if slices.Contains(b.urls[:b.configuredCount], serverURL) {
		b.nodeURLs[serverURL], _ = parseServerURL(nodeURL) // An invalid URL counts as empty.
	}
}

// ListAliases returns the other URLs that are known to reach the same node as serverURL.
func (b *AddressBook) ListAliases(serverURL string) []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(b.urls), func(other string) bool {
		return other == serverURL || cmp.Or(b.nodeURLs[other], other) != cmp.Or(b.nodeURLs[serverURL], serverURL)
	})
}

// History has the URLs and IP addresses that one call has tried or lost, oldest first. They follow all others,
// whatever the other calls have done to the AddressBook meanwhile.
type History []string

// Append returns a copy of h that ends with addresses.
func (h History) Append(addresses ...string) History {
	earlier := slices.DeleteFunc(slices.Clone(h), func(address string) bool { return slices.Contains(addresses, address) })
	return append(earlier[max(len(earlier)-maxRankCount, 0):], addresses...)
}

// ListURLs returns the URLs in the order in which to dial them. history is a History.
func (b *AddressBook) ListURLs(history ...string) []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.sortByRank(b.urls, history)
}

// sortByRank needs b.mutex.
func (b *AddressBook) sortByRank(addresses []string, history History) []string {
	return slices.SortedStableFunc(slices.Values(addresses), func(x, y string) int {
		return cmp.Or(cmp.Compare(slices.Index(history, x), slices.Index(history, y)), cmp.Compare(b.ranks[x], b.ranks[y]))
	})
}

// Prefer moves URLs or IP addresses to the front.
func (b *AddressBook) Prefer(addresses ...string) { b.setRank(-1, addresses) }

// Avoid moves URLs or IP addresses to the back.
func (b *AddressBook) Avoid(addresses ...string) { b.setRank(+1, addresses) }

func (b *AddressBook) setRank(sign int, addresses []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.ranks == nil || len(b.ranks) > maxRankCount {
		b.ranks = map[string]int{}
	}
	b.lastRank++
	for _, address := range addresses {
		b.ranks[address] = sign * b.lastRank
	}
}

// Attempt is the result of one TCP connection attempt.
type Attempt struct {
	Socket  net.Conn
	Address string
	// HasAlternative is true if the host has another address of the same family. One of each is one machine.
	HasAlternative bool
	Err            error
}

// DialHost is ResolveHost followed by DialAddresses.
func (b *AddressBook) DialHost(ctx context.Context, hostPort string) Attempt {
	addresses, err := b.ResolveHost(ctx, hostPort, nil)
	if err != nil {
		return Attempt{Err: err}
	}
	return b.DialAddresses(ctx, addresses)
}

// DialAddresses returns the first connection to one of addresses, which it dials in their order.
func (b *AddressBook) DialAddresses(ctx context.Context, addresses []string) (result Attempt) {
	if len(addresses) == 1 {
		result.Socket, result.Err = b.dial(ctx, "tcp", addresses[0])
		return result
	}
	result.Socket, result.Address, result.Err = tcp.DialFirst(ctx, addresses, func(ctx context.Context, address string) (net.Conn, error) {
		return b.dial(ctx, "tcp", address)
	})
	result.HasAlternative = result.Err == nil && hasAlternative(addresses, result.Address)
	return result
}

func hasAlternative(addresses []string, address string) bool {
	return slices.ContainsFunc(addresses, func(other string) bool { return other != address && (other[0] == '[') == (address[0] == '[') })
}

// ResolveHost returns the IP addresses of hostPort with its port, in their order.
func (b *AddressBook) ResolveHost(ctx context.Context, hostPort string, history History) ([]string, error) {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	addresses, err := b.lookUp(ctx, host)
	for index, address := range addresses {
		addresses[index] = net.JoinHostPort(address, port)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.sortByRank(addresses, history), err
}
