package node

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/test/slow"
)

var seedCount = flag.Int("node-seed-count", 10, "seeds of TestRandomFaultsLoseNoCommittedWrite")

// One disk at a time is lost, while any nodes are killed, paused and cut off.
func TestRandomFaultsLoseNoCommittedWrite(t *testing.T) {
	slow.SkipIfShort(t)
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runWithGroup(t, 3+2*(seed%2), func(g *testGroup, _ *machine, _ []*machine) {
				injectRandomFaults(g, rand.New(rand.NewPCG(uint64(seed), 0)))
			})
		})
	}
}

func injectRandomFaults(g *testGroup, random *rand.Rand) {
	acknowledged, rowCount := make(chan string, 1<<16), 0
	// Every node whose own state is that of a leader writes.
	writeFor := func(duration time.Duration) {
		for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond) {
			for _, m := range g.machines {
				rowCount++
				if l, row := m.getLeadership(), fmt.Sprint(rowCount); l != nil && l.addRow(row) == nil {
					g.processes.Go(func() {
						if l.Store.Sync() == nil {
							acknowledged <- row
						}
					})
				}
			}
		}
	}
	drawMachine := func() *machine { return g.machines[random.IntN(len(g.machines))] }
	for range 3 {
		victim := drawMachine()
		oldFiles := victim.copyDisk()
		for range 6 {
			switch m := drawMachine(); random.IntN(7) {
			case 0:
				m.cutPower()
			case 1:
				m.isolate()
			case 2:
				g.network.CutOneWay(m.name, drawMachine().name)
			case 3:
				m.host.Pause()
			case 4:
				g.network.HealAll()
			default:
				if m.host.Resume(); m.node == nil {
					m.start()
				}
			}
			writeFor(time.Duration(random.IntN(3000)) * time.Millisecond)
		}
		if random.IntN(2) == 0 {
			oldFiles = vfs.NewCrashableMem()
		}
		victim.restartWith(oldFiles)
		writeFor(time.Duration(random.Int64N(int64(guardTimeout - 3*time.Second))))
		g.network.HealAll()
		for _, m := range g.machines {
			if m.host.Resume(); m.node == nil {
				m.start()
			}
		}
		writeFor(3 * time.Second)
		g.waitUntilReady(g.machines...)
		writeFor(2 * time.Second)
	}
	time.Sleep(time.Second)
	rows := g.listRows(g.machines[0].store)
	g.requireRows(rows, g.machines...)
	if len(acknowledged) == 0 {
		g.t.Error("no write was acknowledged")
	}
	for range len(acknowledged) {
		if row := <-acknowledged; !slices.Contains(rows, row) {
			g.t.Fatalf("the acknowledged row %s is lost", row)
		}
	}
}
