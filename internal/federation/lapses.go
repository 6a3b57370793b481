package federation

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxLapseReportSize holds the prefixes of about 500,000 memberships.
	maxLapseReportSize = 4 << 20
	// lapseRelayDelay is the head start of the direct path. The relays then start within lapseRelayPeriod. P2: limits.LapseDelay
	// leaves 5 s for these and the two handshakes of a relayed path.
	lapseRelayDelay, lapseRelayPeriod = 500 * time.Millisecond, time.Second
	// maxLapseRelayCount bounds the relayed paths that all reports share. A node that is short of CPU time gets no direct answer in time, and
	// would otherwise open one for each pair of servers. Each report may start one more in each lapseRelayDelay, since those for a dead server can hold all of these.
	maxLapseRelayCount = 32
)

// ReportLapses sends report to the server name on a connection of its own, and returns nil once that server has applied it. It needs
// neither Run nor a link, so any node can call it. Without links it cannot search for a relay, so it tries each third server until
// one path has answered.
func (n *Network) ReportLapses(ctx context.Context, name string, report *pb.LapseReport) error {
	if _, err := n.listAddresses(name); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, handshakeTimeout, errHandshakeTimeout)
	defer cancel()
	errDelivered := errors.New("another path has taken the report")
	var dials errgroup.Group
	ctx, endDials := context.WithCancelCause(ctx)
	defer endDials(nil)
	var hasAnswered atomic.Bool
	ownRelaySemaphore := make(chan struct{}, 1)
	startRound := func(relayName string) {
		for addressIndex := range n.countRoundDials(name, relayName) {
			dials.Go(func() error {
				if relayName != "" {
					select {
					case n.lapseRelaySemaphore <- struct{}{}:
						defer func() { <-n.lapseRelaySemaphore }()
					case ownRelaySemaphore <- struct{}{}:
						holding, release := context.WithTimeout(ctx, lapseRelayDelay) // This relay may be the dead server.
						defer release()
						context.AfterFunc(holding, func() { <-ownRelaySemaphore })
					case <-ctx.Done():
						return context.Cause(ctx)
					}
				}
				err := n.sendLapseReport(ctx, name, relayName, addressIndex, report, &hasAnswered)
				if err == nil {
					endDials(errDelivered)
				}
				return explainFailure(ctx, err)
			})
		}
	}
	startRound("")
	servers, delay := n.options.Directory.Get().ListServers(), lapseRelayDelay
	for _, index := range rand.Perm(len(servers)) {
		relay := servers[index]
		if _, err := n.listAddresses(relay.Name); err != nil || relay.Name == name || relay.Name == n.options.ServerName {
			continue
		}
		if n.options.Clock.Sleep(ctx, delay) != nil || hasAnswered.Load() {
			break
		}
		startRound(relay.Name)
		delay = lapseRelayPeriod / time.Duration(len(servers))
	}
	if err := dials.Wait(); !errors.Is(context.Cause(ctx), errDelivered) {
		return err
	}
	return nil
}

// sendLapseReport goes through relayName unless that is empty. It sets hasAnswered once the server name has authenticated.
func (n *Network) sendLapseReport(ctx context.Context, name, relayName string, addressIndex int, report *pb.LapseReport, hasAnswered *atomic.Bool) error {
	socket, err := n.dialAddress(ctx, cmp.Or(relayName, name), addressIndex)
	if err != nil {
		return err
	}
	defer guardSocket(ctx, socket).Close()
	if relayName != "" {
		if socket, err = n.requestRelay(socket, name, relayName); err != nil {
			return err
		}
	}
	c, err := n.requestService(socket, &pb.LinkHello{PeerName: name, Purpose: pb.LinkPurpose_LINK_PURPOSE_LAPSE_REPORT, RelayName: relayName})
	if c != nil {
		hasAnswered.Store(true)
	}
	if err != nil {
		return err
	}
	if err := c.writeMessage(report); err != nil {
		return err
	}
	_, err = c.readVerdict()
	return err
}

// serveLapseReport reads a report from the authenticated connection c, and passes it to handle, which may be nil.
func serveLapseReport(c *connection, handle func(peerName string, report *pb.LapseReport) error) error {
	if handle == nil {
		return c.refuseRequest(errors.New("this server takes no report of lapsed leases"))
	}
	report := &pb.LapseReport{}
	if err := c.writeMessage(&pb.LinkVerdict{}); err != nil {
		return err
	}
	if err := c.readMessage(report, maxLapseReportSize); err != nil {
		return err
	}
	if err := handle(c.peerHello.ServerName, report); err != nil {
		return c.refuseRequest(err)
	}
	return c.writeMessage(&pb.LinkVerdict{})
}
