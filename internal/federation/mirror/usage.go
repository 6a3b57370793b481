package mirror

import (
	"maps"
	"slices"
)

// Usage is how much of its quota one copy of a log takes.
type Usage struct {
	// PeerName is the other end: the mirror of this server's log, or the owner of a held one.
	PeerName    string
	Size, Quota uint64
	// Refusal says why the copy takes no more records, and is empty while it does.
	Refusal string
}

// ListOwnUsage returns what this server's linked mirrors have reported, with the former ones that receipts still need.
func (m *Mirror) ListOwnUsage() (usages []Usage) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range m.targets {
		if s := m.sessions[name]; s != nil {
			usages = append(usages, Usage{PeerName: name, Size: s.push.heldSize, Quota: s.push.quota, Refusal: s.push.stopReason})
		}
	}
	return usages
}

// ListHeldUsage returns the usage of each log that this server mirrors.
func (m *Mirror) ListHeldUsage() (usages []Usage) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, owner := range slices.Sorted(maps.Keys(m.held)) {
		usage := Usage{PeerName: owner, Size: m.held[owner].size, Quota: m.options.Quota}
		if s := m.sessions[owner]; s != nil {
			usage.Refusal = s.holder.refusal
		}
		usages = append(usages, usage)
	}
	return usages
}
