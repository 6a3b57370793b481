package directory

import (
	"bytes"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
)

func TestMinimumRoomVersionIsSignedAndNeverFalls(t *testing.T) {
	key := deriveKey("authority")
	initial := mustEdit(CreateForRoomVersion(key, event.RoomVersion3, newServer("a.test")))
	if bytes.Contains(initial.Encode(), []byte("minimum_room_version")) {
		t.Errorf("the file states the default minimum:\n%s", initial.Encode())
	}
	raised := mustEdit(initial.RaiseMinimumRoomVersion(key, event.RoomVersion4))
	_, err := ParseSelfSigned(bytes.Replace(raised.Encode(), []byte("minimum_room_version = 4"), nil, 1))
	expectError(t, err, ErrBadSignature, "changed after signing")
	_, err = raised.RaiseMinimumRoomVersion(key, event.LatestRoomVersion+1)
	expectError(t, err, ErrMalformed, "minimum_room_version")

	holder := NewHolder(raised, nil)
	forked := mustEdit(mustEdit(initial.AddServer(key, newServer("b.test"))).AddServer(key, newServer("c.test")))
	expectError(t, holder.Publish(forked.Encode()), ErrOmission, "omits minimum_room_version 4")
	if err := holder.Install(forked.Encode()); err != nil {
		t.Fatal(err)
	}
	for name, later := range map[string]*Directory{
		"an edit":           mustEdit(Parse(mustEdit(raised.RevokeServer(key, "a.test")).Encode(), raised.GetAuthority())),
		"a new authority":   mustEdit(initial.ReplaceAuthority(deriveKey("replacement"), raised)),
		"a fork without it": holder.Get(),
	} {
		if actual := later.GetMinimumRoomVersion(); actual != event.RoomVersion4 {
			t.Errorf("the minimum room version is %d after %s, expected 4", actual, name)
		}
	}
}
