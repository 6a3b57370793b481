package test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var (
	restoreExecutables = flag.String("restore-executables", "", "comma-separated executables that restore the same log in turn")
	restoreProfilePath = flag.String("restore-profile", "", "file for a CPU profile of the first 3 s of the last restore")
)

const (
	// restoreConcurrency gives a record about three events, as on a server that is not overloaded.
	restoreConcurrency = 3
	restoreCallSize    = 4
	profileAddress     = "127.0.0.1:16060"
)

// BenchmarkRestore times a wiped server from its start until its first roster. Run it with -benchtime 3x.
func BenchmarkRestore(b *testing.B) {
	for _, input := range []benchmarkInput{
		{"devices_in_calls", 1400, (*benchmarkFixture).addSmallCalls},
		{"past_calls", 60, (*benchmarkFixture).addPastCalls},
		{"large_room", 1000, func(f *benchmarkFixture, size int) { f.addRoomMembers(size); f.addCallHistory(4 * size) }},
	} {
		for _, size := range []int{input.smallSize, 10 * input.smallSize} {
			b.Run(fmt.Sprintf("%s=%d", input.name, size), func(b *testing.B) {
				f := newBenchmarkFixture(b, 4)
				input.add(f, size)
				f.measureRestores()
			})
		}
	}
}

// addSharedRooms creates half of the rooms on other servers, and has a further server join each third.
func (f *benchmarkFixture) addSharedRooms(roomCount int) []string {
	roomIDs := make([]string, roomCount)
	f.runWithConcurrency(restoreConcurrency, roomCount, func(ctx context.Context, index int) (err error) {
		creator, peer := f.home, f.servers[1+index%(len(f.servers)-1)]
		if index%2 == 1 {
			creator = peer
		}
		if roomIDs[index], err = createRoom(ctx, f.newUser(creator, fmt.Sprint("owner", index))); err == nil && index%3 == 0 {
			_, err = f.newUser(f.servers[len(f.servers)-1], formatLocalpart(index)).JoinRoom(ctx, &pb.JoinRoomRequest{RoomId: roomIDs[index]})
		}
		return err
	})
	return roomIDs
}

// addSmallCalls joins devices that stay, in an order that alternates between the rooms. Each fifth device joins twice.
func (f *benchmarkFixture) addSmallCalls(deviceCount int) {
	roomIDs := f.addSharedRooms(deviceCount / restoreCallSize)
	f.runWithConcurrency(restoreConcurrency, deviceCount, func(_ context.Context, index int) error {
		device, err := f.connectDevice(formatLocalpart(index))
		roomID := roomIDs[index*7919%len(roomIDs)]
		if err == nil && index%5 == 0 {
			err = device.joinCall(roomID)
		}
		if err != nil {
			return err
		}
		return device.joinCall(roomID)
	})
}

// addPastCalls has each room visited by restoreCallSize devices, between which all other rooms are visited.
func (f *benchmarkFixture) addPastCalls(roomCount int) {
	roomIDs := f.addSharedRooms(roomCount)
	f.runWithConcurrency(restoreConcurrency, restoreCallSize, func(_ context.Context, index int) error {
		device, err := f.connectDevice(formatLocalpart(index))
		for offset := 0; err == nil && offset < roomCount; offset++ {
			roomID := roomIDs[(offset+index*roomCount/restoreCallSize)%roomCount]
			err = cmp.Or(device.joinCall(roomID), device.leaveCall(roomID))
		}
		return err
	})
}

func (f *benchmarkFixture) countDevices() int {
	status, err := f.home.NewAdminClient().GetStatus(f.b.Context(), &pb.GetStatusRequest{})
	requireSuccess(f.b, err)
	return int(status.DeviceCount)
}

var replayEndPattern = regexp.MustCompile(`time=(\S+) .*recovery from mirrors ended.* record_count=(\d+)`)

// measureRestores logs each restore, and reports the last executable's median.
func (f *benchmarkFixture) measureRestores() {
	executables := strings.Split(cmp.Or(*restoreExecutables, executable), ",")
	if *restoreProfilePath != "" {
		f.home.Config.Debug.PprofAddress = profileAddress
		requireSuccess(f.b, f.home.WriteConfig())
	}
	eventCount, deviceCount := f.countEvents(f.owner), f.countDevices()
	var rates []float64
	for f.b.Loop() {
		for index, path := range executables {
			f.waitForMirrors()
			f.home.Kill()
			requireSuccess(f.b, cmp.Or(os.RemoveAll(f.home.Config.DataDirectory), os.Remove(f.home.LogPath)))
			f.home.Command[0] = path
			startedAt := time.Now()
			requireSuccess(f.b, f.home.Start())
			profileErrors := make(chan error, 1)
			go func() { profileErrors <- saveRestoreProfile(f.b.Context()) }()
			waitUntil(f.b, stepTimeout, func() error {
				_, err := f.owner.GetRoster(f.b.Context(), &pb.GetRosterRequest{RoomId: f.roomID})
				return err
			})
			rosterDelay := time.Since(startedAt)
			log, err := os.ReadFile(f.home.LogPath)
			requireSuccess(f.b, cmp.Or(err, checkCount("devices", f.countDevices(), deviceCount), checkCount("events", f.countEvents(f.owner), eventCount), <-profileErrors))
			fields := replayEndPattern.FindStringSubmatch(string(log))
			replayedAt, timeErr := time.Parse(time.RFC3339Nano, fields[1])
			recordCount, countErr := strconv.Atoi(fields[2])
			requireSuccess(f.b, cmp.Or(timeErr, countErr))
			replayDuration := replayedAt.Sub(startedAt)
			fmt.Printf("%s: %d records replayed after %d ms, first roster after %d ms\n", path, recordCount, replayDuration.Milliseconds(), rosterDelay.Milliseconds())
			if index == len(executables)-1 {
				rates = append(rates, float64(recordCount)/replayDuration.Seconds())
			}
		}
	}
	slices.Sort(rates)
	f.b.ReportMetric(rates[len(rates)/2], "records/s")
}

// saveRestoreProfile does nothing without -restore-profile.
func saveRestoreProfile(ctx context.Context) error {
	for *restoreProfilePath != "" && ctx.Err() == nil {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+profileAddress+"/debug/pprof/profile?seconds=3", nil)
		if response, err := http.DefaultClient.Do(request); err == nil {
			profile, err := io.ReadAll(response.Body)
			return cmp.Or(err, response.Body.Close(), os.WriteFile(*restoreProfilePath, profile, 0o600))
		}
		time.Sleep(5 * time.Millisecond)
	}
	return ctx.Err()
}
