package config

import (
	"fmt"
	"net"
	"slices"
)

const (
	// maxNodeCount allows for five voting nodes, and two more that are about to replace some of them.
	maxNodeCount = 7
)

// IsEnabled reports whether the server has several nodes.
func (n Nodes) IsEnabled() bool { return n.Address != "" }

func (n Nodes) findProblems() (problems []problem) {
	if n.DeviceURL != "" {
		problems = append(problems, problem{"nodes.device_url", CheckSecureURL(n.DeviceURL)})
	}
	if !n.IsEnabled() && len(n.Addresses) == 0 && n.ListenAddress == "" && !n.ServesOnlyDevices {
		return problems
	}
	problems = append(problems, problem{"nodes.address", checkNodeAddress(n.Address)}, problem{"nodes.addresses", n.checkAddresses()})
	if n.ListenAddress != "" {
		problems = append(problems, problem{"nodes.listen_address", checkAddress(n.ListenAddress)})
	}
	for _, override := range n.AddressOverrides {
		problems = append(problems, problem{"nodes.address_overrides", checkNodeAddress(override)})
	}
	return problems
}

func (n Nodes) checkAddresses() error {
	if count := len(n.Addresses); count == 0 || count > maxNodeCount {
		return fmt.Errorf("expected 1 to %d addresses, not %d", maxNodeCount, count)
	}
	for index, address := range n.Addresses {
		if err := checkNodeAddress(address); err != nil {
			return err
		}
		if slices.Contains(n.Addresses[:index], address) {
			return fmt.Errorf("%q is listed twice", address)
		}
	}
	switch isListed := slices.Contains(n.Addresses, n.Address); {
	case isListed && n.ServesOnlyDevices:
		return fmt.Errorf("it lists the voting nodes, so with nodes.serves_only_devices it must not include nodes.address, %q", n.Address)
	case !isListed && !n.ServesOnlyDevices:
		return fmt.Errorf("it must include nodes.address, %q, unless nodes.serves_only_devices is set", n.Address)
	}
	return nil
}

func checkNodeAddress(address string) error {
	host, port, _ := net.SplitHostPort(address)
	if checkAddress(address) != nil || host == "" || port == "0" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("expected a host:port that other nodes can dial, not %q", address)
	}
	return nil
}
