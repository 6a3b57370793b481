package server

import (
	"context"
	"errors"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/directory"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The directory is not in the store, so a server of one node answers these requests in every state. Neither needs a ready
// server, which may be waiting for a mirror whose address has changed.

func (s adminService) GetDirectory(ctx context.Context, _ *pb.GetDirectoryRequest) (*pb.GetDirectoryResponse, error) {
	current, err := s.confirmDirectory(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.GetDirectoryResponse{Directory: current.EncodeFile()}, nil
}

func (s adminService) PublishDirectory(ctx context.Context, request *pb.PublishDirectoryRequest) (*pb.PublishDirectoryResponse, error) {
	if s.health.isDuplicate.Load() { // It has no links on which to pass the directory on.
		_, err := s.getRun()
		return nil, err
	}
	// Without the current key there is no run and no link, so only this request can bring a directory that names another key.
	lacksKey := keyGuard(s).checkCurrentKey() != nil
	if !lacksKey {
		if err := s.confirmLeadership(); err != nil {
			return nil, err
		}
	}
	err := s.Directory.Publish(request.Directory)
	if errors.Is(err, directory.ErrMalformed) || errors.Is(err, directory.ErrBadSignature) || errors.Is(err, directory.ErrOutdated) {
		err = apierror.WrapInvalidArgument(err)
	}
	if saveError := s.Directory.GetSaveError(); err == nil && saveError != nil {
		err = apierror.New(pb.ErrorCode_ERROR_CODE_STORAGE_FAILED, "%v", saveError)
	}
	if err != nil {
		return nil, err
	}
	if lacksKey && s.nodes != nil {
		return nil, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, reopenInterval,
			"node %s, which lacked the current signing key, has installed directory version %d; repeat the request to confirm that the server runs it",
			s.Config.Nodes.Address, s.Directory.Get().GetVersion())
	}
	current, err := s.confirmDirectory(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.PublishDirectoryResponse{Version: current.GetVersion()}, nil
}

// confirmLeadership fails on a server of several nodes, unless a majority confirms that this node leads.
func (s *server) confirmLeadership() error {
	if s.nodes == nil {
		return nil
	}
	current, err := s.getRun()
	if err != nil {
		return err
	}
	return current.leadership.Confirm()
}

// confirmDirectory returns the directory that a majority of the nodes have.
func (s *server) confirmDirectory(ctx context.Context) (*directory.Directory, error) {
	if s.nodes == nil {
		return s.Directory.Get(), nil
	}
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	return current.leadership.ConfirmDirectory(ctx)
}

// saveDirectoryCopy keeps a directory that came from directory_file beside the store, which must be open. A failure
// does not stop the server, and the next opening of the store tries again.
func (s *server) saveDirectoryCopy() {
	if s.FS != nil { // The store is not in the operating system's files.
		return
	}
	if err := s.Directory.SaveWith(s.Config.GetDirectoryLocation().WriteCopy); err != nil {
		s.Logger.Error("cannot save a copy of the directory in data_directory", "error", err)
	}
}
