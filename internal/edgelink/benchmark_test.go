package edgelink

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/edge"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// BenchmarkFirstBatch times the stages of 10,000 rosters of 10 members: their encoding for four followers, and the decoding and
// applying on one. Each iteration begins without free memory, as a process does after its start.
func BenchmarkFirstBatch(b *testing.B) {
	drawBytes := func(size int) []byte {
		drawn := make([]byte, size)
		rand.Read(drawn)
		return drawn
	}
	batch := &pb.CoreBatch{IsComplete: true}
	for index := range 10_000 {
		room := &pb.RoomUpdate{RoomId: fmt.Sprint(index)}
		for range 10 {
			content := &pb.CallEntry{DeviceId: "device", PublicKey: drawBytes(32), IdentityKey: drawBytes(32), IdentitySignature: drawBytes(64), IsSender: true}
			room.Entries = append(room.Entries, &pb.RoomEntry{MembershipId: drawBytes(32), UserId: fmt.Sprintf("@user%d:a.test", index), ServerName: "a.test", Content: content})
		}
		batch.Rooms = append(batch.Rooms, room)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	totals := map[string]time.Duration{}
	measureStage := func(name string, run func()) {
		debug.FreeOSMemory()
		startedAt := time.Now()
		run()
		totals[name] += time.Since(startedAt)
	}
	for b.Loop() {
		var encoder roomEncoder
		var streams [4]bytes.Buffer
		measureStage("encode", func() {
			var senders sync.WaitGroup
			for index := range streams {
				senders.Go(func() {
					_, _ = protodelim.MarshalTo(&streams[index], &pb.EdgeLinkMessage{Body: &pb.EdgeLinkMessage_CoreBatch{CoreBatch: encoder.prepareBatch(batch)}})
				})
			}
			senders.Wait()
		})
		message := &pb.EdgeLinkMessage{}
		measureStage("decode", func() {
			if err := readLinkMessage(link.NewReader(&streams[0]), message); err != nil {
				b.Fatal(err)
			}
		})
		follower := edge.New(edge.Options{ServerName: "a.test", HasOtherEdges: true, Budget: budget.New(budget.Options{Clock: clock.System{}}), Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler)})
		measureStage("apply", func() {
			follower.Connect(edge.Core{SendBatch: func(*pb.EdgeBatch) {}}).ApplyBatch(message.GetCoreBatch(), KeepTime)
		})
		if !follower.IsDeviceListed("@user9999:a.test", "device") {
			b.Fatal("the edge lacks the members of the last room")
		}
	}
	for name, total := range totals {
		b.ReportMetric(total.Seconds()*1000/float64(b.N), name+"-ms")
	}
}
