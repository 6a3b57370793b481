package federation

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	megabit        = 125_000
	keyMessageSize = 64 << 10
)

func sendBurst(link Link, lane Lane, size int) (count int) {
	payload := make([]byte, keyMessageSize)
	for ; count*keyMessageSize < size; count++ {
		link.Send(lane, payload)
	}
	return count
}

// measureLatency returns how long one small message takes from a to b.
func measureLatency(t *testing.T, a, b *testServer, lane Lane) time.Duration {
	t.Helper()
	count, start := len(b.listDeliveries(lane)), time.Now()
	for link := a.getLink(b); len(b.listDeliveries(lane)) == count; time.Sleep(5 * time.Millisecond) {
		if time.Since(start) == 0 && (link == nil || !link.Send(lane, make([]byte, 300))) || time.Since(start) > 10*time.Second {
			t.Fatalf("message on lane %d was not delivered; status is %v", lane, a.getPeerStatus(b))
		}
	}
	return time.Since(start)
}

func TestLanesDeliverEverySizeInOrder(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.connectPair()
		var payloads [][]byte
		for _, size := range []int{0, 1, laneReserve, maxBatchSize + 1, 0, 1 << 20, 3} {
			payloads = append(payloads, bytes.Repeat([]byte(fmt.Sprintf("%07d", size)), size/7+1)[:size])
			for lane := range laneCount {
				a.getLink(b).Send(lane, payloads[len(payloads)-1])
			}
		}
		time.Sleep(time.Second)
		for lane := range laneCount {
			if !slices.EqualFunc(b.listDeliveries(lane), payloads, func(d delivery, payload []byte) bool { return bytes.Equal(d.payload, payload) }) {
				t.Errorf("lane %d did not deliver what was sent", lane)
			}
		}
	})
}

func TestEventsPassBacklogOnCappedLink(t *testing.T) {
	for _, test := range []struct {
		bytesPerSecond        int
		latency, expectedWait time.Duration
		expectedUtilization   float64
	}{
		{megabit, roundTrip / 2, 800 * time.Millisecond, 0.85},
		{megabit / 4, roundTrip / 2, 3 * time.Second, 0.75},
		{8_000, roundTrip / 2, 5 * time.Second, 0.75},
		{10 * megabit, roundTrip / 2, 800 * time.Millisecond, 0.85},
		// The round trip grows 20-fold as the backlog begins, and takes 5 s to be told from a queue.
		{megabit, 400 * time.Millisecond, 2 * time.Second, 0.5},
	} {
		t.Run(fmt.Sprint(test.bytesPerSecond, "B/s,", test.latency), func(t *testing.T) {
			runFederation(t, 2, func(t *testing.T, f *testFederation) {
				a, b := f.connectPair()
				sendBurst(a.getLink(b), LaneMirrorBacklog, 2<<20) // The window that this opens must not outlast it.
				time.Sleep(time.Second)
				f.SetConditions(a.name, b.name, memnet.Conditions{Latency: test.latency, BytesPerSecond: test.bytesPerSecond, BufferSize: 1 << 30})
				for _, link := range []Link{a.getLink(b), b.getLink(a)} {
					sendBurst(link, LaneKeys, 50<<20)
					sendBurst(link, LaneHistory, 50<<20)
				}
				start, startSize := time.Now(), b.sumMetric("received_bytes_total", "")
				var longest time.Duration
				for time.Since(start) < 30*time.Second {
					longest = max(longest, measureLatency(t, a, b, LaneEvents), measureLatency(t, a, b, LaneMirror))
				}
				utilization := (b.sumMetric("received_bytes_total", "") - startSize) / time.Since(start).Seconds() / float64(test.bytesPerSecond)
				t.Logf("longest latency %v, utilization %.2f", longest, utilization)
				if longest > test.expectedWait || utilization < test.expectedUtilization {
					t.Errorf("expected a latency of at most %v and a utilization of at least %v", test.expectedWait, test.expectedUtilization)
				}
				expectUpCount(t, a, b, 1)
				if a.sumMetric("dropped_messages_total", "expired") == 0 {
					t.Error("old keys were not dropped")
				}
			})
		})
	}
}

func TestBurstTakesFewRoundTrips(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.connectPair()
		if latency := measureLatency(t, a, b, LaneKeys); latency > roundTrip/2+5*time.Millisecond {
			t.Errorf("a small key message took %v", latency)
		}
		count := sendBurst(a.getLink(b), LaneKeys, 10_000_000)
		waitUntil(t, "10 MB", 5*roundTrip, func() bool { return len(b.listDeliveries(LaneKeys)) == count+1 })
	})
}

func TestCapUnderLargeWindowReplacesTheLink(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.connectPair()
		sendBurst(a.getLink(b), LaneKeys, 30<<20)
		time.Sleep(5 * roundTrip / 2)
		f.SetConditions(a.name, b.name, memnet.Conditions{Latency: roundTrip / 2, BytesPerSecond: megabit})
		waitUntil(t, "close", congestedDelay+time.Second, func() bool { return a.sumMetric("link_closes_total", "congested") == 1 })
	})
}

func TestBlockedHandlerDelaysOnlyItsLane(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		unblocked := make(chan struct{})
		unblock := sync.OnceFunc(func() { close(unblocked) })
		defer unblock()
		f.servers[1].beforeMessage = func(lane Lane) error {
			if lane == LaneHistory {
				<-unblocked
			}
			return nil
		}
		a, b := f.connectPair()
		count := sendBurst(a.getLink(b), LaneHistory, laneCredit+1<<20)
		time.Sleep(10 * time.Second)
		if size := b.sumMetric("received_bytes_total", "history"); size > laneCredit+keyMessageSize {
			t.Errorf("the receiver holds %v bytes", size)
		}
		if latency := measureLatency(t, a, b, LaneMirrorBacklog); latency > roundTrip {
			t.Errorf("another lane took %v", latency)
		}
		unblock()
		waitUntil(t, "drain", time.Second, func() bool { return len(b.listDeliveries(LaneHistory)) == count })
	})
}

func TestMessageAgeIncludesBuffersAndQueues(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.connectPair()
		expectAge := func(lane Lane, actual time.Duration) {
			t.Helper()
			deliveries := b.listDeliveries(lane)
			if age := deliveries[len(deliveries)-1].age; age < actual-5*time.Millisecond || age > actual+roundTrip {
				t.Errorf("age is %v for a message that took %v", age, actual)
			}
		}
		expectAge(LaneEvents, measureLatency(t, a, b, LaneEvents))
		f.CutOneWay(a.name, b.name)
		time.AfterFunc(1500*time.Millisecond, f.HealAll)
		expectAge(LaneEvents, measureLatency(t, a, b, LaneEvents))

		f.SetConditions(a.name, b.name, memnet.Conditions{Latency: roundTrip / 2, BytesPerSecond: megabit})
		count := sendBurst(a.getLink(b), LaneKeys, 500_000)
		expectAge(LaneKeys, waitUntil(t, "queue", 5*time.Second, func() bool { return len(b.listDeliveries(LaneKeys)) == count }))
	})
}

func TestSendLimits(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.connectPair()
		link, payload := a.getLink(b), make([]byte, MaxMessageSize+1)
		if link.Send(LaneHistory, payload) || !link.Send(LaneHistory, payload[:MaxMessageSize]) {
			t.Error("the size limit is not MaxMessageSize")
		}
		waitUntil(t, "largest message", time.Second, func() bool { return len(b.listDeliveries(LaneHistory)) == 1 })
		f.Cut(a.name, b.name)
		for _, lane := range []Lane{LaneKeys, LaneMirror} {
			for range maxQueueSize / MaxMessageSize {
				if !link.Send(lane, payload[:MaxMessageSize-messageOverhead]) {
					t.Fatalf("lane %d refused a message below its limit", lane)
				}
			}
			if link.Send(lane, nil) || link.Send(LaneEvents, nil) != (lane == LaneKeys) {
				t.Errorf("lane %d: only a full lane without gaps may close the link, and it must", lane)
			}
		}
		if count := a.sumMetric("dropped_messages_total", "queue_full"); count != 2 {
			t.Errorf("%v drops were counted, expected 2", count)
		}
	})
}

// countingHandler publishes each link, and signals every batchCount messages.
type countingHandler struct {
	links      chan Link
	received   chan struct{}
	batchCount int
	counts     [laneCount]int
}

func (h *countingHandler) HandleLinkUp(link Link) { h.links <- link }
func (h *countingHandler) HandleLinkDown(Link)    {}

func (h *countingHandler) HandleMessages(_ Link, lane Lane, messages []Message) error {
	for range messages {
		if h.counts[lane]++; h.batchCount > 0 && h.counts[lane]%h.batchCount == 0 {
			h.received <- struct{}{}
		}
	}
	return nil
}

var emptyDirectory = mustEdit(directory.Create(authority))

// readFrames runs the reader of a session on input, and returns why it ended.
func readFrames(input []byte) error {
	n := New(Options{Directory: directory.NewHolder(emptyDirectory, nil), Handler: &countingHandler{}})
	p := n.ensurePeer("peer")
	p.session = newSession(n, p, &connection{reader: bufio.NewReader(bytes.NewReader(input))})
	p.session.window.endBatch(clock.Epoch)
	err := p.session.runReader()
	close(p.session.closed)
	close(p.session.announced)
	p.session.goroutines.Wait()
	return err
}

func TestInvalidFramesAreRefused(t *testing.T) {
	exhaustCredit := bytes.Repeat(appendFrame(nil, frameBegin, 0, 0, 0, 0), laneCredit/messageOverhead)
	for name, test := range map[string]struct {
		input    []byte
		expected error
	}{
		"unknown kind":         {[]byte{byte(frameKindCount)}, errProtocol},
		"huge field":           {appendFrame(nil, frameProbe, maxFrameField+1), errProtocol},
		"unknown lane":         {appendFrame(nil, frameBegin, int64(laneCount), 1, 0, 0), errProtocol},
		"message at limit":     {appendFrame(nil, frameBegin, 0, MaxMessageSize, 0, 0), io.EOF},
		"message above limit":  {appendFrame(nil, frameBegin, 0, MaxMessageSize+1, 0, 0), errProtocol},
		"chunk beyond message": {appendFrame(nil, frameBegin, 0, 1, 0, 2), errProtocol},
		"two begins":           {bytes.Repeat(appendFrame(nil, frameBegin, 0, 1, 0, 0), 2), errProtocol},
		"chunk without begin":  {appendFrame(nil, frameContinue, 0, 0), errProtocol},
		"credit at limit":      {exhaustCredit, io.EOF},
		"credit above limit":   {appendFrame(slices.Clip(exhaustCredit), frameBegin, 0, 0, 0, 0), errProtocol},
		"unearned credit":      {appendFrame(nil, frameCredit, 0, 1), errProtocol},
		"unknown probe":        {appendFrame(nil, frameAck, 2, 0), errProtocol},
		"control at limit":     {appendFrame(nil, frameControl, maxControlSize), io.ErrUnexpectedEOF},
		"control above limit":  {appendFrame(nil, frameControl, maxControlSize+1), errProtocol},
		"too many queries":     {appendControl(nil, &pb.LinkControl{RelayQueries: make([]string, directory.MaxServerCount+1)}), errProtocol},
		"invalid directory":    {appendControl(nil, &pb.LinkControl{Directory: &pb.LinkDirectory{Version: 2}}), directory.ErrMalformed},
	} {
		if err := readFrames(test.input); !errors.Is(err, test.expected) {
			t.Errorf("%s: reader returned %v, expected %v", name, err, test.expected)
		}
	}
}

func FuzzReadFrames(f *testing.F) {
	valid := append(appendFrame(appendFrame(nil, frameStamp, 5, 5, 1), frameBegin, 2, 2, 1, 1), 'a')
	valid = append(appendFrame(valid, frameContinue, 2, 1), 'b')
	valid = appendFrame(appendFrame(appendFrame(valid, frameProbe, 1), frameAck, 1, 9), frameCredit, 0, 0)
	f.Add(appendControl(valid, &pb.LinkControl{RelayQueries: []string{"peer"}, RelayOffers: []*pb.LinkRelayOffer{{ServerName: "a"}}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		// A frameSwitch waits for a second connection, which this test does not have.
		if err := readFrames(bytes.ReplaceAll(input, []byte{byte(frameSwitch)}, nil)); err == nil {
			t.Fatal("the reader ended without an error")
		}
	})
}

// sendCallTraffic sends the keys of a large call that is filling: small messages all the time, and a
// bundle of bundleSize every 400 ms. It returns the longest latency of a bundle after the first.
func sendCallTraffic(t *testing.T, a, b *testServer, bundleSize int) (longest time.Duration) {
	t.Helper()
	link, count := a.getLink(b), len(b.listDeliveries(LaneKeys))
	for round := range 10 {
		for range 8 {
			link.Send(LaneKeys, make([]byte, probeSpacing))
			time.Sleep(50 * time.Millisecond)
		}
		link.Send(LaneKeys, make([]byte, bundleSize))
		sentAt := time.Now()
		for count += 9; len(b.listDeliveries(LaneKeys)) < count; {
			time.Sleep(time.Millisecond)
		}
		if round > 0 {
			longest = max(longest, time.Since(sentAt))
		}
	}
	return longest
}

func TestRecurringBurstsWaitForNoAcknowledgement(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.connectPair()
		if latency := sendCallTraffic(t, a, b, 2*initialWindowSize); latency > roundTrip/2+5*time.Millisecond {
			t.Errorf("a bundle took %v, expected half a round trip of %v", latency, roundTrip)
		}
	})
}

func TestBurstUnderANewCapDrainsInTimeOrReplacesTheLink(t *testing.T) {
	for size := 24 << 10; size <= secondWindowSize; size += size / 4 {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			runFederation(t, 2, func(t *testing.T, f *testFederation) {
				a, b := f.connectPair()
				sendCallTraffic(t, a, b, 2*initialWindowSize)
				time.Sleep(roundTrip)
				f.SetConditions(a.name, b.name, memnet.Conditions{Latency: roundTrip / 2, BytesPerSecond: 8_000, BufferSize: 1 << 30})
				a.getLink(b).Send(LaneKeys, make([]byte, size))
				time.Sleep(time.Millisecond)
				a.getLink(b).Send(LaneEvents, make([]byte, 300))
				time.Sleep(congestedDelay + 3*tickInterval)
				if a.sumMetric("link_closes_total", "congested") == 0 {
					waitUntil(t, "the event", 5*time.Second-congestedDelay-3*tickInterval, func() bool { return len(b.listDeliveries(LaneEvents)) > 0 })
				}
			})
		})
	}
}
