package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
)

// P6 after a move, and P4 if the original may have removed the device after the copy.
func TestOnlyAMoveOfAStoppedServerKeepsItsMemberships(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]struct{ isKilled, restartsOriginal, keepsMembership bool }{
		"stopped": {keepsMembership: true}, "killed": {isKilled: true}, "restarted after the copy": {restartsOriginal: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := launchFederation(t, 3).Servers[0]
			data, copied := server.Config.DataDirectory, server.Config.DataDirectory+".copy"
			if readFile(t, filepath.Join(data, store.IdentityFileName)) == "" {
				t.Skipf("the file system of %s records no birth times", data)
			}
			roomID := newServerShell(t, server).runCommand("room", "create", "--public", "--as", "owner")
			call, err := newDevice(t, server, "alice", "laptop").Join(newStepContext(t), roomID, client.JoinOptions{})
			requireSuccess(t, err)
			defer call.Close()
			membershipID := call.GetMembershipID()

			if move.isKilled {
				server.Kill()
			} else {
				requireSuccess(t, server.Stop())
			}
			requireSuccess(t, os.CopyFS(copied, os.DirFS(data)))
			if move.restartsOriginal {
				runUntilMirrored(t, server)
			}
			requireSuccess(t, errors.Join(os.RemoveAll(data), os.Rename(copied, data)))
			time.Sleep(limits.LeaseDelay)
			requireSuccess(t, server.Restart(newStepContext(t)))
			waitUntil(t, stepTimeout, func() error {
				if call.GetState().Phase != client.Joined {
					return errors.New("the device has neither resumed nor rejoined")
				}
				return nil
			})
			if isKept := call.GetMembershipID() == membershipID; isKept != move.keepsMembership {
				t.Errorf("isKept is %t for the device's membership, expected %t", isKept, move.keepsMembership)
			}
		})
	}
}

func runUntilMirrored(t *testing.T, server *cluster.Server) {
	requireSuccess(t, server.Restart(newStepContext(t)))
	newServerShell(t, server).runCommand("user", "suspend", "@suspended:"+server.Config.ServerName)
	requireSuccess(t, server.Stop())
}
