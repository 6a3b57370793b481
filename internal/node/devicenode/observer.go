package devicenode

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	redialDelay  = 100 * time.Millisecond
	pollInterval = 100 * time.Millisecond
	// silenceTimeout is the age from which a report no longer shows that this node reaches its voter, as between voters.
	silenceTimeout = time.Second
)

// ObserverOptions describe the node of an Observer.
type ObserverOptions struct {
	Options
	// Addresses are those of some voters, whose reports name the others.
	Addresses          []string
	Version, DeviceURL string
}

// Observer tells a node that only serves devices what a node.Node tells a voter. It is safe for concurrent use.
type Observer struct {
	options ObserverOptions
	status  atomic.Pointer[node.Status]

	// mutex guards the fields below.
	mutex sync.Mutex
	// voters has one element for each address that is dialled.
	voters map[string]*observedVoter
	// latest is the last report of a leader, or else of any voter. It is nil before the first.
	latest *pb.VoterReport
	// leader has no address while none is known. cancelLeader ends its context.
	leader       *node.Leader
	leaderTerm   uint64
	cancelLeader context.CancelFunc
	problem      string
	failedChecks []*pb.HealthCheck
	capacity     *pb.NodeCapacity
	isStopping   bool
}

type observedVoter struct {
	// report is nil without a stream, and dialError then says why.
	report     *pb.VoterReport
	reportedAt clock.Time
	dialError  error
}

// NewObserver returns an Observer that knows no leader until Run.
func NewObserver(options ObserverOptions) *Observer {
	o := &Observer{options: options, voters: map[string]*observedVoter{}}
	o.replaceLeader("", 0)
	o.publishStatus()
	return o
}

// Run follows the voters until ctx ends.
func (o *Observer) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	for isRunning := true; isRunning; isRunning = o.options.Clock.Sleep(ctx, pollInterval) == nil {
		o.mutex.Lock()
		for _, address := range o.listVoters() {
			if o.voters[address] == nil {
				o.voters[address] = &observedVoter{}
				tasks.Go(func() { o.observeVoter(ctx, address) })
			}
		}
		o.publishStatus()
		o.mutex.Unlock()
	}
	tasks.Wait()
}

// GetStatus does not block.
func (o *Observer) GetStatus() node.Status { return *o.status.Load() }

// AwaitLeader returns the present leader, once there is one. It fails when ctx ends.
func (o *Observer) AwaitLeader(ctx context.Context) (*node.Leader, error) {
	for {
		o.mutex.Lock()
		leader := o.leader
		o.mutex.Unlock()
		if leader.Address != "" {
			return leader, nil
		}
		select {
		case <-leader.Context.Done():
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// SetProblem makes the node unready while problem is not empty.
func (o *Observer) SetProblem(problem string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.problem = problem
}

// SetFailedChecks is that of node.Node.
func (o *Observer) SetFailedChecks(checks []*pb.HealthCheck) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.failedChecks = checks
}

// SetCapacity is that of node.Node.
func (o *Observer) SetCapacity(capacity *pb.NodeCapacity) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.capacity = capacity
}

// HandOver returns when the voters have been told that this node stops on purpose.
func (o *Observer) HandOver(ctx context.Context) {
	o.mutex.Lock()
	o.isStopping = true
	o.publishStatus()
	o.mutex.Unlock()
	_ = o.options.Clock.Sleep(ctx, 2*reportInterval) // The node stops in either case.
}

// ListAccountOwners returns those that the leader has accepted, or nil.
func (o *Observer) ListAccountOwners() []*pb.AccountOwner {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.latest.GetIsLeader() {
		return nil
	}
	return o.latest.AccountOwners
}

// listVoters includes the configured addresses until a leader has listed the voters, and whenever none is known. It needs the mutex.
func (o *Observer) listVoters() (addresses []string) {
	if o.leader.Address == "" {
		addresses = slices.Clone(o.options.Addresses)
	}
	for _, listed := range o.latest.GetNodes() {
		if !listed.ServesOnlyDevices && !slices.Contains(addresses, listed.Address) {
			addresses = append(addresses, listed.Address)
		}
	}
	return addresses
}

// observeVoter returns when ctx ends, or the voter is neither connected nor listed. A voter that does not hear this node would
// send it no keys, so the other voters carry the stream in turn if the direct path is cut.
func (o *Observer) observeVoter(ctx context.Context, address string) {
	for dialCount := 0; ; dialCount++ {
		o.mutex.Lock()
		voter, listed := o.voters[address], o.listVoters()
		if !slices.Contains(listed, address) || ctx.Err() != nil {
			delete(o.voters, address)
			o.mutex.Unlock()
			return
		}
		o.mutex.Unlock()
		dialed, err := o.options.Links.DialOrTunnel(ctx, address, link.SelectTunnel(listed, address, dialCount), link.PurposeDeviceNode)
		if err == nil {
			var delay time.Duration
			runStream(ctx, o.options.Options, dialed, func(ctx context.Context) *pb.DeviceNodeMessage {
				_ = o.options.Clock.Sleep(ctx, delay) // The stream ends with ctx.
				delay = reportInterval
				return &pb.DeviceNodeMessage{DeviceNodeReport: o.createReport()}
			}, func(message *pb.DeviceNodeMessage) bool {
				o.recordReport(voter, message.VoterReport, nil)
				return true
			})
		}
		o.recordReport(voter, nil, err)
		_ = o.options.Clock.Sleep(ctx, redialDelay) // The next round checks ctx.
	}
}

func (o *Observer) createReport() *pb.DeviceNodeReport {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return &pb.DeviceNodeReport{Address: o.options.Address, Version: o.options.Version, DeviceUrl: o.options.DeviceURL, Problem: o.problem, FailedChecks: o.failedChecks, Capacity: o.capacity, IsStopping: o.isStopping}
}

func (o *Observer) recordReport(voter *observedVoter, report *pb.VoterReport, dialError error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	*voter = observedVoter{report: report, reportedAt: o.options.Clock.Now(), dialError: dialError}
	if report != nil && !o.latest.GetIsLeader() && len(report.Nodes) > 0 {
		o.latest = report
	}
	o.publishStatus()
}

func (o *Observer) replaceLeader(address string, term uint64) {
	if o.leader != nil && o.leader.Address == address && o.leaderTerm == term {
		return
	}
	if o.cancelLeader != nil {
		defer o.cancelLeader()
	}
	o.leader, o.leaderTerm = &node.Leader{Address: address}, term
	o.leader.Context, o.cancelLeader = context.WithCancel(context.Background())
}

// publishStatus follows the voter that leads the highest term. It needs the mutex.
func (o *Observer) publishStatus() {
	now := o.options.Clock.Now()
	var leader *observedVoter
	var leaderAddress string
	// A voter that is not cut off hears a majority. If it also hears a leader, this node should too.
	var hearsMajority, hearsOfLeader bool
	for address, voter := range o.voters {
		if voter.report.GetIsLeader() && (leader == nil || voter.report.Term > leader.report.Term) {
			leader, leaderAddress = voter, address
		}
		if voter.report != nil && !voter.report.IsCutOff && now.Sub(voter.reportedAt) < silenceTimeout {
			hearsMajority, hearsOfLeader = true, hearsOfLeader || voter.report.LeaderAddress != ""
		}
	}
	status := &node.Status{IsCutOff: !hearsMajority || hearsOfLeader}
	if leader == nil {
		status.UnreadyReason = o.describeMissingLeader()
		o.replaceLeader("", 0)
	} else {
		o.latest = leader.report
		status.IsCutOff = status.IsCutOff && now.Sub(leader.reportedAt) >= silenceTimeout
		status.HasHealthyLeader, status.IsLeaderUnready = true, leader.report.UnreadyReason != ""
		status.UnreadyReason = cmp.Or(leader.report.Refusal, o.problem, leader.report.UnreadyReason)
		if leader.report.Refusal != "" {
			leaderAddress, status.IsCutOff = "", true
		}
		o.replaceLeader(leaderAddress, leader.report.Term)
	}
	if o.isStopping {
		status.UnreadyReason = "this node is shutting down"
	}
	status.Term, status.Nodes, status.DeviceURLs = o.latest.GetTerm(), o.latest.GetNodes(), o.latest.GetDeviceUrls()
	if leader == nil {
		status.Nodes = o.listNodesWithoutLeader()
	}
	o.status.Store(status)
}

// listNodesWithoutLeader returns the last list of nodes, with this node's view of the voters.
func (o *Observer) listNodesWithoutLeader() (nodes []*pb.NodeStatus) {
	for _, listed := range o.latest.GetNodes() {
		if !listed.ServesOnlyDevices {
			voter := o.voters[listed.Address]
			listed = &pb.NodeStatus{Address: listed.Address, IsVoter: listed.IsVoter, Version: listed.Version, IsReachable: voter != nil && voter.report != nil}
		}
		nodes = append(nodes, listed)
	}
	return nodes
}

func (o *Observer) describeMissingLeader() string {
	var causes []string
	for _, address := range slices.Sorted(maps.Keys(o.voters)) {
		switch voter := o.voters[address]; {
		case link.IsUnknownPurpose(voter.dialError):
			causes = append(causes, fmt.Sprintf("node %s runs release 0.3 or earlier; upgrade it", address))
		case voter.dialError != nil:
			causes = append(causes, voter.dialError.Error())
		}
	}
	return strings.Join(append([]string{"this node only serves devices, and hears no leader"}, causes...), "; ")
}
