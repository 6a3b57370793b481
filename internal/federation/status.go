package federation

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// diagnosisTimeout bounds the network steps of Diagnose together.
const diagnosisTimeout = 8 * time.Second

// ListPeers returns the path to every other server of the directory, sorted by name. It leaves the
// fields about renewals and rooms unset.
func (n *Network) ListPeers() []*pb.PeerStatus {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := n.options.Clock.Now()
	var statuses []*pb.PeerStatus
	for _, server := range n.options.Directory.Get().ListServers() {
		if server.Name != n.options.ServerName {
			statuses = append(statuses, n.ensurePeer(server.Name).getStatus(now))
		}
	}
	return statuses
}

// HasResponded reports whether the server name has shown since Run began that it is up, even if no link is up yet.
func (n *Network) HasResponded(name string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.peers[name] != nil && n.peers[name].hasResponded
}

func (p *peer) getStatus(now clock.Time) *pb.PeerStatus {
	status := &pb.PeerStatus{ServerName: p.name, Path: pb.PeerPath_PEER_PATH_IDLE, Version: p.version}
	if s := p.getOpenSession(); s != nil {
		state := s.getState(now)
		status.Path, status.RoundTripMs = pb.PeerPath_PEER_PATH_DIRECT, state.roundTrip.Seconds()*1000
		status.RelayName = state.newest.relayName
		if status.RelayName != "" {
			status.Path, status.LastError = pb.PeerPath_PEER_PATH_RELAYED, p.lastError
		}
	} else if p.requireCount > 0 {
		status.Path, status.LastError = pb.PeerPath_PEER_PATH_DOWN, p.lastError
	}
	if err := cmp.Or(p.directoryErr, p.releaseErr); err != nil {
		status.LastError = formatReason(err)
	}
	return status
}

// Diagnose dials the server name directly and reports each step up to the first that fails, and
// then the state of the link. It does not disturb that link.
func (n *Network) Diagnose(ctx context.Context, name string) []*pb.DiagnosisStep {
	ctx, cancel := context.WithTimeoutCause(ctx, diagnosisTimeout, errHandshakeTimeout)
	defer cancel()
	var addresses []string
	report, hasPassed := runDiagnosisSteps([]diagnosisStep{
		{"directory entry", func() (_ string, err error) {
			if name == n.options.ServerName {
				return "", fmt.Errorf("%q is this server", name)
			}
			addresses, err = n.listAddresses(name)
			return fmt.Sprintf("listed in directory version %d, dialled at %s", n.options.Directory.Get().GetVersion(), strings.Join(addresses, " or ")), err
		}},
		{"local signing key", func() (string, error) {
			local, err := n.loadIdentity()
			if err != nil {
				return "", err
			}
			err = n.options.Directory.Get().AuthenticateServer(n.options.ServerName, local.publicKey)
			return "holds the current key " + directory.FormatPublicKey(local.publicKey), err
		}},
	})
	if hasPassed {
		report = append(report, n.diagnoseAddresses(ctx, name, addresses)...)
	}
	if len(addresses) > 0 {
		linkReport, _ := runDiagnosisSteps([]diagnosisStep{{"link", func() (string, error) { return n.describeLink(name) }}})
		report = append(report, linkReport...)
	}
	return report
}

type diagnosisStep struct {
	name string
	run  func() (detail string, err error)
}

// runDiagnosisSteps stops at the first step that fails.
func runDiagnosisSteps(steps []diagnosisStep) (report []*pb.DiagnosisStep, hasPassed bool) {
	for _, step := range steps {
		detail, err := step.run()
		if err != nil {
			return append(report, &pb.DiagnosisStep{Name: step.name, Detail: formatReason(err)}), false
		}
		report = append(report, &pb.DiagnosisStep{Name: step.name, HasPassed: true, Detail: detail})
	}
	return report, true
}

// diagnoseAddresses dials all addresses at once, because one node suffices for a link. It returns the report of the first
// that passes, or else the longest.
func (n *Network) diagnoseAddresses(ctx context.Context, name string, addresses []string) (longest []*pb.DiagnosisStep) {
	reports := make(chan []*pb.DiagnosisStep, len(addresses))
	for _, address := range addresses {
		go func() { reports <- n.diagnoseAddress(ctx, name, address) }()
	}
	for range addresses {
		report := <-reports
		if report[len(report)-1].HasPassed {
			return report
		}
		if len(report) > len(longest) {
			longest = report
		}
	}
	return longest
}

func (n *Network) diagnoseAddress(ctx context.Context, name, address string) []*pb.DiagnosisStep {
	var (
		socket net.Conn
		c      *connection
	)
	report, _ := runDiagnosisSteps([]diagnosisStep{
		{"TCP connection", func() (_ string, err error) {
			start := n.options.Clock.Now()
			socket, err = n.options.Dial(ctx, "tcp", address)
			if err != nil {
				return "", fmt.Errorf("connect to %s: %w", address, explainFailure(ctx, err))
			}
			guardSocket(ctx, socket) // The end of ctx closes it.
			return fmt.Sprintf("connected to %s in %v", address, n.options.Clock.Now().Sub(start).Round(time.Millisecond)), nil
		}},
		{"TLS handshake", func() (_ string, err error) {
			c, err = n.startTLS(socket, tls.Client)
			return "TLS 1.3, protocol " + protocolName, explainFailure(ctx, err)
		}},
		{"authentication", func() (string, error) {
			err := n.runDialerHandshake(c, &pb.LinkHello{PeerName: name, Purpose: pb.LinkPurpose_LINK_PURPOSE_PROBE})
			if err == nil {
				_, err = c.readVerdict()
			}
			return fmt.Sprintf("both keys are current, and the peer has directory version %d", c.peerDirectoryVersion), explainFailure(ctx, err)
		}},
	})
	return report
}

func (n *Network) describeLink(name string) (string, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p, now := n.ensurePeer(name), n.options.Clock.Now()
	switch status := p.getStatus(now); status.Path {
	case pb.PeerPath_PEER_PATH_DIRECT:
		return fmt.Sprintf("direct, round trip %.1f ms", status.RoundTripMs), nil
	case pb.PeerPath_PEER_PATH_RELAYED:
		return fmt.Sprintf("relayed through %s, round trip %.1f ms", status.RelayName, status.RoundTripMs), nil
	case pb.PeerPath_PEER_PATH_IDLE:
		return "none is needed, because the servers share no room or mirror", nil
	}
	for _, offer := range p.search.offers {
		if now < offer.expiresAt {
			return "", errors.New("down, although a relay offers a path; last error: " + p.lastError)
		}
	}
	linkCount := 0
	for _, other := range n.peers {
		if other.getOpenSession() != nil {
			linkCount++
		}
	}
	return "", fmt.Errorf("down, and none of the %d servers that this one reaches offers a relay; last error: %s", linkCount, p.lastError)
}
