package server

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/platform/marker"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// sharedMemoryDirectory holds the marker unless the service manager sets RUNTIME_DIRECTORY.
const sharedMemoryDirectory = "/dev/shm"

// openMarker returns a marker that lasts only as long as the process if its file cannot be opened.
func (s *server) openMarker() *marker.Marker {
	runtimeDirectory, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	dataDirectory, _ := filepath.Abs(s.Config.DataDirectory) // Without a working directory the store cannot open either.
	path := marker.GetPath(cmp.Or(runtimeDirectory, sharedMemoryDirectory), dataDirectory, s.Secrets.StorageSecret, s.Boot.ID)
	opened, err := marker.Open(path, marker.GetPointerPath(sharedMemoryDirectory, dataDirectory, s.Secrets.StorageSecret))
	if opened.IsOutdated() {
		s.Logger.Info("the previous run had another RUNTIME_DIRECTORY or host name, so the marker does not show that the disk is current")
	}
	if err != nil {
		s.Logger.Warn("there is no marker, so the next start waits for a quorum of mirrors; set RUNTIME_DIRECTORY to a writable directory in memory", "error", err)
	}
	return opened
}

// outdateMarkerForStandby covers a server of one node with several addresses. Unless all are this machine's, a standby may have
// served since this machine's last process (O14).
func outdateMarkerForStandby(s *server) {
	listed, _ := s.Directory.Get().GetServer(s.Config.ServerName)
	if s.nodes == nil && len(listed.OtherAddresses) > 0 && s.Marker.GetPosition().Index > 0 && !coversAddresses(s.Config.Federation.ListenAddress, listed.ListAddresses()) {
		s.Logger.Info("the directory lists a standby, which may have served meanwhile, so this start waits for a quorum of mirrors")
		s.Marker.MarkOutdated()
	}
}

// coversAddresses reports whether each of addresses is an IP address of this machine on which listenAddress accepts connections.
// It resolves no name, since the start may be cut off from DNS.
func coversAddresses(listenAddress string, addresses []string) bool {
	listenHost, listenPort, err := net.SplitHostPort(listenAddress)
	if err != nil || listenHost != "" && !net.ParseIP(listenHost).IsUnspecified() {
		return false
	}
	return !slices.ContainsFunc(addresses, func(address string) bool {
		parsed, err := netip.ParseAddrPort(address)
		return err != nil || strconv.Itoa(int(parsed.Port())) != listenPort || !isLocalAddress(parsed)
	})
}

// isLocalAddress sends no packet: the route to an address of this machine has that address as its source. A list of the
// interfaces would need AF_NETLINK, which rollcall.service forbids, and with ip_nonlocal_bind every bind succeeds.
func isLocalAddress(address netip.AddrPort) bool {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address))
	if err != nil {
		return false
	}
	defer socket.Close()
	return socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap() == address.Addr().Unmap()
}

// describeRestoreWait returns a suffix for the reason why a server is unready. current is nil between runs.
func describeRestoreWait(current *run) string {
	if current != nil {
		if wait := current.mirror.CheckRecovery(); wait != nil {
			return ": " + wait.Error()
		}
	}
	return ""
}

func (s adminService) AcceptLoss(_ context.Context, request *pb.AcceptLossRequest) (*pb.AcceptLossResponse, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	if err := current.mirror.AcceptLoss(request.ServerNames, request.AllowsEmptyDatabase); err != nil {
		return nil, apierror.WrapInvalidArgument(err)
	}
	response := &pb.AcceptLossResponse{}
	if wait := current.mirror.CheckRecovery(); wait != nil {
		response.RemainingWait = wait.Error()
	}
	return response, nil
}
