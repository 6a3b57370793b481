package devicenode

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ListingTimeout is how long a lost node stays listed as unreachable. One that was stopped leaves the list at once.
const ListingTimeout = 5 * time.Minute

// Voter is what a Registry reports of its node.
type Voter interface {
	GetStatus() node.Status
	// AwaitLeader returns the present leader, once there is one. It fails when ctx ends.
	AwaitLeader(ctx context.Context) (*node.Leader, error)
}

// Registry is a voter's list of the nodes that only serve devices. The zero value is empty, and it is safe for concurrent use.
type Registry struct {
	// listing is nil while there are no entries. extended caches the last result of ExtendStatus.
	listing  atomic.Pointer[listing]
	extended atomic.Pointer[extension]

	mutex   sync.Mutex // guards entries
	entries map[string]*entry
}

type entry struct {
	report *pb.DeviceNodeReport
	// connection is the latest stream, or nil from lostAt on.
	connection net.Conn
	lostAt     clock.Time
}

// listing is read-only.
type listing struct {
	nodes []*pb.NodeStatus
	urls  []string
}

type extension struct {
	listing
	source     *listing
	firstVoter *pb.NodeStatus
}

// ExtendStatus adds the listed nodes to the Nodes and DeviceURLs of a voter's status. It does not block, and rarely allocates.
func (r *Registry) ExtendStatus(status node.Status) node.Status {
	listed, cached := r.listing.Load(), r.extended.Load()
	if listed == nil || len(status.Nodes) == 0 {
		return status
	}
	// A node replaces the elements of Nodes with each report.
	if cached == nil || cached.source != listed || cached.firstVoter != status.Nodes[0] {
		cached = &extension{listing{slices.Concat(status.Nodes, listed.nodes), slices.Concat(status.DeviceURLs, listed.urls)}, listed, status.Nodes[0]}
		slices.Sort(cached.urls)
		r.extended.Store(cached)
	}
	status.Nodes, status.DeviceURLs = cached.nodes, cached.urls
	return status
}

// Serve answers the streams of the nodes until ctx ends. listAccountOwners returns those that voter has accepted.
func (r *Registry) Serve(ctx context.Context, options Options, voter Voter, listAccountOwners func() []*pb.AccountOwner) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		for options.Clock.Sleep(ctx, time.Minute) == nil {
			r.changeEntries(func() {
				for address, listed := range r.entries {
					if listed.connection == nil && options.Clock.Now().Sub(listed.lostAt) >= ListingTimeout {
						delete(r.entries, address)
					}
				}
			})
		}
	})
	options.Links.HandleConnections(ctx, link.PurposeDeviceNode, func(accepted net.Conn) {
		var address string
		var refusal atomic.Pointer[string]
		var isStarted bool
		runStream(ctx, options, accepted, func(ctx context.Context) *pb.DeviceNodeMessage {
			report := r.awaitVoterReport(ctx, voter, isStarted)
			isStarted, report.AccountOwners = true, listAccountOwners()
			if cause := refusal.Load(); cause != nil {
				report.Refusal = *cause
			}
			return &pb.DeviceNodeMessage{VoterReport: report}
		}, func(message *pb.DeviceNodeMessage) bool {
			report := message.DeviceNodeReport
			if report == nil || address != "" && address != report.Address {
				return false
			}
			address = report.Address
			refusal.Store(new(r.recordReport(report, accepted, voter.GetStatus())))
			return true
		})
		r.recordLoss(address, accepted, options.Clock.Now())
	})
}

// awaitVoterReport returns after reportInterval or a change of leader, or at once without isDelayed.
func (r *Registry) awaitVoterReport(ctx context.Context, voter Voter, isDelayed bool) *pb.VoterReport {
	ctx, cancel := context.WithTimeout(ctx, reportInterval)
	defer cancel()
	ended, end := context.WithCancel(ctx)
	if end(); !isDelayed {
		cancel()
	}
	leader, _ := voter.AwaitLeader(ended) // It is nil during an election.
	if leader == nil {
		if leader, _ = voter.AwaitLeader(ctx); leader == nil {
			<-ctx.Done() // A node that has stopped fails at once.
		}
	} else {
		select {
		case <-leader.Context.Done():
		case <-ctx.Done():
		}
		leader, _ = voter.AwaitLeader(ended)
	}
	status := r.ExtendStatus(voter.GetStatus())
	report := &pb.VoterReport{Term: status.Term, IsCutOff: status.IsCutOff, UnreadyReason: status.UnreadyReason, Nodes: status.Nodes, DeviceUrls: status.DeviceURLs}
	if leader != nil {
		report.LeaderAddress, report.IsLeader = leader.Address, leader.Leadership != nil
	}
	return report
}

// recordReport returns why the node is not listed, or "".
func (r *Registry) recordReport(report *pb.DeviceNodeReport, connection net.Conn, voters node.Status) (refusal string) {
	r.mutex.Lock()
	previous, count := r.entries[report.Address], 0
	for _, listed := range r.entries {
		if listed.connection != nil && listed != previous {
			count++
		}
	}
	isUnchanged := previous != nil && previous.connection == connection && proto.Equal(previous.report, report)
	r.mutex.Unlock()
	switch {
	case slices.ContainsFunc(voters.Nodes, func(listed *pb.NodeStatus) bool { return listed.Address == report.Address }):
		refusal = fmt.Sprintf("%s is the address of a voting node; run `rollcall node remove` for it first", report.Address)
	case count >= MaxCount:
		refusal = fmt.Sprintf("the server has %d nodes that only serve devices, which is the limit", MaxCount)
	case isUnchanged:
		return ""
	}
	r.changeEntries(func() {
		if delete(r.entries, report.Address); refusal == "" {
			r.entries[report.Address] = &entry{report: report, connection: connection}
		}
	})
	return refusal
}

func (r *Registry) recordLoss(address string, connection net.Conn, now clock.Time) {
	r.changeEntries(func() {
		switch listed := r.entries[address]; {
		case listed == nil || listed.connection != connection:
		case listed.report.IsStopping:
			delete(r.entries, address)
		default:
			listed.connection, listed.lostAt = nil, now
		}
	})
}

// changeEntries calls change under the mutex, and publishes the result.
func (r *Registry) changeEntries(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.entries == nil {
		r.entries = map[string]*entry{}
	}
	if change(); len(r.entries) == 0 {
		r.listing.Store(nil)
		return
	}
	published := &listing{}
	for address, listed := range r.entries {
		status := &pb.NodeStatus{Address: address, ServesOnlyDevices: true, IsReachable: listed.connection != nil, Version: listed.report.Version}
		if status.IsReachable {
			status.Problem, status.FailedChecks, status.Capacity = listed.report.Problem, listed.report.FailedChecks, listed.report.Capacity
		}
		if published.nodes = append(published.nodes, status); status.IsReachable && !listed.report.IsStopping && listed.report.DeviceUrl != "" {
			published.urls = append(published.urls, listed.report.DeviceUrl)
		}
	}
	slices.SortFunc(published.nodes, func(a, b *pb.NodeStatus) int { return cmp.Compare(a.Address, b.Address) })
	r.listing.Store(published)
}
