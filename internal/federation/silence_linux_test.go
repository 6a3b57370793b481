package federation

import (
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

func TestLinkWithUnreadInputIsNotSilent(t *testing.T) {
	listener, err := tcp.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := tcp.Dial(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	c := &connection{socket: &peekedSocket{Conn: dialed}}
	s, now := &session{reading: c, newest: c}, clock.Epoch.Add(time.Hour)
	if err := s.checkTimers(now, true, false); !errors.Is(err, errSilent) {
		t.Fatalf("checkTimers returned %v without any input, expected errSilent", err)
	}
	// Each attempt has new input, so that a pause of this test does not matter.
	for attempt := 0; errors.Is(s.checkTimers(now, true, false), errSilent); attempt++ {
		if _, err := accepted.Write([]byte{0}); err != nil || attempt == 1000 {
			t.Fatalf("the link is silent after %d unread bytes, with write error %v", attempt, err)
		}
		time.Sleep(time.Millisecond)
	}
}
