package federation

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// sendHello probes acceptor with a hello that edit has changed, and returns the refusal in the answer.
func (s *testServer) sendHello(t *testing.T, acceptor *testServer, edit func(*pb.LinkHello)) string {
	socket, err := s.host.Dial(t.Context(), "tcp", acceptor.name+":1")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	c, err := s.startTLS(socket, tls.Client)
	if err != nil {
		t.Fatal(err)
	}
	hello := s.completeHello(c, &pb.LinkHello{PeerName: acceptor.name, Purpose: pb.LinkPurpose_LINK_PURPOSE_PROBE}, s.options.Directory.Get())
	edit(hello)
	if err = c.writeMessage(hello); err == nil {
		err = s.readHello(c, maxControlSize)
	}
	if err != nil {
		t.Fatal(err)
	}
	return c.peerHello.Refusal
}

func TestOnlyAReleaseWithoutAProtocolVersionIsRefused(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		acceptor, dialer := f.servers[0], f.servers[1]
		refusal := dialer.sendHello(t, acceptor, func(hello *pb.LinkHello) { hello.ProtocolVersion, hello.Version = 0, "0.3.0" })
		status := acceptor.getPeerStatus(dialer)
		if !strings.Contains(refusal, `server "s01" runs release 0.3 or earlier`) || status.LastError != refusal || status.Version != "0.3.0" {
			t.Errorf("the refusal is %q and the status %v, expected both to name the server and its release", refusal, status)
		}
		refusal = dialer.sendHello(t, acceptor, func(hello *pb.LinkHello) { hello.ProtocolVersion = 1 })
		if time.Sleep(time.Second); refusal != "" || acceptor.getPeerStatus(dialer).LastError != "" {
			t.Errorf("after the upgrade, the refusal is %q and the status %v, expected no error", refusal, acceptor.getPeerStatus(dialer))
		}
	})
}
