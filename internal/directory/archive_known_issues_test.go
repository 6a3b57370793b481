//go:build knownissues

package directory

import (
	"fmt"
	"strings"
	"testing"
)

// O11: the archive of installed stands for the keys of the thief's directories.
func TestAuthorityCanBeReplacedAfterHundredsOfFullDirectories(t *testing.T) {
	trusted := mustEdit(Create(deriveKey("authority"), newServer("a.test")))
	installed, keys := &Directory{archive: keyArchive{}}, generateServers("t", 1, MaxRetiredKeyCount)[0].RetiredKeys
	suffix := strings.Repeat(".label", 32)
	for index := range 46_000 {
		installed.archive[fmt.Sprint("t", index, suffix)] = keys
	}
	if _, err := trusted.ReplaceAuthority(deriveKey("replacement"), installed); err != nil {
		t.Errorf("ReplaceAuthority: %v", err)
	}
}
