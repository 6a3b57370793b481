package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// localServer is a server, or one of its nodes, on this machine. It implements fault.Server, whose methods one goroutine calls.
type localServer struct {
	*cluster.Server
	run      *run
	usage    usageMeter
	counters counterMeter
	// stopWatching ends the watch for an unplanned exit.
	stopWatching   context.CancelFunc
	deviceCountMax atomic.Int64
}

func (s *localServer) getNode() fault.Node { return fault.Node{Server: s.Index, Index: s.NodeIndex} }

// getLabel names the process in files and messages.
func (s *localServer) getLabel() string {
	if s.NodeIndex > 0 {
		return fmt.Sprintf("server%d-node%d", s.Index, s.NodeIndex)
	}
	return fmt.Sprintf("server%d", s.Index)
}

// Start starts the process. Its exit fails the run, unless Kill causes it.
func (s *localServer) Start() error {
	if err := s.Server.Start(); err != nil {
		return err
	}
	ctx, stopWatching := context.WithCancel(s.run.ctx)
	s.stopWatching = stopWatching
	s.run.goroutines.Go(func() {
		if _, err := s.Wait(ctx); ctx.Err() == nil {
			s.run.fail(errors.Join(fmt.Errorf("%s exited by itself", s.getLabel()), err))
		}
	})
	return nil
}

func (s *localServer) Kill() error {
	s.stopWatching()
	s.usage.takeSample(s.GetPID(), s.run.clock.GetElapsed())
	s.Server.Kill()
	return nil
}

func (s *localServer) WipeData() error { return os.RemoveAll(s.Config.DataDirectory) }

func (s *localServer) getCopyPath(copyID int) string {
	return fmt.Sprintf("%s-copy%d", s.Config.DataDirectory, copyID)
}

// CopyData keeps a copy that was taken before the command was started again.
func (s *localServer) CopyData(copyID int) error {
	if _, err := os.Stat(s.getCopyPath(copyID)); err == nil {
		return nil
	}
	return copyLiveDatabase(s.Config.DataDirectory, s.getCopyPath(copyID))
}

func (s *localServer) RestoreData(copyID int) error {
	if err := s.WipeData(); err != nil {
		return err
	}
	// A rollback stands for the snapshot of a device, which the server cannot tell from its original.
	if err := os.RemoveAll(filepath.Join(s.getCopyPath(copyID), store.IdentityFileName)); err != nil {
		return err
	}
	return os.Rename(s.getCopyPath(copyID), s.Config.DataDirectory)
}

func (s *localServer) SetClockOffset(offset time.Duration) error {
	return atomicfile.Replace(s.Config.Debug.WallClockOffsetFile, []byte(offset.String()), 0o600)
}

// pollDeviceCount runs until the run ends. A server that does not answer is skipped.
func (s *localServer) pollDeviceCount() {
	admin := s.NewAdminClient()
	for runclock.Sleep(s.run.ctx, sampleInterval) == nil {
		if status, err := admin.GetStatus(s.run.ctx, &pb.GetStatusRequest{}); err == nil {
			s.deviceCountMax.Store(max(s.deviceCountMax.Load(), int64(status.GetDeviceCount())))
		}
	}
}
