//go:build knownissues

package simulation

import (
	"flag"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var omitsTrigger = flag.Bool("omit-trigger", false, "leave out the trigger of each known issue that supports it, whose test must then pass")

// P1, P3, P6: the server may send one packet a second for each device.
func TestDevicesResumeInTimeAfterADiskLossUnderAPacketLimit(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		members := slices.Concat(f.joinPairs(150)...)
		if !*omitsTrigger {
			f.Servers[serverA].identity.Config.Limits.MaxPacketsPerSecond = 200
		}
		f.restartServer(serverA, (*Server).WipeData)
		f.requireNoError(f.Servers[serverA].WaitUntilReady(limits.ConvergenceTimeout))
		time.Sleep(limits.ConvergenceTimeout)
		listed := f.listWatchedDevices(serverA)
		time.Sleep(time.Minute)
		f.requireSameMembership(members...)
		if len(listed) != len(members) {
			f.Errorf("10 s after the start, the rosters had %d of the %d live members", len(listed), len(members))
		}
	})
}

// P6: the server states limits.MaxRedialInterval, which is also the period of its crashes. In the control the period is 4 s.
func TestCrashLoopAtTheRedialIntervalEndsNoMembership(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		const downtime = time.Second
		period := limits.MaxRedialInterval
		if *omitsTrigger {
			period -= downtime
		}
		pairs := f.joinPairs(100)
		f.Servers[serverA].identity.Config.Limits.MaxPacketsPerSecond = 300
		f.restartServer(serverA, nil)
		time.Sleep(limits.LeaseDelay)
		for range 16 {
			crashedAt := time.Now()
			f.Servers[serverA].Crash()
			time.Sleep(downtime)
			f.requireNoError(f.Servers[serverA].Start())
			time.Sleep(period - time.Since(crashedAt))
		}
		f.waitUntil(time.Minute, verifyPairs(pairs))
		for _, pair := range pairs {
			f.requireSameMembership(pair...)
		}
	})
}

// P4: 1,000 guests repeat a request on new connections, and the moderator has no connection and no device at its address.
func TestBanPassesTheConnectionsOfGuests(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		f.limitPacketBudget(200)
		f.join(serverA, "target")
		guests, endsAt := f.Network.GetHost(joinersHostName), time.Now().Add(time.Minute)
		for range 1000 {
			go func() {
				for ; !*omitsTrigger && time.Now().Before(endsAt); time.Sleep(time.Second) {
					if socket, err := guests.Dial(f.Context(), "tcp", f.Servers[serverA].identity.DeviceAddress); err == nil {
						_, _ = io.WriteString(socket, "POST /rollcall.v1.GuestService/RedeemGuestLink HTTP/1.1\r\nHost: localhost\r\n\r\n") // The read fails too.
						_, _ = socket.Read(make([]byte, 1))
						socket.Close()
					}
				}
			}()
		}
		time.Sleep(20 * time.Second)
		moderator, startedAt := f.newPlainServices(serverA, f.issueToken(serverA, creatorName)), time.Now()
		_, err := moderator.Rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "target")})
		if duration := time.Since(startedAt); err != nil || duration > 5*time.Second {
			f.Errorf("among the guests, the ban took %v and returned the error %v", duration, err)
		}
		time.Sleep(time.Until(endsAt) + 10*time.Second)
	})
}
