package federation

import (
	"errors"
	"testing"
	"time"
)

func TestDeposedLeaderDoesNotReplaceTheLinkOfItsSuccessor(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		successor, peer := f.connectPair()
		deposed := f.startInstance(successor.name, "deposed", f.directory, successor.options.InstanceID, func(options *Options) {
			options.ConfirmLeadership = func() error { return errors.New("no quorum") }
		})
		defer deposed.stop()
		deposed.Require(peer.name)
		time.Sleep(5 * time.Second)
		if deposed.dialCount.Load() == 0 {
			t.Error("the deposed leader did not dial")
		}
		expectUpCount(t, successor, peer, 1)
	})
}

func TestEveryAddressOfAServerIsDialled(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.servers[0], f.servers[1]
		f.GetHost("off").PowerOff()
		a.installVersion(mustEdit(f.directory.ChangeAddress(authority, b.name, "off:1", b.name+":2", b.name+":1")))
		a.Require(b.name)
		waitForPath(t, a, b, direct, 3*dialInterval+4*roundTrip)
	})
}

func TestDiagnosisPassesIfAnyAddressAnswers(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.servers[0], f.servers[1]
		f.GetHost("off").PowerOff()
		a.installVersion(mustEdit(f.directory.ChangeAddress(authority, b.name, "off:1", b.name+":2", b.name+":1")))
		for range 3 {
			for _, step := range a.Diagnose(t.Context(), b.name) {
				if !step.HasPassed {
					t.Errorf("the step %q failed: %s", step.Name, step.Detail)
				}
			}
		}
	})
}
