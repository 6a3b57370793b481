package call

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const roomID = "!AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA:a"

// transcript is the owner of a Machine with one public room and one edge. It executes the effects, and records
// those that matter and the edge's outputs as lines of text. Session n is the device of user n modulo 10.
type transcript struct {
	*Machine
	t        testing.TB
	edge     *Edge
	room     *Room
	source   roster.Source
	lines    []string
	leaves   map[event.MembershipID]pb.LeaveReason
	expiries map[string]*pb.Expiry

	// readyError and busyError are nil unless the server is unready, or the room is busy.
	readyError, busyError error
	accessError           error
	// bootstrapping has the joins that wait for the room while isBootstrapping is set.
	isBootstrapping bool
	bootstrapping   []*Join
}

func newTranscript(t testing.TB, maxCallSize int) *transcript {
	s := &transcript{t: t, source: roster.Source{Name: "a"}, leaves: make(map[event.MembershipID]pb.LeaveReason), expiries: make(map[string]*pb.Expiry)}
	s.Machine = New(Options{Deferred: noDeferredRooms{}, ServerName: "a", Host: s, Recovery: s, Limits: admission.Limits{MaxCallSize: maxCallSize, MaxDeviceCount: 100, MaxDevicesPerUser: 8}})
	s.SetTime(clock.Epoch)
	members := roster.New(s.GetExclusion)
	s.edge, s.room = s.AddEdge(nil), s.AddRoom(roomID, members, members.AddOrigin(&s.source), s)
	return s
}

func (s *transcript) CheckReady() error                                      { return s.readyError }
func (*transcript) CheckLoad() error                                         { return nil }
func (s *transcript) CheckAccess(_, _ string) error                          { return s.accessError }
func (s *transcript) FindRoom(string) (*Room, error)                         { return s.room, nil }
func (*transcript) FindLocalTombstone(event.MembershipID) *pb.LocalTombstone { return nil }
func (*transcript) ComputeDepartureProof(prefix uint64, reason pb.LeaveReason) uint64 {
	return ^prefix&^DepartureReasonMask | uint64(reason)
}
func (s *transcript) FindExpiry(key []byte) *pb.Expiry                 { return s.expiries[string(key)] }
func (*transcript) GetLogStatus() (isKnown, isIntact bool)             { return true, true }
func (*transcript) FindJoinRecord(event.MembershipID) *pb.JoinRecord   { return nil }
func (*transcript) FindLastRemoval(event.MembershipID) *pb.LastRemoval { return nil }

func (*transcript) HasReplayed() bool                               { return true }
func (*transcript) IsRenewing() bool                                { return true }
func (s *transcript) IsServing() bool                               { return s.readyError == nil }
func (*transcript) HasLostEvents() bool                             { return false }
func (*transcript) HasDecidedMemberships() bool                     { return true }
func (*transcript) MayRecoverLostEvents(clock.Time) bool            { return false }
func (*transcript) MayLackJoin(_, _ clock.Time) bool                { return false }
func (*transcript) IsLeaseProven(clock.Time) bool                   { return true }
func (*transcript) IsReturnedRenewalValid(clock.Time) bool          { return false }
func (*transcript) HasEntryExpired(clock.Time, roster.Absence) bool { return false }
func (*transcript) GetGraceStartTime() clock.Time                   { return 0 }
func (*transcript) GetGraceEndTime() clock.Time                     { return 0 }
func (*transcript) IsGraceAfterFailovers() bool                     { return false }
func (*transcript) GetHoldEndTime() clock.Time                      { return 0 }

func (s *transcript) FindLeave(id event.MembershipID) (pb.LeaveReason, event.ID) {
	return s.leaves[id], event.ID{}
}
func (*transcript) GetMember(string) (pb.RoomMembership, event.ID) {
	return pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, event.ID{}
}
func (*transcript) DescribeRoom() *pb.RoomDescription                       { return nil }
func (*transcript) ListModerators() []string                                { return nil }
func (*transcript) ListRevokedPrefixes(string) []uint64                     { return nil }
func (*transcript) GetExclusion(*roster.Entry) pb.LeaveReason               { return 0 }
func (*transcript) GetModeration(string, event.MembershipID) pb.LeaveReason { return 0 }
func (*transcript) FindSponsor(_, _ string) string                          { return "" }
func (*transcript) FindDenial(string) *pb.Denial                            { return nil }
func (*transcript) FindLastJoin(string) event.ID                            { return event.ID{} }
func (*transcript) IsBanned(string) bool                                    { return false }
func (*transcript) MayJoin(string) bool                                     { return true }
func (s *transcript) CheckIdle() error                                      { return s.busyError }
func (*transcript) IsResolving() bool                                       { return false }
func (*transcript) GetExpectedRemoteCount() int                             { return 0 }
func (*transcript) WasShownByPeer(event.MembershipID) bool                  { return false }
func (*transcript) IsOmittedByPeers(event.MembershipID) bool                { return false }
func (*transcript) GetAudience(roster.Absence) (audience roster.Audience)   { return audience }
func (*transcript) DescribeOrigins() []*pb.RoomOrigin                       { return nil }

func (*transcript) GetRemovalReason(string, event.MembershipID) pb.LeaveReason { return 0 }

func (*transcript) HasAllEvents([][]byte) bool             { return true }
func (*transcript) PrecedesEntry(event.ID, [][]byte) bool  { return false }
func (*transcript) HasRoomExitAfter(string, [][]byte) bool { return false }
func (*transcript) HasCallRemoval() bool                   { return true }
func (*transcript) HasCallEndAfter([][]byte) bool          { return false }
func (*transcript) ListPrecedingEvents(string) [][]byte    { return nil }
func (*transcript) ListHeadIDs() [][]byte                  { return nil }

func (*transcript) HasReplacedExitAfter(string, [][]byte) bool                    { return false }
func (*transcript) HasUserRemovalAfter(string, []uint64, []uint64, [][]byte) bool { return false }

func (*transcript) GetElapsedTime(at clock.Time) elapsed.Time {
	return elapsed.Epoch + elapsed.Time(at)
}
func (s *transcript) GetWallTime() time.Time           { return time.UnixMicro(int64(s.now)) }
func (*transcript) MayFollowOutage(time.Duration) bool { return false }
func (*transcript) GetGapEnd() elapsed.Time            { return 0 }
func (s *transcript) GetGraph() Graph                  { return s }
func (*transcript) Has(event.ID) bool                  { return false }
func (*transcript) HasTakenEffect(event.ID) bool       { return false }
func (*transcript) CheckOperation(roomsync.Operation, roomsync.Request) roomsync.Verdict {
	return roomsync.Proceed
}
func (*transcript) RecordWait(roomsync.Operation) {}

func formatUserID(number uint64) string { return fmt.Sprintf("@u%d:a", number%10) }

func newPublicKey(key byte) []byte { return bytes.Repeat([]byte{key}, event.PublicKeySize) }

func (s *transcript) ensureSession(number uint64) {
	if s.edge.sessions[number] == nil {
		s.HandleInput(s.edge, &pb.SessionInput{Session: number, Body: &pb.SessionInput_Open{Open: &pb.SessionOpen{UserId: formatUserID(number), DeviceId: "phone"}}}, s.now, nil)
	}
}

func (s *transcript) sendRequest(number uint64, request *pb.ClientMessage) {
	s.ensureSession(number)
	s.HandleInput(s.edge, &pb.SessionInput{Session: number, Body: &pb.SessionInput_Request{Request: request}}, s.now, nil)
	s.executeEffects()
}

func newJoin(requestID uint32, key byte, isResume bool) *pb.ClientMessage {
	join := &pb.Join{RoomId: roomID, PublicKey: newPublicKey(key), IdentityKey: make([]byte, 32), IdentitySignature: make([]byte, 64), IsResume: isResume}
	return &pb.ClientMessage{RequestId: requestID, Body: &pb.ClientMessage_Join{Join: join}}
}

func (s *transcript) sendJoin(number uint64, key byte, isResume bool) {
	s.sendRequest(number, newJoin(1, key, isResume))
}

func (s *transcript) sendLeave(number uint64, key byte) {
	s.sendRequest(number, &pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Leave{Leave: &pb.Leave{RoomId: roomID, PublicKey: newPublicKey(key)}}})
}

func (s *transcript) executeEffects() {
	for effects := s.Ready(); len(effects) > 0; effects = s.Ready() {
		for _, effect := range effects {
			switch effect := effect.(type) {
			case BootstrapRoom:
				s.bootstrapping = append(s.bootstrapping, effect.Join)
				if !s.isBootstrapping {
					s.finishEntry()
				}
			case Record:
				for _, expiry := range effect.Decisions.Expiries {
					s.expiries[string(expiry.DeviceKey)] = expiry
				}
				for _, join := range effect.Decisions.Joins {
					s.ApplyJoinRecord(join)
				}
			case JoinRoom:
				s.HandleRoomJoin(effect.Join, nil)
			case *Commit:
				s.applyEvent(effect.Body)
				if err := s.HandleCommit(effect, event.ID{}, nil); err != nil {
					s.t.Fatal(err)
				}
			}
		}
	}
}

func (s *transcript) finishEntry() {
	for _, j := range s.bootstrapping {
		s.HandleBootstrap(j, s.room, nil)
	}
	s.bootstrapping, s.isBootstrapping = nil, false
}

func (s *transcript) applyEvent(body *pb.Event) {
	if leave := body.GetCallLeave(); leave != nil {
		id := event.ComputeMembershipID(roomID, body.Sender, leave.DeviceId, leave.PublicKey)
		s.lines, s.leaves[id] = append(s.lines, fmt.Sprintf("commit leave %s key %d %v", body.Sender, leave.PublicKey[0], leave.Reason)), leave.Reason
		s.room.own.ApplyLeave(id, leave.Reason)
		s.RemoveMembership(id, leave.Reason)
		return
	}
	entry := body.GetCallEntry()
	id := event.ComputeMembershipID(roomID, body.Sender, entry.DeviceId, entry.PublicKey)
	s.lines = append(s.lines, fmt.Sprintf("commit entry %s key %d", body.Sender, entry.PublicKey[0]))
	s.room.own.Detach()
	s.room.own.ApplyEntry(&event.Event{MembershipID: id, Body: body}, false)
	s.AddMembership(s.room, s.room.own.Find(id), false)
}

// recoverEntry is the return of an entry that the disk had lost.
func (s *transcript) recoverEntry(number uint64, key byte) {
	s.applyEvent(&pb.Event{Sender: formatUserID(number), Content: &pb.Event_CallEntry{CallEntry: &pb.CallEntry{DeviceId: "phone", PublicKey: newPublicKey(key)}}})
}

func (s *transcript) finalizeBatch() {
	s.executeEffects()
	s.FireLeases()
	s.executeEffects()
	s.StateAbsences(s.room)
	s.source.ConfirmedAt, s.source.RenewedAt = s.now, s.now
	s.room.own.Follow(s.now)
	s.PublishRoom(s.room, s.room.roster.TakeChanges(), nil)
	s.executeEffects()
	for _, taken := range s.TakeBatches(nil, func(bool) []*pb.ServerRenewal { return nil }, func() *pb.LeaseUpdate { return &pb.LeaseUpdate{} }) {
		for _, output := range taken.Batch.Outputs {
			s.lines = append(s.lines, fmt.Sprintf("to %d: %s", output.Session, formatOutput(output)))
		}
	}
}

func formatOutput(output *pb.SessionOutput) string {
	switch message := output.GetMessage(); {
	case output.GetAttachment() != nil:
		return "attached"
	case output.GetDetachment() != nil:
		return "detached"
	case output.GetClose() != nil:
		return "closed"
	case message.GetMembershipEnded() != nil:
		return message.GetMembershipEnded().Reason.String()
	default:
		return message.GetReply().GetError().GetCode().String()
	}
}

// expectLines finalises, and compares the lines since the last call.
func (s *transcript) expectLines(expected ...string) {
	s.t.Helper()
	s.finalizeBatch()
	if !slices.Equal(s.lines, expected) {
		s.t.Fatalf("the transcript is\n%s\nexpected\n%s", strings.Join(s.lines, "\n"), strings.Join(expected, "\n"))
	}
	s.lines = nil
}

type noDeferredRooms struct{ DeferredRooms }

func (noDeferredRooms) Has(string) bool { return false }

func (noDeferredRooms) CountUserEntries(string) int                   { return 0 }
func (noDeferredRooms) Count() int                                    { return 0 }
func (noDeferredRooms) Classify(string, *pb.BatchPosition) RoomStatus { return RoomUnloaded }
