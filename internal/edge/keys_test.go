package edge

import (
	"bytes"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func encodePayload(message *pb.KeyRouteMessage) []byte {
	var payload bytes.Buffer
	message.RoomId = testRoomID
	_, _ = protodelim.MarshalTo(&payload, message)
	return payload.Bytes()
}

// encodeBundle returns key 1 of sender for recipient.
func encodeBundle(sender, recipient *testDevice) []byte {
	return encodePayload(&pb.KeyRouteMessage{
		Kind: kindBundle, MembershipId: sender.id[:], KeyIndex: 1, Targets: []uint64{recipient.id.GetPrefix()}, Ciphertexts: bytes.Repeat([]byte{1}, limits.KeyCiphertextSize),
	})
}

func (s *testServer) countDrops(reason dropReason) float64 {
	return testutil.ToFloat64(s.edge.metrics.drops.WithLabelValues(string(reason)))
}

func TestKeyReachesEachRecipientOnceAndIsReportedByEachServer(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		sender, local, remote, other := c.addDevice("a"), c.addDevice("a"), c.addDevice("b"), c.addDevice("b")
		sender.sendBundle(5, 9, local, remote, remote)
		time.Sleep(time.Second)
		for d, expected := range map[*testDevice][]string{local: {formatKey(sender, 5)}, remote: {formatKey(sender, 5)}, other: nil} {
			if keys := d.getView().keys; !slices.Equal(keys, expected) {
				c.Errorf("%s has the keys %v, expected %v", d.entry.UserId, keys, expected)
			}
		}
		if reports := sender.getView().reports; len(reports) != 1 || reports[0].ReportId != 9 || len(reports[0].Origins) != 2 || len(reports[0].UnconfirmedMembers) > 0 {
			c.Errorf("reports = %v, expected one of both origins that confirms all", reports)
		}
	})
}

func TestReportWaitsForASlowRecipientAndConfirmsOnlyAcknowledgedKeys(t *testing.T) {
	for name, test := range map[string]struct {
		// step runs each second from the bundle on.
		step        func(d *testDevice, second int)
		delay       time.Duration
		isConfirmed bool
	}{
		"vanished":     {func(*testDevice, int) {}, silenceTimeout, false},
		"not reading":  {func(d *testDevice, _ int) { d.sendKeepAlive() }, maxAcknowledgementWait, false},
		"disconnected": {func(d *testDevice, _ int) { d.disconnect() }, silenceTimeout, false},
		"resumes": {func(d *testDevice, second int) {
			if second == 3 {
				d.resume()
			}
		}, 3 * time.Second, true},
		"acknowledges too few": {func(d *testDevice, _ int) { d.send(newAcknowledgement(0)) }, maxAcknowledgementWait, false},
	} {
		t.Run(name, func(t *testing.T) {
			runCall(t, 0, func(c *testCall) {
				sender, recipient := c.addDevice("a"), c.addDevice("b")
				recipient.configure(func() { recipient.isLosing = true })
				sender.sendBundle(1, 1, recipient)
				second := 0
				for ; len(sender.getView().reports) == 0 && second < 20; second++ {
					test.step(recipient, second)
					sender.waitForView(time.Second - time.Microsecond)
				}
				reports := sender.getView().reports
				if len(reports) != 1 || (len(reports[0].UnconfirmedMembers) == 0) != test.isConfirmed || second-1 != int(test.delay.Seconds()) {
					c.Errorf("the reports after %d s are %v, expected one after %v with isConfirmed %t", second-1, reports, test.delay, test.isConfirmed)
				}
			})
		})
	}
}

func TestKeyThatFollowsItsSendersRemovalIsNotConfirmed(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		sender, recipient := c.addDevice("a"), c.addDevice("b")
		time.Sleep(joinDuration)
		recipient.setBlocked(true)
		sender.sendBundle(1, 1, recipient)
		time.Sleep(100 * time.Millisecond)
		recipient.server.applyUpdate(&pb.RoomUpdate{Removals: []*pb.RoomRemoval{{MembershipId: sender.id[:], Removal: &pb.Removal{Reason: pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED}}}})
		recipient.server.applyUpdate(&pb.RoomUpdate{Entries: []*pb.RoomEntry{sender.entry}})
		recipient.setBlocked(false)
		time.Sleep(2 * time.Second)
		recipient.send(&pb.ClientMessage{Body: &pb.ClientMessage_KeyRequest{KeyRequest: &pb.KeyRequest{Members: recipient.listHandles(sender), IsConditional: true}}})
		if view := sender.waitForView(2 * time.Second); len(view.reports) > 0 || len(view.requests) != 1 {
			c.Errorf("the sender has the reports %v and the requests %v, expected only one request", view.reports, view.requests)
		}
	})
}

// In a burst of joins, a sender can answer before the edge has attached them all.
func TestKeyThatPrecedesItsRecipientsAttachmentIsDeliveredAndConfirmed(t *testing.T) {
	for _, serverName := range []string{"a", "b"} {
		runCall(t, 0, func(c *testCall) {
			sender, update := c.addDevice("a"), &pb.RoomUpdate{}
			var joiners []*testDevice
			for range 50 {
				joiner := c.newDevice(serverName, true)
				joiners, update.Entries = append(joiners, joiner), append(update.Entries, joiner.entry)
			}
			c.publish(update)
			time.Sleep(time.Second)
			sender.sendBundle(1, 1, joiners...)
			time.Sleep(time.Second)
			for _, joiner := range joiners {
				joiner.connect(false)
				if keys := joiner.waitForView(time.Millisecond).keys; len(keys) != 1 {
					c.Fatalf("a joiner on %s has the keys %v, expected one", serverName, keys)
				}
			}
			if reports := sender.waitForView(2 * time.Second).reports; len(reports) != 1 || len(reports[0].UnconfirmedMembers) > 0 {
				c.Errorf("reports = %v, expected one that confirms the joiners on %s", reports, serverName)
			}
		})
	}
}

func TestKeyWaitsForItsSendersEntryUntilTheTimeout(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{holdTimeout - time.Second: 1, holdTimeout + holdSweepInterval: 0} {
		runCall(t, 0, func(c *testCall) {
			recipient, sender, a := c.addDevice("a"), c.newDevice("b", true), c.servers["a"]
			payload := encodeBundle(sender, recipient)
			if err := a.edge.HandleKeys("b", payload, c.clock.Now()); err != nil {
				c.Fatal(err)
			}
			clear(payload)
			time.Sleep(delay)
			a.applyUpdate(&pb.RoomUpdate{Entries: []*pb.RoomEntry{sender.entry}})
			keys := recipient.waitForView(time.Second).keys
			if size := a.edge.ensureServer("b").heldSize.Load(); len(keys) != expectedCount || size != 0 {
				c.Errorf("after %v the keys are %v and %d bytes are held, expected %d keys and 0 bytes", delay, keys, size, expectedCount)
			}
		})
	}
}

func TestHeldKeysOfAServerAreBounded(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		recipient, sender, a := c.addDevice("a"), c.newDevice("b", true), c.servers["a"]
		payload := encodeBundle(sender, recipient)
		for range maxHeldSize / heldOverheadSize {
			_ = a.edge.HandleKeys("b", payload, c.clock.Now())
		}
		if size := a.edge.ensureServer("b").heldSize.Load(); size > maxHeldSize || a.countDrops(dropHoldFull) == 0 {
			c.Errorf("%d bytes are held after %v drops, expected at most %d", size, a.countDrops(dropHoldFull), maxHeldSize)
		}
	})
}

func TestServerSpeaksOnlyForItsOwnMembers(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		victim, recipient, a := c.addDevice("a"), c.addDevice("a"), c.servers["a"]
		c.addDevice("b")
		if err := a.edge.HandleKeys("b", encodeBundle(victim, recipient), c.clock.Now()); err == nil {
			c.Error("a bundle of another server's member was accepted")
		}
		recipient.configure(func() { recipient.isMute = true })
		victim.sendBundle(1, 1, recipient)
		_ = a.edge.HandleKeys("b", encodePayload(&pb.KeyRouteMessage{Kind: kindReport, MembershipId: victim.id[:], ReportId: 1}), c.clock.Now())
		if reports := victim.waitForView(time.Second).reports; len(reports) > 0 || len(recipient.getView().keys) != 1 {
			c.Errorf("reports = %v and keys = %v, expected no report and only the victim's own key", reports, recipient.getView().keys)
		}
	})
}

func TestBadKeyMessagesAreRefusedWithTheirCause(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		sender, listener, nonMember := c.addDevice("a"), c.addDevices("a", 1, false)[0], c.newDevice("a", true)
		nonMember.openSession()
		truncated := sender.newBundle(1, 0, listener)
		truncated.GetKeyBundle().Ciphertexts = nil
		oversized := &pb.ClientMessage{Body: &pb.ClientMessage_KeyRequest{KeyRequest: &pb.KeyRequest{Members: make([]uint32, limits.MaxCallSize+1)}}}
		var flooded error
		for range localBurst/costPerMessage + 1 {
			flooded = listener.trySend(&pb.ClientMessage{Body: &pb.ClientMessage_KeyRequest{KeyRequest: &pb.KeyRequest{}}})
		}
		for expected, err := range map[pb.ErrorCode]error{
			pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT: sender.trySend(truncated),
			pb.ErrorCode_ERROR_CODE_TOO_LARGE:        sender.trySend(oversized),
			pb.ErrorCode_ERROR_CODE_FORBIDDEN:        listener.trySend(listener.newBundle(1, 0, sender)),
			pb.ErrorCode_ERROR_CODE_NOT_IN_CALL:      nonMember.trySend(sender.newBundle(1, 0, listener)),
			pb.ErrorCode_ERROR_CODE_RATE_LIMITED:     flooded,
		} {
			if err == nil || apierror.Encode(err).Code != expected {
				c.Errorf("the error is %v, expected %v", err, expected)
			}
		}
	})
}

func TestRequestsAreMergedAndAConditionalOneNeedsAnUnconfirmedKey(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		sender, requester := c.addDevice("a"), c.addDevice("b")
		sendRequests := func(conditions ...bool) []*pb.KeyRequest {
			count := len(sender.getView().requests)
			for _, isConditional := range conditions {
				requester.send(&pb.ClientMessage{Body: &pb.ClientMessage_KeyRequest{KeyRequest: &pb.KeyRequest{Members: requester.listHandles(sender), IsConditional: isConditional}}})
			}
			return sender.waitForView(time.Second).requests[count:]
		}
		sender.sendBundle(1, 1, requester)
		time.Sleep(time.Second)
		if requests := sendRequests(true); len(requests) > 0 {
			c.Errorf("a sender whose keys are confirmed got %v", requests)
		}
		sender.sendBundle(2, 0, requester)
		if requests := sendRequests(true, true); len(requests) != 1 || !requests[0].IsConditional {
			c.Errorf("requests = %v, expected one conditional one", requests)
		}
		if requests := sendRequests(true, false, true); len(requests) != 1 || requests[0].IsConditional || len(requests[0].Members) != 1 {
			c.Errorf("requests = %v, expected one unconditional one", requests)
		}
	})
}

// P5: the key has no report, since it is in another node's outbox.
func TestEdgeRequestsTheUnconfirmedKeysOfItsDevice(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		sender, recipient := c.addDevice("a"), c.addDevice("b")
		sender.sendBundle(1, 0, recipient)
		recipient.server.edge.RequestUnconfirmedKeys(testRoomID, recipient.id.GetPrefix())
		if requests := sender.waitForView(time.Second).requests; len(requests) != 1 || !requests[0].IsConditional || !slices.Equal(requests[0].Members, sender.listHandles(recipient)) {
			c.Errorf("requests = %v, expected one conditional one of the recipient", requests)
		}
	})
}

func TestRequestsToABackloggedServerAreDropped(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		requester, sender := c.addDevice("a"), c.addDevice("b")
		_ = c.servers["a"].edge.HandleKeys("b", nil, c.clock.Now().Add(-backlogAge))
		for _, expectedCount := range []int{0, 1} {
			requester.send(&pb.ClientMessage{Body: &pb.ClientMessage_KeyRequest{KeyRequest: &pb.KeyRequest{Members: requester.listHandles(sender)}}})
			if requests := sender.waitForView(backlogAge).requests; len(requests) != expectedCount {
				c.Errorf("requests = %v, expected %d", requests, expectedCount)
			}
		}
	})
}

func TestOverflowingOutboxEndsInASnapshotAndConfirmsNoLostKey(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		senders, stalled := c.addDevices("a", 400, true), c.addDevice("a")
		stalled.setBlocked(true)
		senders[0].sendBundle(1, 1, stalled)
		bundle := senders[0].newBundle(2, 0, stalled)
		for index := range maxKeysSize/limits.KeyRecordSize + 1 {
			senders[index%len(senders)].send(bundle)
		}
		stalled.setBlocked(false)
		view, reports := stalled.waitForView(time.Second), senders[0].getView().reports
		if view.snapshotCount != 2 || len(view.keys) > 3 || len(reports) != 1 || len(reports[0].UnconfirmedMembers) != 1 {
			c.Errorf("%d snapshots, %d keys and the reports %v, expected 2, the last few, and one with an unconfirmed member", view.snapshotCount, len(view.keys), reports)
		}
	})
}

func TestRotationOfManySendersTakesOneWriteForEachBatch(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		const senderCount, spacing = 400, 10 * time.Millisecond
		senders := c.addDevices("a", senderCount, true)
		frameCount := len(senders[0].getView().frames)
		for _, sender := range senders[1:] {
			sender.sendBundle(1, 0, senders[0])
			time.Sleep(spacing)
		}
		view := senders[0].waitForView(maxBatchDelay)
		if count, expected := len(view.frames)-frameCount, int(senderCount*spacing/maxBatchDelay); len(view.keys) != senderCount-1 || count > expected {
			c.Errorf("%d keys took %d frames, expected %d in at most %d", len(view.keys), count, senderCount-1, expected)
		}
	})
}

func FuzzHandleKeys(f *testing.F) {
	seed := &testCall{}
	recipient, sender := seed.newDevice("a", true), seed.newDevice("b", true)
	f.Add(encodeBundle(sender, recipient))
	f.Add(encodePayload(&pb.KeyRouteMessage{Kind: kindRequest, MembershipId: sender.id[:], Targets: []uint64{recipient.id.GetPrefix()}}))
	f.Add(encodePayload(&pb.KeyRouteMessage{Kind: kindReport, MembershipId: recipient.id[:], ReportId: 1, Targets: []uint64{sender.id.GetPrefix()}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		runCall(t, 0, func(c *testCall) {
			recipient, sender, a := c.addDevice("a"), c.addDevice("b"), c.servers["a"]
			recipient.configure(func() { recipient.isLosing = true })
			recipient.sendBundle(1, 1, sender)
			_ = a.edge.HandleKeys("b", payload, c.clock.Now())
			time.Sleep(holdTimeout + maxAcknowledgementWait)
			synctest.Wait()
			if size, r := a.edge.ensureServer("b").heldSize.Load(), a.edge.findRoom(testRoomID); size != 0 || len(r.reports.pending) > 0 {
				t.Errorf("%d bytes are held and %d reports are pending", size, len(r.reports.pending))
			}
		})
	})
}

// BenchmarkRotation times a full rotation of 2,000 senders on two servers, from the bundles to the frames, without TLS and system calls.
func BenchmarkRotation(b *testing.B) {
	const senderCount = 2000
	c, update := newTestCall(b, clock.System{}, 0), &pb.RoomUpdate{}
	for index := range senderCount {
		update.Entries = append(update.Entries, c.newDevice([]string{"a", "b"}[index%2], true).entry)
	}
	c.publish(update)
	bundles := make([]*pb.ClientMessage, senderCount)
	for index, d := range c.devices {
		d.connect(false)
		for len(d.getView().members) == 0 {
			time.Sleep(time.Millisecond)
		}
		bundles[index] = d.newBundle(1, 0, c.devices...)
		d.configure(func() { d.isCountingOnly, d.members, d.frames = true, nil, nil })
	}
	time.Sleep(joinDuration)
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	startCPUTime, expectedCount := readCPUTime(), uint64(0)
	for b.Loop() {
		for index, d := range c.devices {
			d.send(bundles[index])
			time.Sleep(time.Millisecond)
		}
		expectedCount += senderCount
		deadline := time.Now().Add(time.Minute)
		for _, d := range c.devices {
			for d.getView().keyCount != expectedCount {
				if time.Now().After(deadline) {
					b.Fatalf("%s has %d keys, expected %d", d.entry.UserId, d.getView().keyCount, expectedCount)
				}
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
	b.ReportMetric(float64(expectedCount*senderCount)/(readCPUTime()-startCPUTime).Seconds(), "deliveries/CPU-s")
}

// A report makes the sender switch keys, and a restarted server's members may be about to resume.
func TestEdgeReportsAnUnknownRoomOnlyOnceItHasTheRosters(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		sender, recipient := c.addDevice("a"), c.addDevice("b")
		restarted := recipient.server
		restarted.edge = New(restarted.edge.options)
		restarted.connectCore()
		sender.sendBundle(1, 1, recipient)
		if reports := sender.waitForView(2 * time.Second).reports; len(reports) > 0 {
			c.Fatalf("reports = %v before the first complete batch, expected none", reports)
		}
		restarted.applyBatch(&pb.CoreBatch{IsComplete: true})
		sender.sendBundle(1, 2, recipient)
		if reports := sender.waitForView(2 * time.Second).reports; len(reports) != 1 || len(reports[0].UnconfirmedMembers) != 1 {
			c.Errorf("reports = %v, expected one with an unconfirmed member", reports)
		}
	})
}
