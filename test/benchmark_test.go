package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// benchmarkInput is one dimension in which a server's state grows.
type benchmarkInput struct {
	name      string
	smallSize int
	add       func(f *benchmarkFixture, size int)
}

var (
	roomsInput       = benchmarkInput{"rooms", 2000, (*benchmarkFixture).addRooms}
	roomMembersInput = benchmarkInput{"room_members", 2000, (*benchmarkFixture).addRoomMembers}
	callMembersInput = benchmarkInput{"call_members", 200, (*benchmarkFixture).addCallMembers}
	callEventsInput  = benchmarkInput{"call_events", 2000, (*benchmarkFixture).addCallHistory}
	// ownRoomsInput stays below max_rooms_per_user.
	ownRoomsInput = benchmarkInput{"own_rooms", 900, func(f *benchmarkFixture, roomCount int) {
		f.runConcurrently(roomCount, func(ctx context.Context, _ int) error {
			_, err := createRoom(ctx, f.owner)
			return err
		})
	}}
)

// runAtBothSizes runs measure on a server with two mirrors, for each input and ten times that input.
func runAtBothSizes(b *testing.B, inputs []benchmarkInput, measure func(f *benchmarkFixture, size int)) {
	for _, input := range inputs {
		for _, size := range []int{input.smallSize, 10 * input.smallSize} {
			b.Run(fmt.Sprintf("%s=%d", input.name, size), func(b *testing.B) {
				f := newBenchmarkFixture(b, 3)
				input.add(f, size)
				f.waitForMirrors()
				measure(f, size)
			})
		}
	}
}

func checkCount(name string, actual, expected int) error {
	if actual != expected {
		return fmt.Errorf("the number of %s is %d, expected %d", name, actual, expected)
	}
	return nil
}

func BenchmarkRequestCreateRoom(b *testing.B) {
	runAtBothSizes(b, []benchmarkInput{roomsInput, ownRoomsInput}, func(f *benchmarkFixture, _ int) {
		f.measureLatency(nil, func(ctx context.Context) error {
			_, err := createRoom(ctx, f.owner)
			return err
		})
	})
}

func BenchmarkRequestRoster(b *testing.B) {
	measureRoster := func(f *benchmarkFixture, memberCount int) {
		f.measureLatency(nil, func(ctx context.Context) error {
			roster, err := f.owner.GetRoster(ctx, &pb.GetRosterRequest{RoomId: f.roomID})
			requireSuccess(f.b, err)
			return checkCount("members", len(roster.Entries), memberCount)
		})
	}
	runAtBothSizes(b, []benchmarkInput{callMembersInput}, measureRoster)
	runAtBothSizes(b, []benchmarkInput{callEventsInput}, func(f *benchmarkFixture, _ int) { measureRoster(f, 0) })
}

// BenchmarkRequestHistoryPage cycles through the full pages of 1,000 events.
func BenchmarkRequestHistoryPage(b *testing.B) {
	const pageSize = 1000
	runAtBothSizes(b, []benchmarkInput{callEventsInput}, func(f *benchmarkFixture, eventCount int) {
		request, pageIndex := &pb.ListEventsRequest{RoomId: f.roomID, PageSize: pageSize}, 0
		f.measureLatency(nil, func(ctx context.Context) error {
			page, err := f.owner.ListEvents(ctx, request)
			requireSuccess(f.b, err)
			request.PageToken = page.NextPageToken
			if pageIndex++; pageIndex%(eventCount/pageSize) == 0 {
				request.PageToken = nil
			}
			return checkCount("events", len(page.Events), pageSize)
		})
	})
}

// BenchmarkRequestBan bans a user who has one device in the call.
func BenchmarkRequestBan(b *testing.B) {
	runAtBothSizes(b, []benchmarkInput{callMembersInput, roomMembersInput}, func(f *benchmarkFixture, size int) {
		targetIndex := size
		f.measureLatency(func() {
			targetIndex++
			_, err := f.joinCall(formatLocalpart(targetIndex))
			requireSuccess(f.b, err)
		}, func(ctx context.Context) error {
			_, err := f.owner.BanUser(ctx, &pb.BanUserRequest{RoomId: f.roomID, UserId: f.home.FormatUserID(formatLocalpart(targetIndex))})
			return err
		})
	})
}

// BenchmarkRequestTokenCheck sends a new user's token with a request that is refused right after
// the token check, on a server that has seen every user of the input.
func BenchmarkRequestTokenCheck(b *testing.B) {
	runAtBothSizes(b, []benchmarkInput{roomMembersInput}, func(f *benchmarkFixture, userIndex int) {
		var token string
		f.measureLatency(func() {
			userIndex++
			token = f.issueToken(f.home, formatLocalpart(userIndex))
		}, func(ctx context.Context) error {
			if _, err := f.home.NewRoomClient(token).RemoveFromCall(ctx, &pb.RemoveFromCallRequest{}); connect.CodeOf(err) != connect.CodeInvalidArgument {
				return fmt.Errorf("expected invalid_argument: %w", err)
			}
			return nil
		})
	})
}

// measureStart times the home server from its start after SIGKILL and prepareDisk until it is ready.
func measureStart(f *benchmarkFixture, prepareDisk func()) {
	eventCount := f.countEvents(f.owner)
	f.measureLatency(func() {
		f.waitForMirrors()
		f.home.Kill()
		prepareDisk()
	}, f.home.Restart)
	requireSuccess(f.b, checkCount("events", f.countEvents(f.owner), eventCount))
	// A start loads only the rooms that were used in the last minute.
	status, err := f.home.NewAdminClient().GetStatus(f.b.Context(), &pb.GetStatusRequest{})
	requireSuccess(f.b, err)
	f.b.ReportMetric(float64(status.LoadedRoomCount), "loaded-rooms")
}

func BenchmarkStartAfterCrash(b *testing.B) {
	runAtBothSizes(b, []benchmarkInput{callEventsInput, roomMembersInput, roomsInput}, func(f *benchmarkFixture, _ int) {
		measureStart(f, func() {})
	})
}

func BenchmarkStartWithoutDatabase(b *testing.B) {
	runAtBothSizes(b, []benchmarkInput{callEventsInput, roomMembersInput, roomsInput}, func(f *benchmarkFixture, _ int) {
		measureStart(f, func() { requireSuccess(f.b, os.RemoveAll(f.home.Config.DataDirectory)) })
	})
}

// BenchmarkDiskGrowth reports the growth of the tables for each call event, without the write-ahead
// log, whose size is bounded.
func BenchmarkDiskGrowth(b *testing.B) {
	for _, eventCount := range []int{4000, 40_000} {
		b.Run(fmt.Sprintf("call_events=%d", eventCount), func(b *testing.B) {
			// Servers 1 and 2 are the mirrors, and of the others only server 3 is in the room.
			f := newBenchmarkFixture(b, 4)
			roles := map[string]*cluster.Server{"origin": f.home, "mirror": f.servers[1], "other": f.servers[3]}
			reader := f.newUser(roles["other"], "reader")
			_, err := reader.JoinRoom(b.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
			requireSuccess(b, err)
			for b.Loop() {
				f.addCallHistory(eventCount)
			}
			storedCount := f.countEvents(f.owner)
			waitUntil(b, stepTimeout, func() error { return checkCount("replicated events", f.countEvents(reader), storedCount) })
			f.waitForMirrors()
			for role, server := range roles {
				b.ReportMetric(float64(measureTableSize(b, server))/float64(storedCount), role+"-B/event")
			}
		})
	}
}

// measureTableSize first restarts server, which moves its write-ahead log into tables.
func measureTableSize(b *testing.B, server *cluster.Server) (size int64) {
	requireSuccess(b, server.Restart(newStepContext(b)))
	requireSuccess(b, server.Stop())
	paths, err := filepath.Glob(filepath.Join(server.Config.DataDirectory, "*.sst"))
	requireSuccess(b, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		requireSuccess(b, err)
		size += info.Size()
	}
	return size
}

func (f *benchmarkFixture) newServices(token string) *client.Services {
	services, err := client.NewServices(client.Options{ServerURL: f.home.URL, Token: client.NewStaticToken(token), TLSConfig: f.federation.NewTLSConfig()})
	requireSuccess(f.b, err)
	f.b.Cleanup(services.Close)
	return services
}

// BenchmarkRoomList times the SDK's first list of a user who has created that many rooms.
func BenchmarkRoomList(b *testing.B) {
	for _, roomCount := range []int{1000, 10_000} {
		b.Run(fmt.Sprint("rooms=", roomCount), func(b *testing.B) {
			f := newBenchmarkFixture(b, 1)
			token, err := f.home.IssueToken("clerk")
			requireSuccess(b, err)
			services := f.newServices(token)
			f.runConcurrently(roomCount, func(ctx context.Context, index int) error {
				_, err := services.Rooms.CreateRoom(ctx, &pb.CreateRoomRequest{Name: fmt.Sprint("Committee ", index)})
				return err
			})
			requireSuccess(b, f.home.Restart(b.Context()))
			for b.Loop() {
				for rooms, err := range services.WatchMyRooms(b.Context()) {
					if len(rooms) != roomCount {
						b.Fatalf("the list has %d rooms and the error %v", len(rooms), err)
					}
					break
				}
			}
		})
	}
}

// BenchmarkEventCatchUp times a backend that has missed 100,000 events.
func BenchmarkEventCatchUp(b *testing.B) {
	const deviceCount, roundCount = 1000, 50
	f := newBenchmarkFixture(b, 1)
	cursor := f.startEventIndex()
	devices, roomIDs := make([]*minimalDevice, deviceCount), make([]string, deviceCount/5)
	f.runConcurrently(len(roomIDs), func(ctx context.Context, index int) (err error) {
		roomIDs[index], err = createRoom(ctx, f.newUser(f.home, fmt.Sprint("owner", index)))
		return err
	})
	f.runWithConcurrency(deviceCount/4, deviceCount, func(_ context.Context, index int) (err error) {
		devices[index], err = f.connectDevice(formatLocalpart(index))
		for round := 0; round < roundCount && err == nil; round++ {
			if err = devices[index].joinCall(roomIDs[index%len(roomIDs)]); err == nil {
				err = devices[index].leaveCall(roomIDs[index%len(roomIDs)])
			}
		}
		return err
	})
	services := f.newServices(f.home.Secrets.AdminToken)
	for b.Loop() {
		missingCount := 2 * deviceCount * roundCount
		for response, err := range services.WatchEvents(newStepContext(b), &pb.WatchEventsRequest{Cursor: cursor}) {
			requireSuccess(b, err)
			for _, watched := range response.Events {
				missingCount -= min(len(watched.MembershipId), 1)
			}
			if missingCount <= 0 {
				break
			}
		}
		if missingCount != 0 {
			b.Fatalf("%d call events are missing", missingCount)
		}
	}
}

// startEventIndex returns the first cursor.
func (f *benchmarkFixture) startEventIndex() (cursor string) {
	for response, err := range f.newServices(f.home.Secrets.AdminToken).WatchEvents(newStepContext(f.b), nil) {
		requireSuccess(f.b, err)
		return response.Cursor
	}
	f.b.Fatal("WatchEvents has sent no response")
	return ""
}
