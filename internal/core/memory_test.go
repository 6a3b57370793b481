package core

import (
	"context"
	"crypto/rand"
	"runtime"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/rooms"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// addDepartedUsers has userCount new users join and leave the call, one after another.
func (s *testServer) addDepartedUsers(roomID string, userCount int) {
	for range userCount {
		device := s.join(rand.Text(), roomID)
		time.Sleep(time.Millisecond)
		device.leave()
		time.Sleep(time.Millisecond)
		device.session.Close()
	}
}

func readLiveHeapSize() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties every sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// measureEngineHeap returns the bytes that an engine and its edge retain for roomCount running
// calls, each of which userCount users have left.
func measureEngineHeap(t *testing.T, roomCount, userCount int) int {
	var server *testServer
	var remainingDevices []*testDevice
	runFederation(t, []string{"a"}, func(f *testFederation) {
		server = f.servers["a"]
		for range roomCount {
			owner := rand.Text()
			roomID, _, err := server.engine.CreateRoom(context.Background(), server.getUserID(owner), "", pb.JoinRule_JOIN_RULE_PUBLIC, 0)
			remainingDevices = append(remainingDevices, server.join(owner, must(roomID, err)))
			server.addDepartedUsers(roomID, userCount)
		}
		time.Sleep(rooms.IdleTimeout / 2)
	})
	if loadedCount := len(server.engine.rooms.Loaded); loadedCount != roomCount {
		t.Fatalf("%d rooms are loaded, expected %d", loadedCount, roomCount)
	}
	for _, device := range remainingDevices {
		device.additions = nil // The engine refers to the device, which records every user.
	}
	// The store is in both readings, because its disk is in memory.
	defer runtime.KeepAlive(server.engine.options.Store)
	defer runtime.KeepAlive(server)
	totalSize := readLiveHeapSize()
	server.engine, server.edge = nil, nil
	return totalSize - readLiveHeapSize()
}

func TestLiveHeapDoesNotGrowWithHistory(t *testing.T) {
	slow.SkipIfShort(t)
	// A resident graph takes about 300 bytes for each user. Its page tables take 6 to 12.
	const shortCount, longCount, maxSizePerUser = 500, 5000, 30
	for _, roomCount := range []int{1, 50} {
		shortSize, longSize := measureEngineHeap(t, roomCount, shortCount/roomCount), measureEngineHeap(t, roomCount, longCount/roomCount)
		sizePerUser := (longSize - shortSize) / (longCount - shortCount)
		t.Logf("%d rooms: %d bytes after %d users, %d bytes after %d", roomCount, shortSize, shortCount, longSize, longCount)
		if longSize < 1000*roomCount {
			t.Fatal("the engine is still reachable in the second reading")
		}
		if sizePerUser > maxSizePerUser {
			t.Errorf("%d rooms: each departed user retains %d bytes, expected at most %d", roomCount, sizePerUser, maxSizePerUser)
		}
	}
}
