package keyroute

import (
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func requireCode(t testing.TB, err error, expected pb.ErrorCode) {
	t.Helper()
	if err == nil || apierror.Encode(err).GetCode() != expected {
		t.Errorf("got %v, expected %v", err, expected)
	}
}

// encodePeerBundle returns a payload with one bundle of sender.
func encodePeerBundle(sender int, recipients ...int) []byte {
	senderID := getMembershipID(sender)
	message := &pb.KeyRouteMessage{Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE, RoomId: testRoomID, MembershipId: senderID[:], KeyIndex: testKeyIndex}
	for _, recipient := range recipients {
		message.Targets = append(message.Targets, getMembershipID(recipient).GetPrefix())
		message.Ciphertexts = appendCiphertext(message.Ciphertexts, sender, recipient)
	}
	return encodePeerMessage(message)
}

func encodePeerMessage(message *pb.KeyRouteMessage) []byte {
	encoded, _ := proto.Marshal(message)
	return protowire.AppendBytes(nil, encoded)
}

func TestEachRecipientInTheRosterGetsItsOwnKeyOnce(t *testing.T) {
	rapid.Check(t, func(random *rapid.T) {
		serverCount, memberCount := rapid.IntRange(1, 4).Draw(random, "serverCount"), rapid.IntRange(1, 12).Draw(random, "memberCount")
		sender := rapid.IntRange(0, memberCount-1).Draw(random, "sender")
		recipients := rapid.SliceOf(rapid.IntRange(0, memberCount+2)).Draw(random, "recipients")
		runCall(t, serverCount, memberCount, func(c *testCall) {
			c.sendBundle(sender, 0, recipients...)
			for member := range memberCount {
				if slices.Contains(recipients, member) {
					c.requireKeys(member, sender)
				} else {
					c.requireKeys(member)
				}
			}
		})
	})
}

func TestOnlyAttachedSenderInTheRosterCanSend(t *testing.T) {
	runCall(t, 1, 6, func(c *testCall) {
		replaced := c.devices[0]
		c.attach(0)
		c.addMember(0, 1, false)
		c.removeMember(0, 2)
		c.devices[3].Detach()
		bundle := c.makeBundle(0, 0, 5)
		requireCode(t, c.devices[1].RouteBundle(bundle), pb.ErrorCode_ERROR_CODE_FORBIDDEN)
		for _, device := range []*testDevice{replaced, c.devices[2], c.devices[3]} {
			requireCode(t, device.RouteBundle(bundle), pb.ErrorCode_ERROR_CODE_NOT_IN_CALL)
			requireCode(t, device.RouteRequest(&pb.KeyRequest{}), pb.ErrorCode_ERROR_CODE_NOT_IN_CALL)
		}
		replaced.Detach()
		c.sendBundle(0, 0, 2, 3, 5)
		c.calls[0].Close()
		requireCode(t, c.devices[0].RouteBundle(bundle), pb.ErrorCode_ERROR_CODE_NOT_IN_CALL)
		c.devices[0].Detach()
		c.requireKeys(2)
		c.requireKeys(3)
		c.requireKeys(5, 0)
	})
}

func TestBundleSizeLimits(t *testing.T) {
	runCall(t, 2, 2, func(c *testCall) {
		short := c.makeBundle(0, 0, 1)
		short.Ciphertexts = short.GetCiphertexts()[1:]
		requireCode(t, c.devices[0].RouteBundle(short), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
		tooLarge := c.makeBundle(0, 0, listMembers(limits.MaxCallSize+1)...)
		requireCode(t, c.devices[0].RouteBundle(tooLarge), pb.ErrorCode_ERROR_CODE_TOO_LARGE)
		requireCode(t, c.devices[0].RouteRequest(&pb.KeyRequest{Members: tooLarge.GetRecipients()}), pb.ErrorCode_ERROR_CODE_TOO_LARGE)
		c.sendBundle(0, 0, slices.Repeat([]int{1}, limits.MaxCallSize)...)
		c.requireKeys(1, 0)
	})
}

func TestPeerSpeaksOnlyForItsMembers(t *testing.T) {
	runCall(t, 3, 3, func(c *testCall) {
		for _, sender := range []int{0, 2} {
			if c.routers[0].HandlePeerMessage(formatServerName(1), encodePeerBundle(sender, 0)) == nil {
				t.Errorf("server 1 sent a bundle for member %d", sender)
			}
		}
		// Member 5 is unknown at first, and turns out to be at home on server 2.
		if err := c.routers[0].HandlePeerMessage(formatServerName(1), encodePeerBundle(5, 0)); err != nil {
			t.Fatal(err)
		}
		c.addMember(0, 5, true)
		c.requireKeys(0)

		senderID := getMembershipID(0)
		if err := c.routers[0].HandlePeerMessage(formatServerName(1), encodePeerMessage(newReportMessage(testRoomID, senderID[:], 7, nil))); err != nil {
			t.Fatal(err)
		}
		c.requireReports(0, 7)
	})
}

func TestRequestsReachOnlySendersAndAreMerged(t *testing.T) {
	runCall(t, 2, 4, func(c *testCall) {
		c.addMember(0, 2, false)
		for range 100 {
			for _, requester := range []int{1, 3} {
				if err := c.devices[requester].RouteRequest(&pb.KeyRequest{Members: []uint32{getHandle(1, 0), getHandle(1, 2), 99}}); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		_, requesters := c.devices[0].takeMessages(0)
		const maxFrameCount = int(100*time.Millisecond/requestInterval) + 2 // and the first, and the remainder
		if len(requesters) > 2*maxFrameCount || !slices.Contains(requesters, getHandle(0, 1)) || !slices.Contains(requesters, getHandle(0, 3)) {
			t.Errorf("the sender got the requesters %v", requesters)
		}
		if _, requesters := c.devices[2].takeMessages(0); len(requesters) > 0 {
			t.Errorf("the listener got the requesters %v", requesters)
		}
	})
}

func TestRequestsPauseWhileThePeersKeysArriveLate(t *testing.T) {
	for age, expectedCount := range map[time.Duration]int{backlogAge - time.Microsecond: 3, backlogAge: 2} {
		runCall(t, 2, 2, func(c *testCall) {
			router := c.routers[1]
			router.ObservePeerDelay(formatServerName(0), router.options.Clock.Now().Add(-age))
			// The first request is that of a resume, which nothing repeats.
			c.sendBundle(0, 0, 1)
			for index := range 3 {
				if err := c.devices[1].RouteRequest(&pb.KeyRequest{Members: []uint32{getHandle(1, 0)}, IsConditional: index == 0}); err != nil {
					t.Fatal(err)
				}
				time.Sleep(backlogAge / 2)
			}
			if _, requesters := c.devices[0].takeMessages(0); len(requesters) != expectedCount {
				t.Errorf("after a payload of age %v the sender got %d requests, expected %d", age, len(requesters), expectedCount)
			}
		})
	}
}

func TestRateLimit(t *testing.T) {
	runCall(t, 2, 2, func(c *testCall) {
		bundle := c.makeBundle(0, 0, 1)
		for _, budget := range []time.Duration{localBurst, time.Second} {
			for range budget / (costPerMessage + costPerTarget) {
				if err := c.devices[0].RouteBundle(bundle); err != nil {
					t.Fatal(err)
				}
			}
			c.attach(0)
			requireCode(t, c.devices[0].RouteBundle(bundle), pb.ErrorCode_ERROR_CODE_RATE_LIMITED)
			time.Sleep(time.Second)
		}
		allowedCount := int(remoteBurst / (costPerMessage + costPerTarget))
		if err := c.routers[0].HandlePeerMessage(formatServerName(1), slices.Repeat(encodePeerBundle(1, 0), allowedCount+1)); err != nil {
			t.Fatal(err)
		}
		if senders, _ := c.verifyKeys(0); len(senders) != allowedCount {
			t.Errorf("a peer's member delivered %d keys, expected %d", len(senders), allowedCount)
		}
	})
}

func TestOnlyRotationsWaitLonger(t *testing.T) {
	if GetFlushDelay(256) != MinFlushDelay || GetFlushDelay(2000) != 64*time.Millisecond || GetFlushDelay(limits.MaxCallSize) != maxFlushDelay {
		t.Error("GetFlushDelay differs from its documentation")
	}
	runCall(t, 2, 2000, func(c *testCall) {
		requireDelay := func(name string, expected time.Duration, recipients ...int) {
			if c.sendBundle(0, 0, recipients...); c.devices[1].getKeyDelay() != expected {
				t.Errorf("%s waits %v, expected %v", name, c.devices[1].getKeyDelay(), expected)
			}
		}
		requireDelay("a key for a joiner", MinFlushDelay, 1)
		time.Sleep(joinerDuration)
		requireDelay("a joiner's bundle", 64*time.Millisecond, listMembers(2000)...)
		time.Sleep(joinDuration)
		requireDelay("a repeated key", 64*time.Millisecond, 1)
		c.sendBundle(0, 0, listMembers(2000)...)
		time.Sleep(rotationBatchDelay)
		if total := rotationBatchDelay + c.devices[1].getKeyDelay(); total != 114*time.Millisecond {
			t.Errorf("a rotation waits %v, expected 114ms", total)
		}
	})
}

func TestDeferredRotationWaitsLongerOnlyInAQuietCall(t *testing.T) {
	const memberCount = 1000
	runCall(t, 2, memberCount, func(c *testCall) {
		rotateKey := func(sender int, canDeferReport bool) {
			bundle := c.makeBundle(sender, 7, listMembers(memberCount)...)
			bundle.CanDeferReport = canDeferReport
			if err := c.devices[sender].RouteBundle(bundle); err != nil {
				t.Fatal(err)
			}
			time.Sleep(rotationBatchDelay)
			waitForFlushes()
		}
		time.Sleep(joinDuration + time.Second)
		rotateKey(0, true)
		rotateKey(2, true)
		c.requireKeys(1)
		time.Sleep(quietBatchDelay - 2*rotationBatchDelay)
		c.requireKeys(1, 0, 2)

		rotateKey(0, true)
		rotateKey(2, false)
		c.requireKeys(1, 0, 2)

		time.Sleep(quietBatchDelay)
		c.addMember(1, memberCount, true)
		rotateKey(0, true)
		c.requireKeys(1, 0)

		time.Sleep(quietBatchDelay)
		c.routers[1].ObserveLinkUp(formatServerName(0))
		rotateKey(0, true)
		c.requireKeys(1, 0)
	})
}

func TestBatchedRotationKeepsOrderAndIsReported(t *testing.T) {
	const memberCount = 1000
	runCall(t, 2, memberCount, func(c *testCall) {
		time.Sleep(joinDuration + time.Second)
		c.devices[3].Detach()
		c.addMember(0, memberCount+1, true) // Its home server does not list it.
		c.sendBundle(0, 7, append(listMembers(memberCount), 1, memberCount+1)...)
		c.sendBundle(1, 8, listMembers(memberCount)...)
		c.requireKeys(1)
		c.sendBundle(2, 0, 1)
		c.requireKeys(1, 2) // Another sender's key does not wait for the batch.
		c.sendBundle(0, 0, 1)
		c.devices[1].Acknowledge(c.requireKeys(1, 0, 1, 0))
		time.Sleep(rotationBatchDelay)
		for member := 2; member < memberCount; member++ {
			if member != 3 {
				c.devices[member].Acknowledge(c.requireKeys(member, 0, 1))
			}
		}
		c.requireReports(0, 7, 1)
		c.requireUnconfirmed(0, 3, memberCount+1)
		c.requireReports(1, 8, 1)
		c.requireUnconfirmed(1, 3)
		c.devices[0].Acknowledge(c.requireKeys(0, 0, 1))
		c.requireReports(0, 7, 0)
		c.requireReports(1, 8, 0)
	})
}

func TestPeerMessagesAreCoalescedOnlyUnderLoad(t *testing.T) {
	runCall(t, 2, 200, func(c *testCall) {
		send := func(sender int) {
			if err := c.devices[sender].RouteBundle(c.makeBundle(sender, 0, 1)); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
		}
		send(0)
		c.requireKeys(1, 0)
		for sender := 2; sender < 200; sender += 2 {
			send(sender)
		}
		waitForFlushes()
		if senders, _ := c.verifyKeys(1); len(senders) != 99 || c.payloadCount.Load() != 2 {
			t.Errorf("%d more keys arrived in %d payloads in all, expected 99 and 2", len(senders), c.payloadCount.Load())
		}
	})
}

func TestConcurrentRotationIsDeliveredAndReported(t *testing.T) {
	const serverCount, memberCount = 3, 60
	runCall(t, serverCount, memberCount, func(c *testCall) {
		var devices sync.WaitGroup
		for sender, device := range c.devices {
			devices.Go(func() {
				if err := device.RouteBundle(c.makeBundle(sender, 7, listMembers(memberCount)...)); err != nil {
					t.Error(err)
				}
			})
			devices.Go(func() { c.addMember(sender%serverCount, memberCount+sender, false) })
		}
		devices.Wait()
		waitForFlushes()
		for _, device := range c.devices {
			devices.Go(func() { device.Acknowledge(memberCount) })
		}
		devices.Wait()
		waitForFlushes()
		for member := range memberCount {
			if senders, _ := c.verifyKeys(member); !slices.Equal(slices.Sorted(slices.Values(senders)), listMembers(memberCount)) {
				t.Fatalf("member %d got keys from %v", member, senders)
			}
			if origins, _ := c.devices[member].takeMessages(7); len(origins) != serverCount {
				t.Fatalf("member %d got reports for %v", member, origins)
			}
		}
	})
}

// FuzzHandlePeerMessage checks that a peer can deliver keys only in the name of its own member.
func FuzzHandlePeerMessage(f *testing.F) {
	senderID := getMembershipID(0)
	f.Add(slices.Concat(encodePeerBundle(1, 0, 3), encodePeerBundle(2, 0)))
	f.Add(encodePeerMessage(newReportMessage(testRoomID, senderID[:], 7, nil)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		runCall(t, 3, 4, func(c *testCall) {
			_ = c.routers[0].HandlePeerMessage(formatServerName(1), payload)
			time.Sleep(2 * holdTimeout)
			records, _ := c.devices[0].takeKeys()
			for record := range slices.Chunk(records, limits.KeyRecordSize) {
				if sender := binary.BigEndian.Uint32(record); sender != getHandle(0, 1) {
					t.Errorf("a key arrived from handle %d", sender)
				}
			}
			c.requireReports(0, 7)
		})
	})
}
