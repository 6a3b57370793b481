package core

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Server a gets the control events of d from c, but not yet its call events. Server b forwards a renewal from before both.
func TestForwardedRenewalReturnsNoMembershipThatLeftWithItsUser(t *testing.T) {
	names := []string{"a", "b", "c", "d"}
	runFederation(t, names, func(f *testFederation) {
		roomID, devices := f.startCall(names)
		time.Sleep(5 * time.Second)
		for _, name := range names[:2] {
			f.cut(name, "c")
			f.cut(name, "d")
		}
		time.Sleep(8 * time.Second)
		d := f.servers["d"]
		d.leaveRoom("u", roomID)
		time.Sleep(time.Second)
		must(0, d.joinRoom("u", roomID))
		time.Sleep(time.Second)
		d.isolate()
		f.connect("a", "c")
		link := f.getLink("c", "a")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetHistoryPage() != nil }
		})
		time.Sleep(8 * time.Second)
		if count := devices[0].getView().additions["@u:d"]; count != 1 {
			t.Errorf("@u:d was added %d times, expected 1", count)
		}
		f.expectRoster(roomID, abc, "@u:a", "@u:b", "@u:c")
	})
}
