package server

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

// addressFile keeps the addresses of tcp.DefaultResolver, so that a restart during a DNS outage reaches the same hosts.
type addressFile struct {
	path  string
	saved map[string][]string
}

// loadAddressFile treats a missing or damaged file as empty, since DNS has the addresses too.
func loadAddressFile(dataDirectory string) *addressFile {
	file := &addressFile{path: filepath.Join(dataDirectory, "host-addresses.json")}
	if content, err := os.ReadFile(file.path); err == nil && json.Unmarshal(content, &file.saved) == nil {
		tcp.DefaultResolver.AddHosts(file.saved)
	}
	return file
}

// saveChanges writes the file if an address has changed. After a failure, the next call tries again.
func (f *addressFile) saveChanges() {
	hosts := tcp.DefaultResolver.ListHosts()
	if maps.EqualFunc(hosts, f.saved, slices.Equal) {
		return
	}
	content, _ := json.Marshal(hosts) // Strings always encode.
	if atomicfile.Replace(f.path, content, 0o600) == nil {
		f.saved = hosts
	}
}
