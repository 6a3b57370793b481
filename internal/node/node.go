// Package node replicates a store over the nodes of one server, with go.etcd.io/raft/v3. Besides Raft's messages,
// the nodes send each other periodic reports of their term, log and health.
//
// The leader of each term gets a Leadership, whose Store is a view: its writes wait in an overlay, and its Sync
// and Confirm return only when a quorum has confirmed this node in this same term (leadership.go). The database of
// every node holds only committed entries (apply.go). A node takes part only once enough others have reported what
// its disk may have forgotten (guard.go). The first node with a database creates the group, and the leader adds
// every node that reports to it (join.go, members.go). upgrade.go refuses earlier releases. docs/operator-guide.md has the operator's view.
//
// One goroutine, Run, owns all state. Other goroutines pass it functions, and act for it while it waits for the disk
// (watchdog.go). A leader that cannot do its work hands over to another node (step_down.go).
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/marker"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	tickInterval = 50 * time.Millisecond
	// heartbeatTickCount is also the interval of reports.
	heartbeatTickCount = 2
	// electionTimeout is the silence after which Raft elects. leader_watch.go elects sooner if every reachable voter agrees.
	electionTimeout = time.Second
	// silenceTimeout is the age from which a report no longer counts, and its stream is dialled again.
	silenceTimeout = electionTimeout
	// guardTimeout ends the wait of a starting node for nodes that may know more than its disk.
	guardTimeout = 8 * time.Second
	// restartGuardTimeout replaces it at a start of the whole server.
	restartGuardTimeout = 5 * time.Second
	// earlyVoteDelay is when such a node votes already, so that the leader's wait for its mirrors overlaps the rest (P3, P5).
	earlyVoteDelay = 2500 * time.Millisecond
	// orphanDelay is how long a node that has caught up needs to begin sending its orphaned records.
	orphanDelay = time.Second

	// defaultRetainedEntryCount covers an outage of 6 minutes at the highest rate of commits.
	defaultRetainedEntryCount = 100_000
	maxAppendSize             = 1 << 20
	maxInflightCount          = 512
	maxInflightSize           = 32 << 20
	// maxInputCount bounds the inputs that share one write to the disk.
	maxInputCount = 1024
)

// ErrMisconfigured marks a refusal to start that only the operator can resolve.
var ErrMisconfigured = errors.New("this node cannot join its server")

var errStopped = errors.New("the node has stopped")

// Options configure a Node.
type Options struct {
	ServerName string
	// Address is this node's, and one of Addresses.
	Address   string
	Addresses []string
	// Version and DeviceURL are for the status of the nodes.
	Version, DeviceURL string
	Store              *store.Store
	Links              *link.Endpoint
	// Marker outlives the process, and has the end of the synced log. It defaults to an empty one.
	Marker *marker.Marker
	// Directory is kept as new as that of any other node.
	Directory *directory.Holder
	// RetainedEntryCount is how many applied entries stay in the log. A node that is further behind gets a copy
	// of the store. Zero selects the default.
	RetainedEntryCount uint64
	Clock              clock.Clock
	Logger             *slog.Logger
}

// Node is one node of a server, for as long as its store is open. Its exported methods are safe for concurrent use.
type Node struct {
	options Options
	inputs  chan func() error
	// ctx ends with Run, which then waits for goroutines.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// leader and status are what other goroutines see. publishMutex orders the changes of leader.
	leader       atomic.Pointer[Leader]
	status       atomic.Pointer[Status]
	publishMutex sync.Mutex
	watchdog     watchdog
	logSync      syncTimer
	// problem is the argument of SetProblem.
	problem atomic.Pointer[string]
	// failedChecks is the argument of SetFailedChecks.
	failedChecks atomic.Pointer[[]*pb.HealthCheck]
	// capacity is the argument of SetCapacity, or nil.
	capacity atomic.Pointer[pb.NodeCapacity]
	// copyProblem is set from a failure to store a copy of the leader's store, until the log next grows.
	copyProblem string
	// servedPurgeRequest is the last result of Store.FindServedPurgeRequest. Run owns it.
	servedPurgeRequest []byte
	// purgedEntry is NodeReport.purged_entry. Run owns it.
	purgedEntry *pb.LogPosition

	log   *raftLog
	group *pb.GroupState
	// raft is nil until the node has joined a group and the guard admits it.
	raft *raft.RawNode
	// hasOwnDatabase is set for a store that is not blank and belongs to no group.
	hasOwnDatabase bool
	// hasDrawnID is set from createState until the node discards its log, whose entries it may have acknowledged under that ID.
	hasDrawnID bool
	guard      guard
	conflict   branchConflict
	peers      map[string]*peer
	// leadership is set from the first entry of its term that this node commits as the leader.
	leadership *Leadership
	// endedTerm is the last term in which this node stopped serving as the leader, at endedAt.
	endedTerm uint64
	endedAt   clock.Time
	// staged is the copy of the store that belongs to the snapshot message in this round of inputs.
	staged *store.Import
	// isStopping is set by HandOver.
	isStopping bool
	// waitReason says why raft is nil.
	waitReason        string
	nextWaitWarningAt clock.Time
	tickCount         int
	leaderWatch       leaderWatch
	// linkIncarnation is the last NodeReport.link_incarnation of any leader.
	linkIncarnation uint64
	// now advances only with the ticks, as Raft's time does, so a node that was stalled does not conclude that the
	// others were silent.
	now clock.Time
}

// New loads the node's state. It returns ErrMisconfigured for the store of another server.
func New(options Options) (*Node, error) {
	n := &Node{options: options, inputs: make(chan func() error, maxInputCount), peers: map[string]*peer{}, now: options.Clock.Now()}
	n.options.RetainedEntryCount = cmp.Or(n.options.RetainedEntryCount, defaultRetainedEntryCount)
	n.options.Marker = cmp.Or(n.options.Marker, &marker.Marker{})
	err := n.loadState()
	if err != nil {
		return nil, err
	}
	if n.guard.hasCopyMark, err = options.Store.HasNodeCopyMark(); err != nil {
		return nil, err
	}
	if err := n.loadMarker(); err != nil {
		return nil, err
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.guard.lastLeaderContactAt, n.waitReason = n.now, "it is waiting for the other nodes"
	n.SetProblem("")
	n.SetFailedChecks(nil)
	n.leader.Store(n.newLeader("", 0, nil))
	n.publishStatus()
	return n, nil
}

// Run takes part in the group until ctx ends, and then returns nil. It fails with the store, or with ErrMisconfigured.
// The Store of the last Leadership must be closed before the node's.
func (n *Node) Run(ctx context.Context) (err error) {
	defer n.goroutines.Wait()
	defer n.cancel()
	defer n.publishOutOfService("this node has stopped taking part", nil)
	defer n.endLeadership()
	defer func() {
		// Raft panics when it cannot read its log.
		if cause := cmp.Or(n.options.Store.GetError(), n.log.readError); cause != nil && recover() != nil {
			err = cause
		}
	}()
	n.goroutines.Go(func() { n.options.Links.HandleConnections(n.ctx, link.PurposeRaft, n.readMessages) })
	n.goroutines.Go(func() { n.options.Links.HandleConnections(n.ctx, link.PurposeSnapshot, n.receiveSnapshot) })
	n.goroutines.Go(func() {
		// Each tick waits for the previous one, so that a slow disk does not bunch them into an election.
		for n.options.Clock.Sleep(n.ctx, tickInterval) == nil {
			_ = n.call(n.ctx, n.tick) // Run returns the error.
		}
	})
	n.goroutines.Go(n.runPurges)
	n.goroutines.Go(n.pollServedPurgeRequest)
	n.goroutines.Go(n.runCommitSyncs)
	n.goroutines.Go(n.runWatchdog)
	for _, address := range n.options.Addresses {
		n.ensurePeer(address)
	}
	for err == nil {
		select {
		case input := <-n.inputs:
			err = n.runRound(input)
			n.watchdog.intervalCount.Store(0)
		case <-n.options.Store.Failed():
			err = n.options.Store.GetError()
		case <-ctx.Done():
			return nil
		}
	}
	return err
}

// runRound runs first and the inputs behind it, and then does what Raft asks for.
func (n *Node) runRound(first func() error) error {
	err := first()
	for count := len(n.inputs); count > 0 && err == nil && n.staged == nil; count-- {
		err = (<-n.inputs)()
	}
	if n.staged != nil {
		defer func() { n.staged.Discard(); n.staged = nil }()
	}
	for err == nil && n.raft != nil && n.raft.HasReady() {
		err = n.handleReady(n.raft.Ready())
	}
	return err
}

// post queues input for Run to call, and returns false if Run has ended. An error from input ends Run.
func (n *Node) post(input func() error) bool {
	select {
	case n.inputs <- input:
		return true
	case <-n.ctx.Done():
		return false
	}
}

// call is like post, but waits until input has run.
func (n *Node) call(ctx context.Context, input func() error) error {
	done := make(chan struct{})
	n.post(func() error { defer close(done); return input() })
	select {
	case <-done:
		return nil
	case <-n.ctx.Done():
		return errStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *Node) tick() error {
	n.tickCount++
	n.now = n.now.Add(tickInterval)
	n.checkPeers()
	if err := n.advanceJoin(); err != nil {
		return err
	}
	if n.raft != nil {
		if err := n.saveDeviceURLs(); err != nil {
			return err
		}
		if err := n.advanceGuard(); err != nil {
			return err
		}
		if err := n.completeStepDown(); err != nil {
			return err
		}
		n.checkLeader()
		switch isLeading := n.getLeadership() != nil; {
		case n.extendDiskWaits() || n.isSteppingDown() || n.isElectionDeferred():
		case n.mayCampaign() || isLeading:
			n.raft.Tick()
			if n.isFirstCandidate() {
				_ = n.raft.Campaign() // It is a pre-vote, which changes nothing if it fails.
			}
		case n.now.Sub(n.guard.lastLeaderContactAt) > electionTimeout:
			_ = n.raft.ForgetLeader() // Without ticks, a dead leader's lease would block this node's vote. It cannot fail.
		}
	}
	if l := n.getLeadership(); l != nil && !n.transferLeadershipOnProblem() {
		n.reconcileMembers()
		// A write that nobody syncs must not stay in memory.
		if !l.isHoldingProposals() {
			if _, err := l.proposeWrites(); err != nil {
				return err
			}
		}
	}
	if n.tickCount%heartbeatTickCount == 0 {
		if l := n.getLeadership(); l != nil {
			l.stepHeartbeatAnswers()
		}
		n.sendReports()
	}
	n.publishStatus()
	return nil
}

func (n *Node) startRaft() (err error) {
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        n.log.state.NodeId,
		ElectionTick:              int(electionTimeout / tickInterval),
		HeartbeatTick:             heartbeatTickCount,
		Storage:                   raftStorage{n.log, n},
		Applied:                   n.group.Applied.Index,
		MaxSizePerMsg:             maxAppendSize,
		MaxCommittedSizePerReady:  4 * maxAppendSize,
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          maxInflightSize,
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(n.options.Logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		return fmt.Errorf("start Raft: %w", err)
	}
	return nil
}
