package memnet

import (
	"errors"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/tcp"
)

func TestDroppedSegmentIsRetransmittedWithBackoffAndBlocksLaterOnes(t *testing.T) {
	runConnected(t, Conditions{Latency: latency}, func(t *testing.T, f fixture) {
		f.GetHost("b").SetPacketLimit(1, 1)
		start := time.Now()
		writeBytes(t, f.server, maxSegmentSize+1)
		// This segment takes the token that the retransmission at 1.4 s would have had.
		time.Sleep(1100 * time.Millisecond)
		writeBytes(t, f.server, 1)
		if size, _ := f.client.Read(make([]byte, 2*maxSegmentSize)); size != maxSegmentSize {
			t.Errorf("the first read returned %d bytes, expected %d", size, maxSegmentSize)
		}
		size, _ := f.client.Read(make([]byte, 2))
		if elapsed, expected := time.Since(start), (200+400+800+1600)*time.Millisecond+latency; size != 2 || elapsed != expected {
			t.Errorf("the second read returned %d bytes at %v, expected 2 at %v", size, elapsed, expected)
		}
		if counters, expected := f.server.(*conn).ReadCounters(), (tcp.Counters{SegmentCount: 7, RetransmissionCount: 4, SegmentSize: maxSegmentSize}); counters != expected {
			t.Errorf("the counters are %+v, expected %+v", counters, expected)
		}
	})
}

func TestAcknowledgementIsAPacketUnlessAnAnswerCarriesIt(t *testing.T) {
	for answerDelay, expected := range map[time.Duration]int{acknowledgementDelay / 2: 1, 2 * acknowledgementDelay: 2} {
		runConnected(t, Conditions{Latency: latency}, func(t *testing.T, f fixture) {
			f.GetHost("b").SetPacketLimit(100, 100)
			writeBytes(t, f.client, 1)
			time.Sleep(latency + answerDelay)
			writeBytes(t, f.server, 1)
			time.Sleep(time.Second)
			if counts := f.GetHost("b").CountPackets(); counts != (PacketCounts{SentCount: expected}) {
				t.Errorf("an answer after %v took %+v, expected %d packets", answerDelay, counts, expected)
			}
		})
	}
}

func TestDialIsRepeatedIfItsAnswerIsDropped(t *testing.T) {
	runConnected(t, Conditions{Latency: latency}, func(t *testing.T, f fixture) {
		f.GetHost("b").SetPacketLimit(2, 1)
		writeBytes(t, f.server, 1)
		start := time.Now()
		_, err := f.GetHost("a").Dial(t.Context(), "tcp", "b:1")
		if elapsed, expected := time.Since(start), firstRetransmissionDelay+2*latency; err != nil || elapsed != expected {
			t.Errorf("the dial returned %v after %v, expected a connection after %v", err, elapsed, expected)
		}
	})
}

func TestDroppedResetIsRepeatedOnlyForThePeersNextWrite(t *testing.T) {
	runConnected(t, Conditions{Latency: latency}, func(t *testing.T, f fixture) {
		f.GetHost("b").SetPacketLimit(1, 1)
		writeBytes(t, f.server, 1)
		f.GetHost("b").Crash()
		time.Sleep(time.Minute)
		writeBytes(t, f.client, 1)
		if _, err := io.ReadAll(f.client); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("the read returned %v, expected a reset", err)
		}
	})
}

func TestSmallSegmentsShareARetransmission(t *testing.T) {
	runConnected(t, Conditions{Latency: latency}, func(t *testing.T, f fixture) {
		f.GetHost("b").SetPacketLimit(6, 1)
		for range 10 {
			writeBytes(t, f.server, 100)
		}
		time.Sleep(minRetransmissionTimeout + 2*latency)
		if size, _ := f.client.Read(make([]byte, maxSegmentSize)); size != 1000 {
			t.Errorf("the read returned %d bytes, expected 1000", size)
		}
	})
}
