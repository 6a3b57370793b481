package test

import (
	"os"
	"testing"
)

func TestStartRefusesAFileThatOmitsARevocationOfAnEarlierFile(t *testing.T) {
	t.Parallel()
	federation := launchFederation(t, 2)
	server, revokedName, authority := federation.Servers[0], federation.Servers[1].Name, federation.DirectoryAuthority
	requireSuccess(t, federation.Servers[1].Stop())
	requireSuccess(t, server.Stop())
	revoking, err := federation.Directory.RevokeServer(authority, revokedName)
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(server.Config.Federation.DirectoryFile, revoking.Encode(), 0o644))
	requireSuccess(t, server.Start())
	requireSuccess(t, server.WaitUntilReady(newStepContext(t)))
	requireSuccess(t, server.Stop())

	omitting := federation.Directory
	for range 2 {
		omitting, err = omitting.ChangeAddress(authority, revokedName, "127.0.0.1:1")
		requireSuccess(t, err)
	}
	requireSuccess(t, os.WriteFile(server.Config.Federation.DirectoryFile, omitting.Encode(), 0o644))
	newServerShell(t, server).expectFailure("omits the revocation", "config", "check")
	newServerShell(t, server).expectFailure("omits the revocation", "serve")
}
