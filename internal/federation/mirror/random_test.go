package mirror

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/test/slow"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomOperationsLoseNoMirroredRecord")
	seedCount = flag.Uint64("seed-count", 60, "number of seeds of TestRandomOperationsLoseNoMirroredRecord")
)

// randomOperator changes a federation at random, while a commits records. At most one disk is lost.
type randomOperator struct {
	*testFederation
	random *rand.Rand
	// mirrored has the payloads whose commits were reported as mirrored, apart from those that a compaction drops.
	mirrored       []string
	oldDisk        *vfs.MemFS
	stopCompaction func() error
	hasLostDisk    bool
	// mayBeOld is set from a rollback on, which a cannot always detect.
	mayBeOld bool
	// maxPayloadSize decides whether a segment can exceed one fetch.
	maxPayloadSize int
	revoked        string
}

func (o *randomOperator) listPeers() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(o.servers)), func(name string) bool { return name == "a" || name == o.revoked })
}

// choosePeer usually returns a mirror of a.
func (o *randomOperator) choosePeer() string {
	peers := o.listPeers()
	if o.random.IntN(4) > 0 {
		peers = peers[:min(len(peers), MirrorCount)]
	}
	return peers[o.random.IntN(len(peers))]
}

func (o *randomOperator) stopOwner() {
	_ = o.stopCompaction() // An interruption is one of the faults.
	o.crash("a")
}

// isOwnerServing starts a new run where a server would.
func (o *randomOperator) isOwnerServing() bool {
	if err := o.servers["a"].waitForRunError(time.Millisecond); errors.Is(err, ErrOldDisk) || errors.Is(err, ErrLateRecords) {
		o.stopOwner()
		o.start("a")
	} else {
		requireNoError(o.t, err)
	}
	return o.servers["a"].isRecovered()
}

func (o *randomOperator) commitRecords(step int) {
	size := []int{10, 20_000, o.maxPayloadSize}[o.random.IntN(3)]
	payloads := slices.Concat(makePayloads("expired", o.random.IntN(6), size), makePayloads(fmt.Sprint("kept ", step, " "), 1+o.random.IntN(3), size))
	if o.commit("a", payloads...) {
		o.mirrored = append(o.mirrored, slices.DeleteFunc(payloads, func(payload string) bool { return strings.HasPrefix(payload, "expired") })...)
	}
}

func (o *randomOperator) loseDisk() {
	o.hasLostDisk = true
	switch kind := o.random.IntN(8); {
	case kind == 0:
		o.wipe(o.choosePeer())
	case kind == 1:
		o.revoked = o.choosePeer()
		o.revokeServer(o.revoked)
	case kind < 4:
		o.stopOwner()
		o.servers["a"].disk, o.mayBeOld = o.oldDisk, true
		o.start("a")
	default:
		o.stopOwner()
		o.wipe("a")
		o.start("a")
	}
}

func (o *randomOperator) runStep(step int) {
	isServing := o.isOwnerServing()
	if isServing && !o.mayBeOld {
		o.requireMirroredInLog()
	}
	switch peer, action := o.choosePeer(), o.random.IntN(20); {
	case action < 6 && isServing:
		o.commitRecords(step)
	case action < 9 && isServing:
		_ = o.stopCompaction() // An interruption is one of the faults.
		o.stopCompaction = o.startCompaction()
	case action < 13 && o.servers[peer].stop == nil:
		o.start(peer)
	case action < 13:
		o.crash(peer)
	case action < 15:
		// The quota is from half to three times the present size of the log.
		owner := o.servers["a"]
		owner.Mirror.mutex.Lock()
		size := owner.log.getSize()
		owner.Mirror.mutex.Unlock()
		o.crash(peer)
		o.servers[peer].quota = size * uint64(5+o.random.IntN(25)) / 10
		o.start(peer)
	case action == 15:
		o.stopOwner()
		o.start("a")
	case action == 16:
		// A later name sorts earlier, and so displaces a mirror.
		name := fmt.Sprint("a", 999-step)
		o.addServer(name)
		o.start(name)
	case action == 17 && !o.hasLostDisk:
		o.oldDisk = o.copyDisk("a")
	case !o.hasLostDisk && step > 8:
		o.loseDisk()
	}
	time.Sleep([]time.Duration{0, oneWayDelay, 3 * roundTrip, 300 * time.Millisecond, 3 * time.Second}[o.random.IntN(5)])
}

// requireMirroredInLog reads the log of a, which has a record only after its replay.
func (o *randomOperator) requireMirroredInLog() {
	o.t.Helper()
	owner, isStored := o.servers["a"].Mirror, map[string]bool{}
	owner.earlierLock <- struct{}{}
	defer func() { <-owner.earlierLock }()
	owner.mutex.Lock()
	segments := append(owner.log.copyEarlier(), ownSegment{header: owner.log.currentHeader, stored: owner.log.current})
	owner.mutex.Unlock()
	for _, segment := range segments {
		requireNoError(o.t, owner.visitSegment(context.Background(), segment, dropExpired, func(payload []byte) error {
			isStored[string(payload)] = true
			return nil
		}))
	}
	if index := slices.IndexFunc(o.mirrored, func(payload string) bool { return !isStored[payload] }); index >= 0 {
		o.t.Fatalf("a serves without the mirrored record %.20q", o.mirrored[index])
	}
}

// Mirror outages, quotas, compactions, restarts, changes of mirrors and one disk loss come in any order.
func TestRandomOperationsLoseNoMirroredRecord(t *testing.T) {
	slow.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runFederation(t, 3+int(seed%2), func(f *testFederation) {
				f.commitMirrored("a", "first")
				o := &randomOperator{
					testFederation: f, random: rand.New(rand.NewPCG(seed, 1)), mirrored: []string{"first"},
					oldDisk: f.copyDisk("a"), maxPayloadSize: []int{20_000, 20_000, 20_000, 20_000, 600_000}[seed%5], stopCompaction: func() error { return nil },
				}
				defer func() { _ = o.stopCompaction() }()
				for step := range 40 {
					o.runStep(step)
				}
				if !o.hasLostDisk {
					o.loseDisk()
				}
				for _, name := range o.listPeers() {
					f.crash(name)
					f.servers[name].quota = 0
					f.start(name)
				}
				time.Sleep(10 * time.Second)
				o.isOwnerServing()
				f.waitRecovered("a")
				o.requireMirroredInLog()

				// The mirrors have been refilled, so the server survives another loss.
				time.Sleep(10 * time.Second)
				o.stopOwner()
				f.wipe("a")
				f.restart("a")
				replayed := f.listReplayed("a")
				if index := slices.IndexFunc(o.mirrored, func(payload string) bool { return !slices.Contains(replayed, payload) }); index >= 0 {
					t.Errorf("the last restore lacks the mirrored record %.20q", o.mirrored[index])
				}
			})
		})
	}
}
