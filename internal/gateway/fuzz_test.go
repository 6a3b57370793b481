package gateway

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func FuzzDecodeFrame(f *testing.F) {
	encoded, err := proto.Marshal(&pb.ClientFrame{Stamp: &pb.Stamp{SentAtUs: 1}, Messages: []*pb.ClientMessage{newHello("token", "phone"), newKeepAlive()}})
	checkNoError(f, err)
	f.Add(encoded)
	f.Add([]byte(`{"stamp":{"sentAtUs":"1"},"messages":[{"keyBundle":{"recipients":[1,2],"ciphertexts":"AAAA"}}]}`))
	f.Fuzz(func(t *testing.T, input []byte) {
		for name, codec := range codecs {
			frame, err := codec.decodeFrame(&inboundFrame{Buffer: *bytes.NewBuffer(input)})
			if len(frame.GetMessages()) > maxFrameMessageCount {
				t.Fatalf("%s decoded %d messages", name, len(frame.GetMessages()))
			}
			if err != nil && apierror.Encode(err).GetCode() == pb.ErrorCode_ERROR_CODE_INTERNAL {
				t.Fatalf("%s: the error has no code: %v", name, err)
			}
		}
	})
}

// FuzzWebSocket feeds raw bytes to an authenticated connection, which must then end and be released.
func FuzzWebSocket(f *testing.F) {
	keepAlive, err := proto.Marshal(&pb.ClientFrame{Messages: []*pb.ClientMessage{newKeepAlive()}})
	checkNoError(f, err)
	var stream []byte
	for _, fragment := range []ws.Frame{
		ws.NewFrame(ws.OpBinary, false, keepAlive[:2]), ws.NewPingFrame([]byte("ping")), ws.NewFrame(ws.OpContinuation, true, keepAlive[2:]), ws.NewCloseFrame(nil),
	} {
		stream = append(stream, ws.MustCompileFrame(ws.MaskFrame(fragment))...)
	}
	f.Add(stream)
	f.Add(stream[:1])
	f.Add(ws.MustCompileFrame(ws.NewBinaryFrame(keepAlive)))
	f.Add(append([]byte{0x82, 0xff, 0x7f}, bytes.Repeat([]byte{0xff}, 11)...))
	secrets := config.GenerateSecrets()
	f.Fuzz(func(t *testing.T, input []byte) {
		synctest.Test(t, func(t *testing.T) {
			g, err := New(newTestOptions(secrets, clock.NewRuntime()))
			checkNoError(t, err)
			hello, err := proto.Marshal(&pb.ClientFrame{Messages: []*pb.ClientMessage{newHello((&harness{T: t, secrets: secrets}).issueToken("alice", time.Hour), "phone")}})
			checkNoError(t, err)
			client, server := net.Pipe()
			c := g.newConnection(server, binaryCodec{}, clock.Epoch)
			g.startTask(c)
			go c.run(t.Context())
			go g.runIdleChecks(t.Context())
			go func() {
				_, _ = client.Write(append(ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(hello))), input...))
			}()

			output, _ := io.ReadAll(client)
			var last ws.Frame
			for reader := bufio.NewReader(bytes.NewReader(output)); last.Header.OpCode != ws.OpClose; {
				last, err = ws.ReadFrame(reader) //nolint:staticcheck // The input is the gateway's own output.
				checkNoError(t, err)
			}
			g.tasks.Wait()
			if count := g.accounts.accounts["@alice:a.example"].connectionCount; count != 0 {
				t.Errorf("the account has %d connections", count)
			}
		})
	})
}
