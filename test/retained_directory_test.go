package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/rollcall/rollcall/internal/bench/cluster"
)

func waitForRetainedRevocation(t *testing.T, server *cluster.Server) {
	t.Helper()
	waitUntil(t, stepTimeout, func() error {
		stored, err := server.Config.ReadDirectory()
		if err != nil {
			return err
		}
		_, err = stored.GetActiveServer("server2.test")
		return checkContains(fmt.Sprint(err), "revoked")
	})
}

func TestRetainedRevocationOutlastsADisk(t *testing.T) {
	t.Parallel()
	federation := launchWithOptions(t, cluster.Options{Servers: []cluster.ServerOptions{{}, {OtherNodes: make([]cluster.NodeOptions, 2)}, {}}})
	server, peer, revoked, authority := federation.Servers[0], federation.Servers[1], federation.Servers[2], federation.DirectoryAuthority
	requireSuccess(t, federation.Stop())
	revoking, err := federation.Directory.RevokeServer(authority, revoked.Name)
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(server.Config.Federation.DirectoryFile, revoking.Encode(), 0o644))
	requireSuccess(t, server.Start())
	omitting := federation.Directory
	for range 2 {
		omitting, err = omitting.ChangeAddress(authority, revoked.Name, "127.0.0.1:1")
		requireSuccess(t, err)
	}

	t.Log("The revocation reaches every node of a server that never had its version.")
	for _, node := range peer.Nodes {
		requireSuccess(t, os.WriteFile(node.Config.Federation.DirectoryFile, omitting.Encode(), 0o644))
		requireSuccess(t, node.Start())
	}
	for _, node := range peer.Nodes {
		waitForRetainedRevocation(t, node)
	}

	t.Log("A server that has lost its disk gets it from its mirror.")
	requireSuccess(t, server.Stop())
	requireSuccess(t, os.RemoveAll(server.Config.DataDirectory))
	requireSuccess(t, server.Start())
	requireSuccess(t, server.WaitUntilReady(newStepContext(t)))
	waitForRetainedRevocation(t, server)

	t.Log("A backup has it.")
	backup := filepath.Join(t.TempDir(), "backup.tar")
	newServerShell(t, server).runCommand("backup", backup)
	requireSuccess(t, server.Stop())
	requireSuccess(t, os.RemoveAll(server.Config.DataDirectory))
	newServerShell(t, server).runCommand("restore", backup)
	waitForRetainedRevocation(t, server)
}
