//go:build knownissues

package directory

import (
	"fmt"
	"testing"
)

func TestNewAuthorityCanEditAfterAThiefHasFilledTheDirectory(t *testing.T) {
	stolen, replacement := deriveKey("authority"), deriveKey("replacement")
	trusted := mustEdit(Create(stolen, newServer("a.test")))
	servers := trusted.ListServers()
	for len(servers) < MaxServerCount {
		servers = append(servers, newServer(fmt.Sprintf("t%d.test", len(servers))))
	}
	replaced := mustEdit(trusted.ReplaceAuthority(replacement, mustEdit(sign(stolen, 2, servers))))
	if _, err := replaced.AddServer(replacement, newServer("b.test")); err != nil {
		t.Errorf("the new authority cannot add a server: %v", err)
	}
}
