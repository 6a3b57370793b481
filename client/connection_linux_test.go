package client

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

func TestUnreadAnswerIsNotSilence(t *testing.T) {
	listener, err := tcp.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var opened connection
	if opened.raw, err = tcp.Dial(t.Context(), "tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	defer opened.raw.Close()
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	opened.silence.unansweredAt.Store(int64(clock.Epoch))
	if !opened.silence.checkSilence(clock.Epoch.Add(silenceTimeout), opened.raw) {
		t.Error("a connection without an answer is not silent")
	}
	for _, err = server.Write([]byte{0}); err == nil && !tcp.HasInput(opened.raw); {
		time.Sleep(time.Millisecond)
	}
	if opened.silence.checkSilence(clock.Epoch.Add(silenceTimeout), opened.raw) {
		t.Error("a connection with an unread answer is silent")
	}

	t.Log("A dial with an unread answer is not joined by another.")
	opened.isReached, opened.startedAt = true, clock.Epoch
	dialling := &newOfflineCall(t).connector
	dialling.mutex.Lock()
	defer dialling.mutex.Unlock()
	dialling.dials = []*connection{&opened}
	dialling.checkDials(dialling.clock.Now().Add(time.Hour))
	if count := len(dialling.dials); count != 1 || dialling.dials[0] != &opened {
		t.Errorf("there are %d dials, expected only the answered one", count)
	}
	dialling.dials = nil
}
