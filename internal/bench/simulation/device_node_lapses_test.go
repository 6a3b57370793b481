package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/test/slow"
)

// runVoterFailoverSeries is runFailoverSeries among the three voters, which the other nodes reach throughout.
func (f *nodeFixture) runVoterFailoverSeries(delay, duration time.Duration) {
	nodes := f.nodes
	f.nodes = nodes[:3]
	f.runFailoverSeries(delay, duration)
	f.nodes = nodes
	f.Network.HealAll()
}

// P2, P6: a node that only serves devices gets no keep-alives of the other nodes' devices, so its own replica shows them as lapsed.
func TestDeviceNodeHidesOnlyASilentMemberInAFailoverSeries(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, latency := range []time.Duration{0, 80 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			simulateDeviceNodes(t, func(f *nodeFixture) {
				// The latency delays the fetch of a voter's leases, as their size does on a large server.
				for _, voter := range f.nodes[:3] {
					f.Network.SetConditions(voter.Name, f.nodes[3].Name, memnet.Conditions{Latency: latency})
					f.Network.SetConditions(f.nodes[3].Name, voter.Name, memnet.Conditions{Latency: latency})
				}
				time.Sleep(10 * time.Second)
				f.joinNode(1, "vanished").host.PowerOff()
				defer time.AfterFunc(limits.MaxSilence, func() {
					if count := f.devices[3].countChanges(client.MemberRemoved, "vanished"); count != 1 {
						f.Errorf("device %s has removed the silent member %d times, expected once", f.devices[3].id, count)
					}
				}).Stop()
				f.runVoterFailoverSeries(limits.LeaseDelay-3*time.Second, 14*time.Second)
				f.waitUntil(20*time.Second, f.verifyCall(f.devices...))
				for _, observer := range f.devices {
					for _, member := range f.devices {
						if count := observer.countChanges(client.MemberRemoved, member.id); count != 0 {
							f.Errorf("device %s has removed the live member %s %d times", observer.id, member.id, count)
						}
					}
				}
			})
		})
	}
}

// P6: one voter can learn the member's keep-alives only from the other voters.
func TestFailoverSeriesHidesNoLiveMemberOfANodeThatOneVoterCannotReach(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for voterIndex := range 3 {
		t.Run(fmt.Sprint("voter ", voterIndex), func(t *testing.T) {
			simulateDeviceNodes(t, func(f *nodeFixture) {
				live := f.devices[3]
				for _, node := range f.nodes {
					if node != f.nodes[3] {
						f.Network.Cut(live.hostName, node.Name)
					}
				}
				f.Network.Cut(f.nodes[3].Name, f.nodes[voterIndex].Name)
				f.runVoterFailoverSeries(0, limits.LapseDelay+2*time.Second)
				time.Sleep(limits.LeaseDelay)
				f.requireSameMembership(live)
				for _, observer := range f.devices {
					if count := observer.countChanges(client.MemberRemoved, live.id); count != 0 {
						f.Errorf("device %s has removed the live member %d times", observer.id, count)
					}
				}
			})
		})
	}
}

// P3: a hidden member resumes on a voter between the next leader's first batch and the firing of its lease.
func TestDeviceNodeShowsALapsedMemberThatResumesElsewhere(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for offset := 150 * time.Millisecond; offset <= 1050*time.Millisecond; offset += 150 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			simulateDeviceNodes(t, func(f *nodeFixture) {
				frozen := f.joinNode(1, "frozen")
				frozen.host.Pause()
				f.runVoterFailoverSeries(limits.LeaseDelay-3*time.Second, 11*time.Second)
				time.Sleep(offset)
				frozen.host.Resume()
				time.Sleep(5 * time.Second)
				f.waitUntil(10*time.Second, f.verifyCall(append(f.devices, frozen)...))
			})
		})
	}
}
