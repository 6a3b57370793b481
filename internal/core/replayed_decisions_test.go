package core

import (
	"context"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// loseRecords returns the log records of write, and rolls the disk of s back to before them.
func (s *testServer) loseRecords(write func()) (records [][]byte) {
	backup := s.copyDisk()
	s.crash()
	s.observeLogRecord = func(payload []byte) { records = append(records, slices.Clone(payload)) }
	s.start()
	time.Sleep(30 * time.Second)
	write()
	s.crash()
	s.disk, s.observeLogRecord = backup, nil
	s.start()
	time.Sleep(30 * time.Second)
	return records
}

// replayLate restarts s and replays records before its recovery ends, as a server does with those that return late.
func (s *testServer) replayLate(records ...[]byte) {
	s.restartForReplay()
	must(0, s.engine.Replay(records...))
	time.Sleep(limits.RecoveryTimeout + time.Second)
}

func (s *testServer) restartForReplay() {
	must(0, s.engine.options.Store.Sync())
	s.restart()
}

// loseUnbanAndBan leaves @u:a banned both before and after the records that it returns.
func (s *testServer) loseUnbanAndBan(roomID string) [][]byte {
	s.applyMemberAction("owner", roomID, "@u:a", requests.ActionBan)
	return s.loseRecords(func() {
		s.applyMemberAction("owner", roomID, "@u:a", requests.ActionUnban)
		s.applyMemberAction("owner", roomID, "@u:a", requests.ActionBan)
	})
}

func (s *testServer) setAccess(userID string, isDenied bool) {
	must(s.engine.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: userID, IsDenied: isDenied}))
}
