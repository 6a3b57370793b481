package replication

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	tickInterval = 100 * time.Millisecond
	roomID       = "!AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA:a"
)

// transcript runs the machine of server a in one room, and records its effects as lines of text. The test plays the peers.
type transcript struct {
	*Machine
	t     *testing.T
	room  *Room
	lines []string

	// The remaining fields are the History.
	events    []*event.Event
	isCreated bool
	progress  BootstrapProgress
	joinError error
}

// newTranscript links a to the servers b and c. participants have a joined user.
func newTranscript(t *testing.T, participants ...string) *transcript {
	s := &transcript{t: t, isCreated: true, progress: GraphComplete}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	s.Machine = New(Options{ServerName: "a", StartedAt: clock.Epoch, CreatedAt: clock.Epoch, TickInterval: tickInterval, GetSigningKey: func() ed25519.PrivateKey { return key }, GetWallTime: func() time.Time { return time.UnixMilli(0) }, Directory: s, GetQueuedSize: func(*Peer) int { return 0 }, GetEventAllowance: func(*Peer) int { return math.MaxInt }, IsBehind: func(*Peer) bool { return false }, HasKnownLoss: func() bool { return false }})
	s.SetTime(clock.Epoch)
	s.MarkReplayed()
	s.room = s.AddRoom(roomID, []byte("hash"), roster.New(func(*roster.Entry) pb.LeaveReason { return 0 }), s, nil)
	for _, name := range participants {
		s.SetParticipant(s.EnsureOrigin(s.room, name), true)
	}
	s.HandleLinkUp(s.EnsurePeer("b"))
	s.HandleLinkUp(s.EnsurePeer("c"))
	return s
}

func (*transcript) IsActive(string) bool                             { return true }
func (*transcript) ListActive() []string                             { return []string{"a", "b", "c"} }
func (s *transcript) HasEvent(stored *event.Event) bool              { return slices.Contains(s.events, stored) }
func (*transcript) ReadLiveEntry(event.MembershipID) *pb.SignedEvent { return nil }
func (s *transcript) IsCreated() bool                                { return s.isCreated }
func (s *transcript) WasAdmitted(name string) bool {
	return s.room.FindOrigin(name) != nil && s.room.FindOrigin(name).IsParticipant
}
func (*transcript) FindReadLimit(string) stream.ReadLimit            { return stream.ReadLimit{} }
func (*transcript) ReadReadableRange(string) map[event.Stream]uint64 { return nil }
func (*transcript) BuildExitFilter(string) (func(*event.Event) bool, int) {
	return func(*event.Event) bool { return false }, 0
}
func (*transcript) IsSuspended(string) bool                 { return false }
func (*transcript) HasMissingParents() bool                 { return false }
func (*transcript) ListMissingParents(string, int) [][]byte { return nil }
func (*transcript) HasModerator(string) bool                { return false }
func (s *transcript) CheckBootstrap(userID string) (bool, error) {
	return s.progress == GraphBusy, s.joinError
}
func (*transcript) ListFetchMarkers(bool) []*pb.FetchMarker               { return nil }
func (*transcript) IsResolving() bool                                     { return false }
func (s *transcript) GetBootstrapProgress(string, bool) BootstrapProgress { return s.progress }

func (s *transcript) ReadStream(read event.Stream, after uint64, _ int) (events []*pb.SignedEvent, size int) {
	for _, stored := range s.events {
		if stored.Stream == read && stored.Body.Sequence > after {
			events = append(events, stored.Signed)
		}
	}
	return events, len(events)
}

// newEvent returns a control event with only the fields that replication reads.
func newEvent(origin string, sequence uint64) *event.Event {
	body := fmt.Appendf(nil, "%s%d", origin, sequence)
	return &event.Event{ID: sha256.Sum256(body), Stream: event.Stream{Origin: origin, Class: event.ClassControl}, Body: &pb.Event{Sequence: sequence}, Signed: &pb.SignedEvent{Body: body}}
}

func (s *transcript) applyEvent(applied *event.Event, mayStore bool) bool {
	writer := s.EnsureOrigin(s.room, applied.Stream.Origin)
	if !mayStore || writer.HasGapBefore(applied) {
		return false
	}
	arrival := s.BeginEvent(writer, applied, false)
	s.events = append(s.events, applied)
	s.FinishEvent(arrival, writer == s.room.Own)
	return arrival.IsNew
}

func (s *transcript) commitEvent(sequence uint64) {
	committed := newEvent("a", sequence)
	s.applyEvent(committed, true)
	s.PushEvent(s.room, committed)
}

func (s *transcript) receiveEvents(sender string, events ...*event.Event) {
	s.HandleEvents(s.EnsureOrigin(s.room, sender), events, false, s.applyEvent)
}

// receiveSummary takes the events that the sender has, in order.
func (s *transcript) receiveSummary(sender string, summary *pb.RoomSummary, events ...*event.Event) {
	watermarks := make(map[string][]stream.Watermark)
	for _, held := range events {
		if watermarks[held.Stream.Origin] == nil {
			watermarks[held.Stream.Origin] = []stream.Watermark{{Stream: held.Stream}}
		}
		watermarks[held.Stream.Origin][0].Advance(held)
	}
	s.HandleSummary(s.EnsurePeer(sender), s.room, roomID, summary, watermarks, clock.Dating{})
}

func (s *transcript) receiveRenewal(sender string) { s.receiveOldRenewal(sender, 0) }

func (s *transcript) receiveOldRenewal(sender string, age time.Duration) {
	renewal := &pb.Renewal{AsOfUs: int64(s.now.Add(-age)), Incarnation: make([]byte, len(event.Incarnation{}))}
	if err := s.HandleRenewal(s.EnsurePeer(sender), renewal, FullRenewal, clock.Dating{WrittenAt: s.now, PeerSentAt: s.now}); err != nil {
		s.t.Fatal(err)
	}
}

// advanceTime runs a finalisation after each tick.
func (s *transcript) advanceTime(duration time.Duration) {
	for range duration / tickInterval {
		s.SetTime(s.now.Add(tickInterval))
		s.Tick()
		s.finalizeBatch()
	}
}

// finalizeBatch omits the renewals that follow no message.
func (s *transcript) finalizeBatch() {
	for _, result := range cmp.Or(s.Ready(), &Ready{}).Bootstraps {
		s.lines = append(s.lines, fmt.Sprintf("bootstrap of %v: %v", result.Requests, result.Err))
	}
	s.StartComparisons()
	for _, dirty := range s.ListDirtyRooms() {
		s.ReplicateRoom(dirty, nil)
	}
	s.ClearDirtyRooms()
	s.SendRenewals(FullRenewal, 0, false)
	outgoing := s.TakeFrames()
	slices.SortFunc(outgoing, func(first, second Outgoing) int { return cmp.Compare(first.Peer.Name, second.Peer.Name) })
	for _, sent := range outgoing {
		frame := &pb.ReplicationFrame{}
		if err := proto.Unmarshal(bytes.Join(sent.Frames, nil), frame); err != nil {
			s.t.Fatal(err)
		}
		var messages []string
		for _, message := range frame.Messages {
			messages = append(messages, formatMessage(message))
		}
		if line := strings.Join(messages, ", "); line != "renewal" {
			s.lines = append(s.lines, "to "+sent.Peer.Name+": "+line)
		}
	}
}

func formatMessage(message *pb.ReplicationMessage) string {
	reflected := message.ProtoReflect()
	words := []string{string(reflected.WhichOneof(reflected.Descriptor().Oneofs().ByName("body")).Name())}
	for _, signed := range message.GetEvents().GetEvents() {
		words = append(words, string(signed.Body))
	}
	summary := message.GetSummary()
	watermarks, _ := stream.DecodeWatermarks(slices.Concat(summary.GetMarks(), message.GetHistoryRequest().GetCursors()))
	for _, origin := range slices.Sorted(maps.Keys(watermarks)) {
		words = append(words, fmt.Sprintf("%s=%d", origin, watermarks[origin][0].Complete))
	}
	if summary.GetIsAnswer() {
		words = append(words, "answer")
	}
	if summary.GetNeedsAnswer() {
		words = append(words, "request")
	}
	return strings.TrimSpace(strings.Join(append(words, summary.GetEnteringUserId()), " "))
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

func (s *transcript) expectCovered(serverName string, expected bool) {
	s.t.Helper()
	if actual := s.room.FindOrigin(serverName).Entries.IsCovered(); actual != expected {
		s.t.Fatalf("IsCovered of server %s is %t, expected %t", serverName, actual, expected)
	}
}
