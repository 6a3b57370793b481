package server

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	defaultCallCount = 100
	maxCallCount     = 1000
	backupChunkSize  = 256 << 10
)

// adminService implements AdminService.
type adminService struct{ *server }

func (s adminService) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return s.getStatus(), nil
}

// getStatus answers in every state, since it is how an operator learns what is wrong.
func (s *server) getStatus() *pb.GetStatusResponse {
	response := &pb.GetStatusResponse{ServerName: s.Config.ServerName, Version: s.Version, DirectoryVersion: s.Directory.Get().GetVersion()}
	current, err := s.peekRun()
	if err == nil {
		status := current.engine.GetStatus()
		err = status.Unready
		response.DeviceCount, response.CallCount, response.LoadedRoomCount = uint32(status.DeviceCount), uint32(status.CallCount), uint32(status.LoadedRoomCount)
		response.Peers, response.Mirrors = current.network.ListPeers(), current.mirror.ListMirrors()
		for _, peer := range response.Peers {
			known := status.Peers[peer.ServerName]
			peer.SharedRoomCount = uint32(known.SharedRoomCount)
			if known.HasRenewalAge {
				peer.RenewalAgeMs = proto.Float64(float64(known.RenewalAge) / float64(time.Millisecond))
			}
		}
	}
	if s.nodes != nil {
		nodeStatus := s.getNodeStatus()
		response.Nodes, response.NodeUrls, err = nodeStatus.Nodes, nodeStatus.DeviceURLs, s.checkNodeReady()
	}
	response.Checks = addNodeFailures(s.runHealthChecks(current), response.Nodes, s.Config.Nodes.Address)
	response.IsReady = err == nil
	if err != nil {
		response.UnreadyReason = apierror.Encode(err).Message + describeRestoreWait(current)
	}
	return response
}

func (s adminService) ListCalls(ctx context.Context, request *pb.ListCallsRequest) (*pb.ListCallsResponse, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	calls, err := current.engine.ListCalls(ctx, int(min(cmp.Or(request.Limit, defaultCallCount), maxCallCount)), request.Compare)
	return &pb.ListCallsResponse{Calls: calls}, err
}

func (s adminService) WatchRosters(ctx context.Context, request *pb.WatchRostersRequest, stream *connect.ServerStream[pb.WatchRostersResponse]) error {
	current, err := s.getRun()
	if err != nil {
		return err
	}
	return current.engine.WatchRosters(ctx, request, stream.Send)
}

func (s adminService) ListRoomEvents(ctx context.Context, request *pb.ListEventsRequest) (*pb.ListEventsResponse, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	return current.engine.ListRoomEvents(ctx, request)
}

func (s adminService) GetRoomRoster(ctx context.Context, request *pb.GetRosterRequest) (*pb.GetRosterResponse, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	return current.engine.GetRoomRoster(ctx, request.RoomId)
}

func (s adminService) SetAccess(ctx context.Context, request *pb.SetAccessRequest) (*pb.SetAccessResponse, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	receipt, err := current.engine.SetAccess(ctx, request)
	return &pb.SetAccessResponse{Receipt: receipt}, err
}

func (s adminService) ListDenials(ctx context.Context, _ *pb.ListDenialsRequest) (*pb.ListDenialsResponse, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	denials, err := current.engine.ListDenials(ctx)
	return &pb.ListDenialsResponse{Denials: denials}, err
}

func (s adminService) DiagnosePeer(ctx context.Context, request *pb.DiagnosePeerRequest) (*pb.DiagnosePeerResponse, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	return &pb.DiagnosePeerResponse{Steps: current.network.Diagnose(ctx, request.ServerName)}, nil
}

func (s adminService) CreateBackup(_ context.Context, _ *pb.CreateBackupRequest, stream *connect.ServerStream[pb.CreateBackupResponse]) error {
	current, err := s.getReadyRun()
	if err != nil {
		return err
	}
	// The store of a deposed leader lacks the writes of its successor.
	if err := current.store.Confirm(); err != nil {
		return err
	}
	output := bufio.NewWriterSize(backupWriter{stream}, backupChunkSize)
	// A read-only directory_file lacks the later versions, which may list the mirrors or revoke a server.
	installed := s.Directory.Get()
	attachments := []store.Attachment{{Name: directory.FallbackFileName, Content: installed.EncodeFile()}, {Name: store.ServerNameFileName, Content: []byte(s.Config.ServerName)}}
	attachments = append(attachments, store.Attachment{Name: directory.IdentityFileName, Content: []byte(s.Config.GetDirectoryLocation().ReadFileIdentity())})
	for _, retained := range installed.ListRetained() {
		attachments = append(attachments, store.Attachment{Name: retained.GetRetainedFileName(), Content: retained.EncodeFile()})
	}
	err = current.store.Backup(output, attachments...)
	if isDiskFull(err) {
		return apierror.New(pb.ErrorCode_ERROR_CODE_STORAGE_FAILED, "the server's data_directory has no space for the backup: %v", err)
	}
	if errors.Is(err, store.ErrBackupStalled) {
		return apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v; take another", err)
	}
	if err != nil {
		return err
	}
	return output.Flush()
}

// backupWriter sends each write as one response.
type backupWriter struct {
	stream *connect.ServerStream[pb.CreateBackupResponse]
}

func (w backupWriter) Write(chunk []byte) (int, error) {
	if err := w.stream.Send(&pb.CreateBackupResponse{Chunk: chunk}); err != nil {
		return 0, err
	}
	return len(chunk), nil
}
