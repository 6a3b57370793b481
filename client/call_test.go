package client_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/sframe"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func requireLockout(t *testing.T, source testDevice, keys []client.Key) {
	t.Helper()
	frame := requireValue(source.Encrypt([]byte("secret")))
	if !slices.ContainsFunc(keys, func(key client.Key) bool { return key.Sender == frame.Sender }) {
		t.Fatal("the departed device has no key of the sender to try")
	}
	for _, key := range keys {
		if _, err := key.Decrypt(frame.Data); err == nil {
			t.Fatalf("%v still decrypts", key)
		}
	}
}

func TestLeaveLocksOutAndIsWatched(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice := f.joinSender(0, "alice")
		var changes []string
		var watching sync.WaitGroup
		watching.Go(func() {
			for change := range alice.WatchRoster(t.Context()) {
				changes = append(changes, fmt.Sprint(change.Kind, change.Member.UserID, change.Reason.Number()))
			}
		})
		bob := f.joinSender(1, "bob")
		requireFrames(t, alice, bob, time.Second)
		requireEqual(t, "safety code", alice.GetSafetyCode(), bob.GetSafetyCode())
		code := alice.GetSafetyCode()

		if receipt := requireValue(bob.Leave(t.Context())); len(receipt.EventID) == 0 {
			t.Fatal("the leave has no event ID")
		}
		_, err := bob.Encrypt(nil)
		requireError(t, err, client.ErrLeft)
		time.Sleep(200 * time.Millisecond)
		requireLockout(t, alice, bob.ExportReceiverKeys())
		requireEqual(t, "whether the safety code changed", alice.GetSafetyCode() != code, true)
		alice.Close()
		watching.Wait()
		requireEqual(t, "changes", fmt.Sprint(changes), "[1@alice:server0.test0 1@bob:server1.test0 3@bob:server1.test1]")
	})
}

func TestBanEndsTheCallWithoutRejoin(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, bob := f.joinSender(0, "alice"), f.joinSender(1, "bob")
		requireValue(f.moderator.Rooms.BanUser(t.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: bob.client.GetUserID()}))
		time.Sleep(time.Second)
		state := bob.GetState()
		if removed, _ := errors.AsType[*client.RemovedError](state.Err); state.Phase != client.Ended || removed.Reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
			t.Fatalf("state is %+v", state)
		}
		requireLockout(t, alice, bob.ExportReceiverKeys())
		_, err := bob.client.Join(t.Context(), f.roomID, client.JoinOptions{})
		refusal, _ := errors.AsType[*client.ServerError](err)
		requireEqual(t, "code of the next join", refusal.Code, pb.ErrorCode_ERROR_CODE_FORBIDDEN)
	})
}

func TestListenerBecomesSender(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, bob := f.joinSender(0, "alice"), f.joinWith(f.newOptions(1, "bob"), client.JoinOptions{})
		requireError(t, passFrame(alice, bob), nil)
		requireError(t, passFrame(bob, alice), client.ErrNotSender)
		if _, err := bob.Update(t.Context(), true, make([]byte, 257)); err == nil {
			t.Fatal("257 bytes of application data were accepted")
		}
		data := bytes.Repeat([]byte{7}, 256)
		requireValue(bob.Update(t.Context(), true, data))
		requireValue(bob.Encrypt(nil))
		time.Sleep(200 * time.Millisecond)
		requireFrames(t, alice, bob, time.Second)
		member, _ := alice.GetMember(bob.GetMembershipID())
		requireEqual(t, "application data", string(member.ApplicationData), string(data))
	})
}

func TestNoFrameIsLostThroughHomeServerOutage(t *testing.T) {
	for name, interrupt := range map[string]func(*testFederation) (restore func()){
		"crash": func(f *testFederation) func() {
			f.network.GetHost("server1.test").Crash()
			f.stopCrashedServer(1)
			return func() { f.startServer(1) }
		},
		"power loss": func(f *testFederation) func() {
			f.network.GetHost("server1.test").PowerOff()
			f.stopCrashedServer(1)
			return func() { f.network.GetHost("server1.test").PowerOn(); f.startServer(1) }
		},
		"cut": func(f *testFederation) func() {
			f.network.Cut("bob", "server1.test")
			return f.network.HealAll
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				alice, bob := f.joinSender(0, "alice"), f.joinSender(1, "bob")
				id := bob.GetMembershipID()
				restore := interrupt(f)
				requireFrames(t, alice, bob, 3*time.Second)
				restore()
				requireFrames(t, alice, bob, 25*time.Second)
				requireEqual(t, "membership", bob.GetMembershipID(), id)
				requireEqual(t, "state", bob.GetState(), client.State{Phase: client.Joined})
			})
		})
	}
}

func TestIsolatedDeviceIsMutedAndRejoins(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, bob := f.joinSender(0, "alice"), f.joinSender(1, "bob")
		id := bob.GetMembershipID()
		var states []string
		var watching sync.WaitGroup
		watching.Go(func() {
			var mutedJoinedAt time.Time
			for state := range bob.WatchState(t.Context()) {
				// The heal delivers the old connection's frames at one instant. The call is Joined and muted
				// from the first until MembershipEnded, and the scheduler decides whether the watcher sees that.
				if time.Now().Equal(mutedJoinedAt) && state.Phase == client.Joining {
					states = states[:len(states)-1]
				}
				if mutedJoinedAt = (time.Time{}); state.Phase == client.Joined && state.IsMuted {
					mutedJoinedAt = time.Now()
				}
				states = append(states, fmt.Sprint(state.Phase, state.IsMuted, state.Reason.Number()))
			}
		})
		f.network.Cut("bob", "server1.test")
		time.Sleep(14 * time.Second)
		requireError(t, passFrame(bob, alice), client.ErrMuted)
		time.Sleep(46 * time.Second)
		requireEqual(t, "roster size", len(alice.GetRoster()), 1)
		f.network.HealAll()
		time.Sleep(2 * time.Second)
		requireFrames(t, alice, bob, time.Second)
		requireEqual(t, "whether the membership changed", bob.GetMembershipID() != id, true)
		bob.Close()
		watching.Wait()
		requireEqual(t, "states", fmt.Sprintf("%q", slices.Compact(states)),
			`["joined false 0" "reconnecting false 0" "reconnecting true 0" "joining true 2" "joined false 0" "ended false 2"]`)
	})
}

func TestDeviceThatStopsReadingKeepsItsLease(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		dialer, options := &stallingDialer{host: f.network.GetHost("bob")}, f.newOptions(1, "bob")
		options.Dial = dialer.dial
		alice, bob := f.joinSender(0, "alice"), f.joinWith(options, client.JoinOptions{IsSender: true})
		id := bob.GetMembershipID()
		dialer.isStalled.Store(true)
		time.Sleep(50 * time.Second)
		requireError(t, passFrame(bob, alice), client.ErrMuted)
		dialer.isStalled.Store(false)
		time.Sleep(2 * time.Second)
		requireFrames(t, alice, bob, time.Second)
		requireEqual(t, "membership", bob.GetMembershipID(), id)
	})
}

func TestBlockedObserverDoesNotDelayKeepAlives(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		var keepAliveCount atomic.Int32
		f.joinWith(f.newOptions(0, "alice"), client.JoinOptions{Observer: &client.Observer{
			KeepAliveSent: func() { keepAliveCount.Add(1) },
			RosterChanged: func(change client.RosterChange) {
				if change.Member.IsSender {
					time.Sleep(30 * time.Second)
				}
			},
		}})
		bob := f.joinSender(1, "bob")
		time.Sleep(29 * time.Second)
		requireEqual(t, "roster size", len(bob.GetRoster()), 2)
		requireEqual(t, "keep-alive count, the join included", keepAliveCount.Load(), 8)
		time.Sleep(2 * time.Second)
	})
}

func TestRedialsAtLeastEverySecond(t *testing.T) {
	for name, failDial := range map[string]func(context.Context) error{
		"refused":    func(context.Context) error { return errors.New("refused") },
		"unanswered": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				dialTimes, options := make(chan time.Time, 100), f.newOptions(0, "alice")
				options.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
					dialTimes <- time.Now()
					return nil, failDial(ctx)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
				defer cancel()
				previous := time.Now()
				_, err := requireValue(client.New(options)).Join(ctx, f.roomID, client.JoinOptions{})
				requireError(t, err, context.DeadlineExceeded)
				for dialTimes <- time.Now(); len(dialTimes) > 0; {
					at := <-dialTimes
					requireEqual(t, "whether dials are at most 1 s apart", at.Sub(previous) <= time.Second, true)
					previous = at
				}
			})
		})
	}
}

func TestOneHandshakeStartsWithinHalfASecondOfANewPath(t *testing.T) {
	slow.SkipIfShort(t)
	const roundTrip = 990 * time.Millisecond
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		// The server's certificate arrives two round trips after the start of a dial.
		certificateTimes, options := make(chan time.Time, 100), f.newOptions(0, "alice")
		options.TLSConfig.VerifyConnection = func(tls.ConnectionState) error { certificateTimes <- time.Now(); return nil }
		f.joinWith(options, client.JoinOptions{})
		<-certificateTimes
		f.network.SetConditions("alice", f.Servers[0].Name, memnet.Conditions{Latency: roundTrip / 2})
		for outage := 5 * time.Second; outage < 17*time.Second; outage += 230 * time.Millisecond {
			f.network.Cut("alice", f.Servers[0].Name)
			f.network.GetHost("alice").Crash()
			time.Sleep(outage)
			f.network.HealAll()
			healedAt := time.Now()
			if delay := (<-certificateTimes).Sub(healedAt) - 2*roundTrip; delay > 500*time.Millisecond {
				t.Errorf("outage %v: the dial started %v after the heal", outage, delay)
			}
			time.Sleep(10 * time.Second)
			requireEqual(t, "count of further handshakes", len(certificateTimes), 0)
		}
	})
}

func TestSlowHandshakeCompletes(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		dialer, options := &stallingDialer{host: f.network.GetHost("alice")}, f.newOptions(0, "alice")
		var dialCount atomic.Int32
		options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			return dialer.dial(ctx, network, address)
		}
		dialer.isStalled.Store(true)
		time.AfterFunc(8*time.Second, func() { dialer.isStalled.Store(false) })
		f.joinWith(options, client.JoinOptions{})
		requireEqual(t, "dial count of a first join", dialCount.Swap(0), 1)

		dialer.isStalled.Store(true)
		for dialCount.Load() == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(8 * time.Second)
		dialer.isStalled.Store(false)
		time.Sleep(5 * time.Second)
		requireEqual(t, "dial count of a resume", dialCount.Load(), 2)
	})
}

func TestFirstDialsBackOffWhileTheServerLeavesThemUnanswered(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		const admissionTimeout, roundCount = 10 * time.Second, 100
		options := f.newOptions(0, "alice")
		var dialCount atomic.Int32
		options.Dial = func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			deviceEnd, serverEnd := net.Pipe()
			time.AfterFunc(admissionTimeout, func() { _ = serverEnd.Close() })
			return deviceEnd, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), roundCount*admissionTimeout)
		defer cancel()
		_, _ = requireValue(client.New(options)).Join(ctx, f.roomID, client.JoinOptions{})
		if count := dialCount.Load(); count < roundCount/7 || count > roundCount/2 {
			t.Errorf("%d dials, expected %d to %d", count, roundCount/7, roundCount/2)
		}
		time.Sleep(time.Minute)
	})
}

func TestOnlyASlowHandshakeIsFollowedByAKeepAliveAtOnce(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int32{3500 * time.Millisecond: 1, 4500 * time.Millisecond: 2} {
		t.Run(delay.String(), func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				dialer, options := &stallingDialer{host: f.network.GetHost("alice")}, f.newOptions(0, "alice")
				// Without a user ID, the Join waits for Welcome and may share the keep-alive's frame, which counts once.
				options.Dial, options.UserID = dialer.dial, "@alice:server0.test"
				dialer.isStalled.Store(true)
				time.AfterFunc(delay, func() { dialer.isStalled.Store(false) })
				var keepAliveCount atomic.Int32
				f.joinWith(options, client.JoinOptions{Observer: &client.Observer{KeepAliveSent: func() { keepAliveCount.Add(1) }}})
				time.Sleep(200 * time.Millisecond)
				requireEqual(t, "count of joins and keep-alives", keepAliveCount.Load(), expectedCount)
			})
		})
	}
}

func TestFirstJoinFailsWithItsCause(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		for expected, change := range map[string]func(*client.Options){
			"ERROR_CODE_UNAUTHENTICATED": func(options *client.Options) { options.Token = client.NewStaticToken("wrong") },
			"certificate": func(options *client.Options) {
				options.TLSConfig = &tls.Config{RootCAs: f.RootCAs, ServerName: "other.test"}
			},
			`expected "@bob:server0.test"`: func(options *client.Options) { options.UserID = "@bob:server0.test" },
		} {
			options := f.newOptions(0, "alice")
			change(&options)
			_, err := requireValue(client.New(options)).Join(t.Context(), f.roomID, client.JoinOptions{})
			requireMessage(t, err, expected)
		}
	})
}

func TestPins(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, bob := f.joinSender(0, "alice"), f.joinSender(1, "bob")
		key := requireValue(alice.FetchIdentityKey(t.Context(), bob.GetMembershipID()))
		requireEqual(t, "identity key", string(key), string(bob.client.GetIdentityKey()))
		requireSuccess(alice.client.PinIdentity(bob.client.GetUserID(), "laptop", key))
		requireFrames(t, alice, bob, time.Second)

		// The same device name with another identity key contradicts the pin.
		impostor := f.joinSender(1, "bob")
		time.Sleep(5 * time.Second)
		requireError(t, passFrame(alice, impostor), client.ErrMissingKey)
		requireError(t, passFrame(impostor, alice), client.ErrRejectedSender)
		for change := range alice.WatchRoster(t.Context()) {
			if change.Kind == client.MemberRejected {
				requireEqual(t, "rejected member", change.Member.ID, impostor.GetMembershipID())
				break
			}
		}
		requireEqual(t, "reason of the replaced device", bob.GetState().Reason, pb.LeaveReason_LEAVE_REASON_REPLACED)

		rejoined := testDevice{requireValue(bob.client.Join(t.Context(), f.roomID, client.JoinOptions{IsSender: true})), bob.client}
		defer rejoined.Close()
		time.Sleep(time.Second)
		requireFrames(t, alice, rejoined, time.Second)
	})
}

func TestUnpinningAdmitsARejectedMember(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, bob := f.joinSender(0, "alice"), f.joinSender(1, "bob")
		requireSuccess(alice.client.PinIdentity(bob.client.GetUserID(), "laptop", alice.client.GetIdentityKey()))
		time.Sleep(5 * time.Second)
		requireError(t, passFrame(bob, alice), client.ErrRejectedSender)
		alice.client.UnpinIdentity(bob.client.GetUserID(), "laptop")
		time.Sleep(time.Second)
		requireFrames(t, alice, bob, time.Second)
	})
}

func TestExportedKeyEncryptsForOtherMembers(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, bob := f.joinSender(0, "alice"), f.joinSender(1, "bob")
		key, counter, err := alice.ExportSenderKey()
		requireError(t, err, nil)
		data := sframe.NewCipher(uint64(key.Index), key.Secret[:]).Seal(nil, counter, key.Sender[:], []byte("frame"))
		requireEqual(t, "plaintext", string(requireValue(bob.Decrypt(client.Frame{Sender: key.Sender, Data: data}))), "frame")
		requireError(t, passFrame(alice, bob), nil) // A reused counter would be a replay.
	})
}

func TestEnginesOnTwoTracksKeepCountingAcrossExports(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, bob := f.joinSender(0, "alice"), f.joinSender(1, "bob")
		counters := map[client.Track]uint64{}
		for range 5 {
			for _, track := range []client.Track{2, 1} {
				key, firstCounter, err := alice.ExportTrackKey(track)
				requireError(t, err, nil)
				counters[track] = cmp.Or(counters[track], firstCounter) + 1
				data := sframe.NewCipher(uint64(key.Index), key.Secret[:]).Seal(nil, counters[track], key.Sender[:], nil)
				requireValue(bob.Decrypt(client.Frame{Sender: key.Sender, Data: data}))
			}
			requireValue(bob.Decrypt(requireValue(alice.EncryptTrack(3, nil))))
			time.Sleep(10 * time.Second)
		}
	})
}
