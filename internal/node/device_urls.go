package node

import (
	"maps"
	"slices"
)

// collectDeviceURLs returns the device URLs of the other nodes, by address. A node that has not reported since this
// one started keeps its stored URL, because a device replaces its list with each one that it is sent (P8).
func (n *Node) collectDeviceURLs() map[string]string {
	urls := map[string]string{}
	maps.Copy(urls, n.log.state.DeviceUrls)
	for address, p := range n.peers {
		if p.report != nil {
			urls[address] = p.report.DeviceUrl
		}
	}
	maps.DeleteFunc(urls, func(address, url string) bool {
		isReporting := n.peers[address] != nil && n.isReachable(n.peers[address])
		return url == "" || n.hasGroupState() && n.findMember(address) == nil && !isReporting
	})
	return urls
}

// listDeviceURLs returns the value of Status.DeviceURLs.
func (n *Node) listDeviceURLs() []string {
	urls := n.collectDeviceURLs()
	if n.options.DeviceURL != "" {
		urls[n.options.Address] = n.options.DeviceURL
	}
	return slices.Sorted(maps.Values(urls))
}

// saveDeviceURLs stores a change of collectDeviceURLs. The log's next fsync makes it durable.
func (n *Node) saveDeviceURLs() error {
	urls := n.collectDeviceURLs()
	if !n.hasGroupState() || maps.Equal(urls, n.log.state.DeviceUrls) {
		return nil
	}
	n.log.state.DeviceUrls = urls
	return n.saveLog(n.options.Store.NewBatch(), false)
}
