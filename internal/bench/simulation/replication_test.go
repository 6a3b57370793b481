package simulation

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// churnDevices has membershipCount listeners of server join and leave.
func (f *fixture) churnDevices(server, membershipCount int) {
	const connectionCount, batchSize = 10, 50
	for _, s := range f.Servers {
		s.SetSyncDelay(0)
	}
	for connection := range connectionCount {
		churner := f.connectRawDevice(server, fmt.Sprint("churner", connection))
		for first := 0; first < membershipCount/connectionCount; first += batchSize {
			var messages []*pb.ClientMessage
			for number := range batchSize {
				messages = append(messages, f.newJoin(first+number), f.newLeave(first+number))
			}
			f.requireNoError(churner.send(messages...))
			for leaveCount := 0; leaveCount < batchSize; {
				reply := churner.readReply()
				if reply.GetReceipt() == nil {
					f.Fatalf("churn was refused: %v", reply.GetError())
				}
				if reply.GetRequestId() == leaveRequestID {
					leaveCount++
				}
			}
		}
	}
}

func TestLeaverNeverReappearsAfterACut(t *testing.T) {
	for _, firstPeer := range []int{serverA, serverB} {
		for _, lead := range []time.Duration{0, 500 * time.Millisecond, 8 * time.Second} {
			t.Run(fmt.Sprintf("server %d heals %v earlier", firstPeer, lead), func(t *testing.T) {
				simulateRoom(t, 3, func(f *fixture) {
					a, b, c := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")
					f.waitUntil(10*time.Second, f.verifyCall(a, b, c))
					f.cutServer(serverC)
					a.hangUp()
					for index := range 9 {
						f.join(serverC, fmt.Sprint("visitor", index)).hangUp()
						time.Sleep(10 * time.Second)
					}
					f.Network.Heal(f.Servers[serverC].Name, f.Servers[firstPeer].Name)
					time.Sleep(lead)
					f.Network.HealAll()
					f.waitUntil(10*time.Second, f.verifyCall(b, c))
					f.requireThroughout(20*time.Second, f.verifyCall(b, c))
					if b.countChanges(client.MemberAdded, "a") != 1 || c.countChanges(client.MemberAdded, "a") != 1 || b.countChanges(client.MemberAdded, "visitor8") != 0 {
						f.Errorf("a departed device entered a roster: b saw %v, and c saw %v", b.getObservations().changes, c.getObservations().changes)
					}
				})
			})
		}
	}
}

// The link holds the join for less than its timeout at a time, and so survives. Only the age of the
// renewal says that the leave may be behind it.
func TestJoinThatArrivesLateIsNotShownBeforeItsLeave(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		b := f.join(serverB, "b")
		for latency := time.Second; latency <= 7*time.Second; latency += time.Second {
			f.degradeLinks(serverA, memnet.Conditions{Latency: latency})
			time.Sleep(time.Second)
		}
		a := f.startDevice(deviceOptions{id: "a"})
		time.Sleep(500 * time.Millisecond)
		a.hangUp()
		time.Sleep(20 * time.Second)
		if len(f.listEvents(serverB, "b")) != len(f.listEvents(serverA, creatorName)) {
			f.Fatal("expected the slow link to deliver every event")
		}
		if b.countChanges(client.MemberAdded, "a") > 0 {
			f.Error("b was shown a, over 5 s after its leave")
		}
	})
}

func TestDeviceOfANewServerDecryptsIdleMembers(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		time.Sleep(5 * time.Minute)
		c := f.startDevice(deviceOptions{server: serverC, id: "c"})
		f.waitUntil(10*time.Second, f.verifyCall(a, b, c))
		if entryCounts, _ := f.countCallEvents(); entryCounts["a"] != 1 || entryCounts["b"] != 1 {
			f.Errorf("the entry counts are %v, expected 1 for each device", entryCounts)
		}
	})
}

// slowLink needs over 20 s for the history of 2,000 memberships.
var slowLink = memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: 50_000}

func TestHealConvergesAheadOfHistoryWithoutActivity(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 3, func(f *fixture) {
		a, leaver, b := f.join(serverA, "a"), f.join(serverA, "leaver"), f.join(serverB, "b")
		f.cutServer(serverB)
		cutAt := time.Now()
		leaver.hangUp()
		f.churnDevices(serverA, 2000)
		joiner := f.join(serverA, "joiner")
		time.Sleep(90*time.Second - time.Since(cutAt))
		f.degradeLinks(serverB, slowLink)
		f.Network.HealAll()
		f.waitUntil(10*time.Second, f.verifyCall(a, b, joiner))
		eventCount := len(f.listEvents(serverA, creatorName))
		var historyErr error
		var reader sync.WaitGroup
		reader.Go(func() { _, historyErr = f.readHistory(serverB) })
		f.requireThroughout(2*time.Minute, f.verifyCall(a, b, joiner))
		reader.Wait()
		if historyErr == nil || !strings.Contains(historyErr.Error(), "is incomplete") {
			f.Fatalf("reading the history after the heal returned %v, expected it to be still on its way", historyErr)
		}
		if actual := len(f.listEvents(serverB, "b")); actual != eventCount {
			f.Errorf("server B has %d events, expected %d", actual, eventCount)
		}
	})
}

func TestEntryAfterLongChurnCostsOnlyTheLiveMembers(t *testing.T) {
	churnCount := 20_000
	if testing.Short() {
		churnCount = 2000
	}
	simulateRoom(t, 2, func(f *fixture) {
		// Server B would otherwise mirror the whole history.
		f.cutServer(serverB)
		time.Sleep(5 * time.Second)
		f.churnDevices(serverA, churnCount)
		var members []*device
		for index := range 10 {
			members = append(members, f.join(serverA, fmt.Sprint("member", index)))
		}
		f.degradeLinks(serverB, slowLink)
		f.Network.HealAll()
		f.waitUntil(10*time.Second, f.verifyCall(append(members, f.startDevice(deviceOptions{server: serverB, id: "b"}))...))
	})
}

func TestMembersOfACutOffServerReachAServerThatEntersLater(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += 300 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				time.Sleep(delay)
				// The cut comes before the next periodic renewal of server B.
				f.join(serverB, "b")
				f.cutServer(serverB)
				c := f.join(serverC, "c")
				f.waitUntil(10*time.Second, func() error {
					if c.countChanges(client.MemberAdded, "b") == 0 {
						return fmt.Errorf("the roster of c is %v, and server A shows b", c.listRoster())
					}
					return nil
				})
			})
		})
	}
}

func TestHealBringsNoGhostFromAServerThatMissedTheLeave(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b, c := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")
		f.waitUntil(10*time.Second, f.verifyCall(a, b, c))
		f.cutServer(serverC)
		f.Servers[serverC].Crash()
		f.bootServers(serverC)
		time.Sleep(10 * time.Second)
		f.cutServer(serverB)
		a.hangUp()
		time.Sleep(10 * time.Second)
		// Server C hears server B first, which still shows a.
		f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[serverC].Name, memnet.Conditions{Latency: 100 * time.Millisecond})
		f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[serverB].Name, memnet.Conditions{Latency: 100 * time.Millisecond})
		f.Network.Heal(f.Servers[serverB].Name, f.Servers[serverC].Name)
		f.waitUntil(5*time.Second, func() error {
			if c.countChanges(client.MemberAdded, "b") < 2 {
				return fmt.Errorf("the roster of c is %v, expected b in it", c.listRoster())
			}
			return nil
		})
		f.Network.HealAll()
		f.waitUntil(10*time.Second, f.verifyCall(b, c))
		if c.countChanges(client.MemberAdded, "a") != 1 {
			f.Error("c was shown a again after its leave")
		}
	})
}

func TestDeviceThatNeverReadsKeepsItsLease(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		nonReader := f.connectRawDevice(serverA, "nonReader")
		f.requireNoError(nonReader.send(f.newJoin(0)))
		for range 15 {
			time.Sleep(4 * time.Second)
			f.requireNoError(nonReader.send(&pb.ClientMessage{Body: &pb.ClientMessage_KeepAlive{KeepAlive: &pb.KeepAlive{}}}))
		}
		if entryCounts, leaveCounts := f.countCallEvents(); entryCounts["nonReader"] != 1 || leaveCounts["nonReader"] != 0 {
			f.Errorf("the device has %d entries and %d leaves, expected 1 and 0", entryCounts["nonReader"], leaveCounts["nonReader"])
		}
	})
}

func TestRefusalOfABannedEntrantFailsNoOtherUser(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		b := f.join(serverB, "b")
		_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: "@banned:" + f.Servers[serverC].Name})
		f.requireNoError(err)
		time.Sleep(time.Second)
		// Server A's refusal is late, so server C asks server B too. B's refusal comes while c is asked for.
		f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[serverC].Name, memnet.Conditions{Latency: 850 * time.Millisecond})
		f.Network.SetConditions(f.Servers[serverB].Name, f.Servers[serverC].Name, memnet.Conditions{Latency: 250 * time.Millisecond})
		f.startDevice(deviceOptions{server: serverC, id: "banned"})
		time.Sleep(100 * time.Millisecond)
		c := f.startDevice(deviceOptions{server: serverC, id: "c"}).waitJoined()
		f.waitUntil(10*time.Second, f.verifyCall(b, c))
	})
}

// P3: server C forwards a renewal of A's first run to B, which has restarted and knows only A's second run.
func TestRenewalOfAnEarlierRunDisplacesNoLaterOne(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b, c := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")
		f.waitUntil(10*time.Second, f.verifyCall(a, b, c))
		f.cutServer(serverC)
		f.Servers[serverB].CutPower()
		f.Servers[serverA].Crash()
		f.bootServers(serverA, serverB)
		time.Sleep(20 * time.Second)
		f.Servers[serverA].CutPower()
		time.Sleep(4 * time.Second)
		f.Network.HealAll()
		time.Sleep(5 * time.Second)
		f.requireThroughout(20*time.Second, func() error {
			for _, reader := range []*device{b, c} {
				if roster, err := f.readRoster(reader); !slices.Contains(roster, "a") {
					return errors.Join(err, fmt.Errorf("the roster of server %d is %v, expected device a until 35 s after its server stopped", reader.server, roster))
				}
			}
			return nil
		})
	})
}

var renewalMetrics = regexp.MustCompile(`(?m)^rollcall_(renewal_age|replication_lag)_seconds.*`)

func (f *fixture) listRenewalMetrics(server int) []string {
	endpoint := f.GetEndpoint(server)
	request, err := http.NewRequestWithContext(f.Context(), http.MethodGet, endpoint.URL+"/metrics", nil)
	f.requireNoError(err)
	response, err := cluster.BearerClient{Client: endpoint.HTTPClient, Token: endpoint.AdminToken}.Do(request)
	f.requireNoError(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	f.requireNoError(err)
	return renewalMetrics.FindAllString(string(text), -1)
}

func TestPeerThatUnloadsAnIdleRoomHasNoRenewalMetrics(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.join(serverB, "b").hangUp()
		time.Sleep(2 * time.Second)
		if metrics := f.listRenewalMetrics(serverA); len(metrics) != 2 {
			f.Errorf("a peer that renews has the metrics %q, expected its age and its lag", metrics)
		}
		for range 24 {
			_, err := f.newRoomClient(serverA, creatorName).GetRoster(f.Context(), &pb.GetRosterRequest{RoomId: f.roomID})
			f.requireNoError(err)
			time.Sleep(5 * time.Second)
		}
		if metrics := f.listRenewalMetrics(serverA); len(metrics) > 0 {
			f.Errorf("an idle peer has the metrics %q", metrics)
		}
	})
}

func TestStalledPeerWithMembersKeepsItsRenewalAge(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.join(serverA, "a")
		f.join(serverB, "b")
		time.Sleep(2 * time.Second)
		f.requireNoError(f.Servers[serverB].Pause())
		time.Sleep(time.Minute)
		status, err := newNodeAdmin(f.Servers[serverA]).GetStatus(f.Context(), &pb.GetStatusRequest{})
		f.requireNoError(err)
		if age := status.Peers[0].GetRenewalAgeMs(); age < 59_000 {
			f.Errorf("the renewal age is %v ms after a pause of a minute", age)
		}
	})
}
