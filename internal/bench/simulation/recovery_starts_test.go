package simulation

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/paged"
	"github.com/rollcall/rollcall/internal/server"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// failingPageFile reports a failed write until isRepaired is set.
type failingPageFile struct {
	pagesBySlot sync.Map
	isRepaired  atomic.Bool
}

func (p *failingPageFile) WritePage(slot uint32, page *paged.Page) { p.pagesBySlot.Store(slot, page) }

func (p *failingPageFile) ReadPage(slot uint32, page *paged.Page) error {
	stored, _ := p.pagesBySlot.Load(slot)
	*page = *stored.(*paged.Page)
	return nil
}

func (p *failingPageFile) AwaitCapacity() error {
	if p.isRepaired.Load() {
		return nil
	}
	return errors.New("the page file is failing")
}

// The fixture fails a test in which a server exits.
func TestStartWaitsForAFailingDisk(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.Servers[serverA].Crash()
		end := f.Servers[serverA].BeginDiskFault(DiskFault{ReadError: syscall.EIO, WriteError: syscall.EIO})
		f.bootServers(serverA)
		time.Sleep(3 * time.Second)
		end()
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b))
		f.requireSameMembership(a, b)
	})
}

func TestStartWaitsForAFailingPageFile(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		tuning, file := graph.NewTuning(), &failingPageFile{}
		tuning.Pages = paged.NewCache(file, 1, 0)
		f.Servers[serverA].editOptions = func(options *server.Options) { options.GraphTuning = tuning }
		f.restartServer(serverA, nil)
		time.Sleep(2500 * time.Millisecond)
		if f.Servers[serverA].WaitUntilReady(pollInterval) == nil {
			f.Fatal("the server is ready with a failing page file")
		}
		file.isRepaired.Store(true)
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b))
	})
}

// P6: the catch-up of server B times out while the summary and the renewals of server A wait in its own queue.
func TestFirstRosterAfterAStartAwaitsAQueuedRenewal(t *testing.T) {
	for _, bytesPerSecond := range []int{150, 200, 250} {
		t.Run(fmt.Sprint(bytesPerSecond), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.waitUntil(5*time.Second, f.verifyCall(f.join(serverA, "a"), f.join(serverB, "b")))
				f.Servers[serverB].SetReplicationRate(bytesPerSecond, federation.LaneEvents)
				f.restartServer(serverB, nil)
				f.requireNoError(f.Servers[serverB].WaitUntilReady(limits.ConvergenceTimeout))
				first := f.readFirstRosters(serverB)
				if !slices.ContainsFunc(append(first.Changes, first.AbsentMembers...), func(change *pb.RosterChange) bool { return change.DeviceId == "a" }) {
					f.Errorf("the first response is %v, expected device a as a listed or an absent member", first)
				}
			})
		})
	}
}

// P3: the leave is lost with both its copies. Server B knows of its loss, and server C has missed the leave.
func TestWipedServerListsNoLeaverWhoseHomeServerLostTheLeave(t *testing.T) {
	for _, homeDelay := range []time.Duration{0, 3 * time.Second} {
		t.Run(homeDelay.String(), func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				leaver, b, c := f.join(serverA, "leaver"), f.join(serverB, "b"), f.join(serverC, "c")
				f.waitUntil(5*time.Second, f.verifyCall(leaver, b, c))
				time.Sleep(limits.GracePeriod)
				f.requireNoError(f.Servers[serverA].CopyData(0))
				f.cutServer(serverC)
				leaver.hangUp()
				time.Sleep(2 * time.Second)
				f.stopServers(serverA, serverB)
				f.Network.HealAll()
				f.requireNoError(errors.Join(restoreFirstCopy(f.Servers[serverA]), f.Servers[serverB].WipeData()))
				f.bootServers(serverB)
				time.Sleep(homeDelay)
				f.bootServers(serverA)
				verifyOmission := func(reader *device) error {
					if roster, _ := f.readRoster(reader); slices.Contains(roster, "leaver") {
						return fmt.Errorf("the server of device %s lists the leaver", reader.id)
					}
					return nil
				}
				f.requireThroughout(limits.ConvergenceTimeout-homeDelay, func() error { return verifyOmission(b) })
				f.requireNoError(verifyOmission(c))
				f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(b, c))
			})
		})
	}
}
