package federation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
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

func runWithEachDialer(t *testing.T, test func(t *testing.T, f *testFederation, dialer int)) {
	for dialer := range 2 {
		t.Run(fmt.Sprint("dialer ", dialer), func(t *testing.T) {
			runFederation(t, 2, func(t *testing.T, f *testFederation) { test(t, f, dialer) })
		})
	}
}

// A start and a relay's refusal both count a server as unreachable after dialAnswerTimeout.
func TestDeadNodesDoNotDelayTheResponseOfADistantServer(t *testing.T) {
	runWithEachDialer(t, func(t *testing.T, f *testFederation, dialer int) {
		a, b := f.servers[dialer], f.servers[1-dialer]
		f.GetHost("off").PowerOff()
		f.SetConditions(a.name, b.name, memnet.Conditions{Latency: 450 * time.Millisecond})
		a.installVersion(mustEdit(f.directory.ChangeAddress(authority, b.name, "off:1", b.name+":2", b.name+":1")))
		a.Require(b.name)
		waitUntil(t, "a response", dialAnswerTimeout, func() bool { return a.HasResponded(b.name) })
	})
}

func TestSeveralAnsweringAddressesYieldOneLink(t *testing.T) {
	runWithEachDialer(t, func(t *testing.T, f *testFederation, dialer int) {
		name, b := f.servers[dialer].name, f.servers[1-dialer]
		f.servers[dialer].stop()
		a := f.startInstance(name, name, f.directory, f.servers[dialer].options.InstanceID, func(options *Options) {
			options.AddressOverrides = map[string]string{b.name: fmt.Sprintf("%[1]s:1 %[1]s:1 %[1]s:1", b.name)}
		})
		defer a.stop()
		a.Require(b.name)
		time.Sleep(30 * time.Second)
		expectUpCount(t, a, b, 1)
	})
}
