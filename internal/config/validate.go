package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/redact"
)

// problem is an invalid setting.
type problem struct {
	key   string
	cause error
}

func (p problem) Error() string { return p.key + ": " + p.cause.Error() }

// Validate reports every invalid setting of c.
func (c Config) Validate() error {
	var errs []error
	for _, problem := range c.findProblems() {
		errs = append(errs, problem)
	}
	return errors.Join(errs...)
}

func (c Config) findProblems() []problem {
	problems := []problem{
		{"server_name", event.ValidateServerName(c.ServerName)},
		{"data_directory", checkPresent(c.DataDirectory)},
		{"key_file", checkPresent(c.KeyFile)},
		{"devices.listen_address", c.Devices.checkListenAddress()},
		{"federation.listen_address", checkAddress(c.Federation.ListenAddress)},
		{"federation.directory_file", checkPresent(c.Federation.DirectoryFile)},
		{"federation.directory_authority", checkPresent(string(c.Federation.DirectoryAuthority))},
		{"federation.address_overrides", checkOverrides(c.Federation.AddressOverrides)},
		{"retention.call_event_days", checkRange(c.Retention.CallEventDays, 0, 36_500)},
		{"limits.max_call_size", checkRange(c.Limits.MaxCallSize, 1, limits.MaxCallSize)},
		{"limits.max_device_count", checkRange(c.Limits.MaxDeviceCount, 1, math.MaxInt32)},
		{"limits.max_devices_per_user", checkRange(c.Limits.MaxDevicesPerUser, 1, math.MaxInt32)},
		{"limits.max_connections_per_user", checkRange(c.Limits.MaxConnectionsPerUser, max(c.Limits.MaxDevicesPerUser, 1), math.MaxInt32)},
		{"limits.max_rooms_per_user", checkRange(c.Limits.MaxRoomsPerUser, 1, math.MaxInt32)},
		{"limits.max_packets_per_second", checkRange(c.Limits.MaxPacketsPerSecond, 0, math.MaxInt32)},
		{"limits.mirror_quota_mib", checkRange(c.Limits.MirrorQuotaMiB, 1, math.MaxInt32)},
		{"limits.requests_per_second", checkRange(c.Limits.RequestsPerSecond, 1, math.MaxInt32)},
		{"limits.request_burst", checkRange(c.Limits.RequestBurst, 1, math.MaxInt32)},
	}
	add := func(key string, cause error) { problems = append(problems, problem{key, cause}) }
	if c.Devices.CertificateFile != "" || c.Devices.PrivateKeyFile != "" {
		add("devices.certificate_file", checkPresent(c.Devices.CertificateFile))
		add("devices.private_key_file", checkPresent(c.Devices.PrivateKeyFile))
	}
	problems = slices.Concat(problems, c.findProviderProblems(), c.Nodes.findProblems(), c.findSharedPorts())
	if c.Log.Format != "text" && c.Log.Format != "json" {
		add("log.format", fmt.Errorf(`expected "text" or "json", not %q`, c.Log.Format))
	}
	if address := c.Debug.PprofAddress; address != "" && (checkAddress(address) != nil || !isLoopbackAddress(address)) {
		add("debug.pprof_address", fmt.Errorf("expected a loopback address such as 127.0.0.1:6060, not %q", address))
	}
	return slices.DeleteFunc(problems, func(p problem) bool { return p.cause == nil })
}

// findSharedPorts reports each listener that could not bind its address after an earlier one.
func (c Config) findSharedPorts() (problems []problem) {
	listeners := []struct{ key, address string }{
		{"devices.listen_address", c.Devices.ListenAddress}, {"federation.listen_address", c.Federation.ListenAddress},
		{"nodes.listen_address", cmp.Or(c.Nodes.ListenAddress, c.Nodes.Address)}, {"debug.pprof_address", c.Debug.PprofAddress},
	}
	isWildcard := func(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
	for index, listener := range listeners {
		host, port, err := net.SplitHostPort(listener.address)
		for _, earlier := range listeners[:index] {
			earlierHost, earlierPort, _ := net.SplitHostPort(earlier.address) // Another check reports a malformed address.
			if err == nil && port != "0" && port == earlierPort && (host == earlierHost || isWildcard(host) || isWildcard(earlierHost)) {
				problems = append(problems, problem{listener.key, fmt.Errorf("port %s is also that of %s", port, earlier.key)})
			}
		}
	}
	return problems
}

func (d Devices) checkListenAddress() error {
	if err := checkAddress(d.ListenAddress); err != nil {
		return err
	}
	if !d.HasTLS() && !d.IsBehindProxy && !isLoopbackAddress(d.ListenAddress) {
		return fmt.Errorf("%q is not a loopback address, so it needs TLS: set certificate_file and private_key_file, or is_behind_proxy", d.ListenAddress)
	}
	return nil
}

// CheckSecureURL accepts an https URL, and an http URL with a loopback host.
func CheckSecureURL(text string) error {
	parsed, err := url.Parse(text)
	if err == nil && (parsed.Scheme == "https" && parsed.Host != "" || parsed.Scheme == "http" && isLoopbackHost(parsed.Hostname())) {
		return nil
	}
	return fmt.Errorf("expected an https URL, or an http URL on loopback, not %.200q", redact.RemoveSecrets(text))
}

func checkPresent(value string) error {
	if value == "" {
		return errors.New("a value is required")
	}
	return nil
}

func checkRange(value, least, greatest int) error {
	if value < least || value > greatest {
		return fmt.Errorf("expected %d to %d, not %d", least, greatest, value)
	}
	return nil
}

func checkAddress(address string) error {
	host, port, splitErr := net.SplitHostPort(address)
	if _, portErr := strconv.ParseUint(port, 10, 16); splitErr != nil || portErr != nil {
		return fmt.Errorf("expected host:port with a port from 0 to 65535, not %q", address)
	}
	if strings.ContainsFunc(host, unicode.IsSpace) {
		return fmt.Errorf("expected host:port without spaces, not %q", address)
	}
	return nil
}

func checkOverrides(overrides map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(overrides)) {
		if err := event.ValidateServerName(name); err != nil {
			return err
		}
		for address := range strings.SplitSeq(overrides[name], " ") {
			if err := checkAddress(address); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

func isLoopbackAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && isLoopbackHost(host)
}

func isLoopbackHost(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}
