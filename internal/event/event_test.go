package event

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func lookupTestKey(origin string, _ uint32) []ed25519.PublicKey {
	return map[string][]ed25519.PublicKey{"a": {testKey.Public().(ed25519.PublicKey)}}[origin]
}

func newJoinBody() *pb.Event {
	return &pb.Event{
		RoomId: FormatRoomID(ID{}, "a"), Origin: "a", Sender: "@u:a", Incarnation: make([]byte, 16), Sequence: 1, ControlParents: [][]byte{make([]byte, 32)},
		Content: &pb.Event_CallEntry{CallEntry: &pb.CallEntry{
			DeviceId: "phone", PublicKey: make([]byte, 32), IdentityKey: make([]byte, 32), IdentitySignature: make([]byte, 64),
			LeaseDelayMs: uint32(limits.LeaseDelay.Milliseconds()), TtlMs: uint32(limits.EntryTTL.Milliseconds()),
		}},
	}
}

func TestEveryChangedByteIsDetected(t *testing.T) {
	signed, err := Sign(newJoinBody(), testKey)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Verify(signed.Signed, lookupTestKey); err != nil {
		t.Fatal(err)
	}
	for index := range signed.Signed.Body {
		changed := &pb.SignedEvent{Body: bytes.Clone(signed.Signed.Body), Signature: signed.Signed.Signature}
		changed.Body[index] ^= 1
		if _, err := Verify(changed, lookupTestKey); !errors.Is(err, ErrMalformed) && !errors.Is(err, ErrBadSignature) {
			t.Errorf("a change of byte %d gave %v", index, err)
		}
	}
}

func TestLimitsAdmitTheBoundAndRefuseOneMore(t *testing.T) {
	for cause, test := range map[string]struct {
		limit int
		set   func(body *pb.Event, size int)
	}{
		"application_data": {limits.MaxApplicationDataSize, func(body *pb.Event, size int) { body.GetCallEntry().ApplicationData = make([]byte, size) }},
		"device ID":        {limits.MaxDeviceIDSize, func(body *pb.Event, size int) { body.GetCallEntry().DeviceId = strings.Repeat("d", size) }},
		"user ID":          {limits.MaxUserIDSize, func(body *pb.Event, size int) { body.Sender = "@" + strings.Repeat("u", size-3) + ":a" }},
		"server name":      {limits.MaxServerNameSize, func(body *pb.Event, size int) { body.RoomId = FormatRoomID(ID{}, strings.Repeat("s", size)) }},
		"name": {limits.MaxRoomNameSize, func(body *pb.Event, size int) {
			body.Content = &pb.Event_Name{Name: &pb.RoomName{Name: strings.Repeat("n", size)}}
		}},
		"reason": {limits.MaxReasonSize, func(body *pb.Event, size int) {
			body.Content = &pb.Event_Member{Member: &pb.RoomMember{UserId: "@v:a", Membership: pb.RoomMembership_ROOM_MEMBERSHIP_BAN, Reason: strings.Repeat("r", size)}}
		}},
		"room_version": {LatestRoomVersion, func(body *pb.Event, version int) {
			body.RoomId, body.ControlParents, body.Content = "", nil, &pb.Event_Create{Create: &pb.RoomCreate{RoomVersion: uint32(version)}}
		}},
		"control_parents": {limits.MaxControlParentCount, func(body *pb.Event, size int) {
			for len(body.ControlParents) < size {
				body.ControlParents = append(body.ControlParents, make([]byte, 32))
			}
		}},
		"power_levels": {limits.MaxPowerLevelCount, func(body *pb.Event, size int) {
			levels := &pb.PowerLevels{Events: make(map[string]int64)}
			for index := range size {
				levels.Events[string(rune('A'+index))] = 1
			}
			body.Content = &pb.Event_PowerLevels{PowerLevels: levels}
		}},
	} {
		for _, size := range []int{test.limit, test.limit + 1} {
			body := newJoinBody()
			test.set(body, size)
			if _, err := Sign(body, testKey); (err != nil) != (size > test.limit) || (err != nil && !strings.Contains(err.Error(), cause)) {
				t.Errorf("%s of size %d gave %v", cause, size, err)
			}
		}
	}
}

func TestMembershipIDSeparatesItsInputs(t *testing.T) {
	if ComputeMembershipID("!r:a", "@u:a", "xy", []byte("z")) == ComputeMembershipID("!r:a", "@u:a", "x", []byte("yz")) {
		t.Error("moving a byte between two inputs keeps the ID")
	}
}

func FuzzDecode(f *testing.F) {
	signed, err := Sign(newJoinBody(), testKey)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(signed.Signed.Body)
	f.Fuzz(func(t *testing.T, body []byte) {
		decoded, err := Decode(&pb.SignedEvent{Body: body})
		if err != nil {
			return
		}
		if ValidateRoomID(decoded.RoomID) != nil || GetServerName(decoded.Body.Sender) != decoded.Stream.Origin || decoded.VerifySignature(lookupTestKey) == nil {
			t.Errorf("accepted %v", decoded.Body)
		}
	})
}
