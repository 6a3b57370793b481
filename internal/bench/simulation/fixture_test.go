package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

const (
	defaultRoundTrip = 40 * time.Millisecond
	creatorName      = "creator"
)

// The servers of a scripted test.
const (
	serverA = iota
	serverB
	serverC
)

// fixture is a running Federation in a test's bubble.
type fixture struct {
	*testing.T
	*Federation
	// roomID is the room that the methods act on.
	roomID string
	// guestTokens has the token of each guest, by the user part of its ID.
	guestTokens sync.Map
}

// simulate runs test in its own bubble, in parallel with other tests. A failure prints the servers' log.
func simulate(t *testing.T, options Options, test func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		federation, err := Start(options)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() {
			log := federation.FormatLog()
			if err := federation.Close(); err != nil {
				t.Error(err)
			}
			if t.Failed() {
				t.Logf("log of the servers:\n%s", log)
			}
		})
		test(&fixture{T: t, Federation: federation})
	})
}

// simulateRoom runs test with a public room that serverA has created.
func simulateRoom(t *testing.T, serverCount int, test func(*fixture)) {
	simulate(t, Options{ServerCount: serverCount, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		f.createRoom()
		test(f)
	})
}

// simulateMemberRoom is simulateRoom with room version 3, in which a user who has left the call can still read the room.
func simulateMemberRoom(t *testing.T, serverCount int, test func(*fixture)) {
	simulate(t, Options{ServerCount: serverCount, RoundTrip: defaultRoundTrip, MinimumRoomVersion: event.RoomVersion3}, func(f *fixture) {
		f.createRoom()
		test(f)
	})
}

// simulateScenario fails the test for each violation, and for each operation of the driver that failed.
func simulateScenario(t *testing.T, s *scenario.Scenario) { simulateScenarioWith(t, s, Options{}) }

// simulateScenarioWith takes the seed and the servers from s.
func simulateScenarioWith(t *testing.T, s *scenario.Scenario, options Options) {
	options.Seed, options.ServerCount, options.NodeCounts, options.EdgeCounts = s.Seed, s.Servers.Count, s.Servers.NodeCounts, s.Servers.EdgeCounts
	options.Scenario = s
	simulate(t, options, func(f *fixture) { f.verifyScenario(s) })
}

func (f *fixture) verifyScenario(s *scenario.Scenario) *check.Report {
	result, err := f.Play(f.Context(), s)
	f.requireNoError(err)
	report := result.MergeChecks()
	known := knownFailures[f.Name()]
	isWaived := (!known.needsSlowLoad || f.hasSlowLoad.Load()) && known.explainsReport(report)
	if len(report.ViolationsByRule) > 0 && !isWaived || len(result.ErrorCounts) > 0 {
		f.Errorf("%s: violations %v, errors %v\n%s", s.Name, report.ViolationsByRule, result.ErrorCounts, FormatScenario(s))
	}
	if report.Checks[check.P1] == 0 || report.Frames.Sent == 0 {
		f.Errorf("the run checked %v obligations and sent %d frames, expected some of both", report.Checks, report.Frames.Sent)
	}
	isExplained := map[check.Rule]bool{}
	for _, example := range report.Examples {
		if !isExplained[example.Rule] {
			isExplained[example.Rule] = true
			f.Logf("%s in %s at %.3f s: %s\n%s", example.Rule, example.Call, example.AtS, example.Message, strings.Join(example.Timeline, "\n"))
		}
	}
	return report
}

// simulateScenarioFile is simulateScenario for the content of a scenario file.
func simulateScenarioFile(t *testing.T, content string) {
	s, err := scenario.Parse([]byte(content))
	if err != nil {
		t.Fatal(err)
	}
	simulateScenario(t, s)
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// waitUntil fails the test unless verify returns nil within timeout.
func (f *fixture) waitUntil(timeout time.Duration, verify func() error) {
	f.Helper()
	deadline := time.Now().Add(timeout)
	for err := verify(); err != nil; err = verify() {
		if !time.Now().Before(deadline) {
			f.Fatalf("after %v: %v", timeout, err)
		}
		time.Sleep(min(100*time.Millisecond, time.Until(deadline)))
	}
}

// requireThroughout fails the test unless verify returns nil every 250 ms for duration.
func (f *fixture) requireThroughout(duration time.Duration, verify func() error) {
	f.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(250 * time.Millisecond) {
		if err := verify(); err != nil {
			f.Fatalf("after %v of %v: %v", time.Since(start), duration, err)
		}
	}
}

func (f *fixture) issueToken(server int, user string) string {
	if token, isGuest := f.guestTokens.Load(user); isGuest {
		return token.(string)
	}
	token, err := f.IssueToken(server, user)
	f.requireNoError(err)
	return token
}

func (f *fixture) newRoomClient(server int, user string) rollcallv1connect.RoomServiceClient {
	endpoint := f.GetEndpoint(server)
	return inForceRooms{rollcallv1connect.NewRoomServiceClient(cluster.BearerClient{Client: endpoint.HTTPClient, Token: f.issueToken(server, user)}, endpoint.URL), f}
}

func (f *fixture) createRoom() {
	response, err := f.newRoomClient(serverA, creatorName).CreateRoom(f.Context(), &pb.CreateRoomRequest{JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC})
	f.requireNoError(err)
	f.roomID = response.GetRoomId()
}

// readRoster returns the sorted device IDs on the roster of reader's home server.
func (f *fixture) readRoster(reader *device) ([]string, error) {
	roster, err := f.newRoomClient(reader.server, reader.user).GetRoster(f.Context(), &pb.GetRosterRequest{RoomId: f.roomID})
	var deviceIDs []string
	for _, entry := range roster.GetEntries() {
		deviceIDs = append(deviceIDs, entry.GetDeviceId())
	}
	slices.Sort(deviceIDs)
	return deviceIDs, err
}

// verifyRosters checks that members, and no others, are on their own and their servers' rosters.
func (f *fixture) verifyRosters(members ...*device) error {
	var expected []string
	for _, member := range members {
		expected = append(expected, member.id)
	}
	slices.Sort(expected)
	for _, member := range members {
		if actual, err := f.readRoster(member); err != nil || !slices.Equal(actual, expected) {
			return errors.Join(err, fmt.Errorf("the roster of server %d is %v, expected %v", member.server, actual, expected))
		}
		if actual := member.listRoster(); !slices.Equal(actual, expected) {
			return fmt.Errorf("the roster of device %s is %v, expected %v", member.id, actual, expected)
		}
	}
	return nil
}

// verifyCall checks that exactly members are in the call, and that they decrypt each other.
func (f *fixture) verifyCall(members ...*device) func() error {
	return func() error { return errors.Join(f.verifyRosters(members...), verifyMedia(members, members)) }
}

func (f *fixture) listEvents(server int, _ string) []*pb.HistoryEvent {
	f.Helper()
	events, err := f.readHistory(server)
	f.requireNoError(err)
	return events
}

func (f *fixture) readHistory(server int) (events []*pb.HistoryEvent, err error) {
	endpoint := f.GetEndpoint(server)
	admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: endpoint.HTTPClient, Token: endpoint.AdminToken}, endpoint.URL)
	for request := (&pb.ListEventsRequest{RoomId: f.roomID}); ; {
		page, err := admin.ListRoomEvents(f.Context(), request)
		events = append(events, page.GetEvents()...)
		if request.PageToken = page.GetNextPageToken(); len(request.PageToken) == 0 {
			return events, err
		}
	}
}

// countCallEvents returns the numbers of entries and of leaves in serverA's history, by device ID.
func (f *fixture) countCallEvents() (entryCounts, leaveCounts map[string]int) {
	entryCounts, leaveCounts = map[string]int{}, map[string]int{}
	for _, listed := range f.listEvents(serverA, creatorName) {
		if entry := listed.GetEvent().GetCallEntry(); entry != nil {
			entryCounts[entry.GetDeviceId()]++
		} else if leave := listed.GetEvent().GetCallLeave(); leave != nil {
			leaveCounts[leave.GetDeviceId()]++
		}
	}
	return entryCounts, leaveCounts
}

// cutServer cuts every link of server.
func (f *fixture) cutServer(server int) {
	for _, peer := range f.Servers {
		f.Network.Cut(f.Servers[server].Name, peer.Name)
	}
}

// degradeLinks applies conditions to every link of server.
func (f *fixture) degradeLinks(server int, conditions memnet.Conditions) {
	for _, peer := range f.Servers {
		f.Network.SetConditions(f.Servers[server].Name, peer.Name, conditions)
	}
}

// restartServer cuts the power, applies changeDisk unless it is nil, and starts the server again.
func (f *fixture) restartServer(server int, changeDisk func(*Server) error) {
	s := f.Servers[server]
	s.CutPower()
	if changeDisk != nil {
		f.requireNoError(changeDisk(s))
	}
	f.requireNoError(s.Start())
}

func restoreFirstCopy(s *Server) error { return s.RestoreData(0) }

// getRefusal returns the detail of a Connect error, or nil.
func getRefusal(err error) *pb.Error {
	if connectError, isFound := errors.AsType[*connect.Error](err); isFound && len(connectError.Details()) > 0 {
		detail, _ := connectError.Details()[0].Value()
		refusal, _ := detail.(*pb.Error)
		return refusal
	}
	return nil
}
