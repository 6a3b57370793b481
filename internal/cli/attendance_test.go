package cli

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var (
	testRoomID     = event.FormatRoomID(event.ID{1}, "a.test")
	testSigningKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

func lookupTestKey(origin string, _ uint32) []ed25519.PublicKey {
	return map[string][]ed25519.PublicKey{"a.test": {testSigningKey.Public().(ed25519.PublicKey)}}[origin]
}

// signStream returns a join, an update and a leave of one device, and then a join of a second
// device. They are 1.5 s apart.
func signStream(t testing.TB, firstDeviceID string) []*event.Event {
	t.Helper()
	key := make([]byte, event.PublicKeySize)
	newEntry := func(deviceID string, revision uint64) *pb.Event {
		return &pb.Event{Content: &pb.Event_CallEntry{CallEntry: &pb.CallEntry{
			DeviceId: deviceID, PublicKey: key, IdentityKey: key, IdentitySignature: make([]byte, ed25519.SignatureSize), Revision: revision,
			LeaseDelayMs: uint32(limits.LeaseDelay.Milliseconds()), TtlMs: uint32(limits.EntryTTL.Milliseconds()),
		}}}
	}
	leave := &pb.Event{Content: &pb.Event_CallLeave{CallLeave: &pb.CallLeave{DeviceId: firstDeviceID, PublicKey: key, Reason: pb.LeaveReason_LEAVE_REASON_HANG_UP}}}
	var stream []*event.Event
	for index, body := range []*pb.Event{newEntry(firstDeviceID, 0), newEntry(firstDeviceID, 1), leave, newEntry("second", 0)} {
		body.RoomId, body.Origin, body.Sender = testRoomID, "a.test", "@zoë:a.test"
		body.Incarnation, body.ControlParents = make([]byte, len(event.Incarnation{})), [][]byte{make([]byte, len(event.ID{}))}
		body.Sequence, body.CreatedAtMs = uint64(index+1), int64(index+1)*1500
		if index > 0 {
			body.PreviousEvent = stream[index-1].ID[:]
		}
		signed, err := event.Sign(body, testSigningKey)
		if err != nil {
			t.Fatal(err)
		}
		stream = append(stream, signed)
	}
	return stream
}

func buildRecord(t rapid.TB, events ...*event.Event) *attendanceRecord {
	record := newAttendanceRecord(testRoomID, lookupTestKey)
	for _, listed := range events {
		if err := record.addEvent(listed.Signed); err != nil {
			t.Fatal(err)
		}
	}
	return record
}

func TestAttendanceIsIndependentOfEventOrder(t *testing.T) {
	stream := signStream(t, `=SUM(1,"2")`)
	expected := "user_id,device_id,server,joined_at,left_at,duration_s,leave_reason,membership_id,name,kind\n" +
		`'@zoë:a.test,"'=SUM(1,""2"")",a.test,1970-01-01T00:00:01.500Z,1970-01-01T00:00:04.500Z,3.000,hang_up,` + stream[0].MembershipID.String() + ",,unknown\n" +
		`'@zoë:a.test,second,a.test,1970-01-01T00:00:06.000Z,,,,` + stream[3].MembershipID.String() + ",,unknown\n"
	rapid.Check(t, func(t *rapid.T) {
		record := buildRecord(t, rapid.Permutation(stream).Draw(t, "events")...)
		var output strings.Builder
		if err := writeAttendanceCSV(&output, record.listRows()); err != nil || output.String() != expected {
			t.Fatalf("CSV = %s, error = %v; expected %s", &output, err, expected)
		}
		if count := record.countMissingPredecessors(); count != 0 {
			t.Fatalf("a complete stream has %d gaps", count)
		}
	})
}

func TestOmittedLeaveIsNoticed(t *testing.T) {
	stream := signStream(t, "first")
	if count := buildRecord(t, stream[0], stream[1], stream[3]).countMissingPredecessors(); count != 1 {
		t.Errorf("found %d gaps, expected 1", count)
	}
}

func TestAlteredAndForeignEventsAreRefused(t *testing.T) {
	join := signStream(t, "first")[0]
	backdated := proto.CloneOf(join.Body)
	backdated.CreatedAtMs--
	body, err := proto.Marshal(backdated)
	if err != nil {
		t.Fatal(err)
	}
	if err := buildRecord(t).addEvent(&pb.SignedEvent{Body: body, Signature: join.Signed.Signature}); !errors.Is(err, event.ErrBadSignature) {
		t.Errorf("altered event: error = %v, expected ErrBadSignature", err)
	}
	otherRoom := newAttendanceRecord(event.FormatRoomID(event.ID{2}, "a.test"), lookupTestKey)
	if err := otherRoom.addEvent(join.Signed); err == nil || !strings.Contains(err.Error(), "belongs to room") {
		t.Errorf("event of another room: error = %v", err)
	}
}

func TestEscapeFormula(t *testing.T) {
	for text, expected := range map[string]string{
		"": "", "a-b=c": "a-b=c", "=1": "'=1", "+1": "'+1", "-1": "'-1", "@a": "'@a", "'a": "''a", "＝1": "'＝1", "a;=1;b": "a;'=1;b",
	} {
		if escaped := escapeFormula(text); escaped != expected {
			t.Errorf("escapeFormula(%q) = %q, expected %q", text, escaped, expected)
		}
	}
}

func TestRosterAgreementNeedsEqualAnswersFromAll(t *testing.T) {
	first := &pb.RosterDigest{ServerName: "a.test", HasAnswered: true, Digest: []byte{1}}
	for expected, second := range map[string]*pb.RosterDigest{
		"":                         {ServerName: "b.test", HasAnswered: true, Digest: []byte{1}},
		"a.test and b.test differ": {ServerName: "b.test", HasAnswered: true, Digest: []byte{2}},
		"b.test did not answer":    {ServerName: "b.test"},
	} {
		if err := checkAgreement([]*pb.RosterDigest{first, second}); (err == nil) != (expected == "") || err != nil && err.Error() != expected {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestCancelledJoinHasNoAttendanceRow(t *testing.T) {
	stream := signStream(t, "cancelled")
	if rows := buildRecord(t, stream[2:]...).listRows(); len(rows) != 1 || rows[0].DeviceID != "second" {
		t.Errorf("a hang-up without an entry and a join give the rows %+v, expected only that of the join", rows)
	}
	if rows := buildRecord(t, stream[1:]...).listRows(); len(rows) != 2 {
		t.Errorf("with an update before the hang-up, the rows are %+v, expected 2", rows)
	}
}

func TestLeaveAfterAnOutageHasNoTime(t *testing.T) {
	stream := signStream(t, "phone")
	body := proto.CloneOf(stream[2].Body)
	body.CreatedAtMs, body.GetCallLeave().FollowsOutage = body.CreatedAtMs-1, true
	earlierLeave, err := event.Sign(body, testSigningKey)
	if err != nil {
		t.Fatal(err)
	}
	for _, events := range [][]*event.Event{{stream[0], earlierLeave}, {stream[0], stream[2], earlierLeave}, {earlierLeave, stream[2], stream[0]}} {
		if row := buildRecord(t, events...).listRows()[0]; !row.LeftAt.IsZero() || row.DurationSeconds != nil || row.LeaveReason == "" {
			t.Errorf("the row is %+v, expected a reason without left_at or duration_s", row)
		}
	}
}
