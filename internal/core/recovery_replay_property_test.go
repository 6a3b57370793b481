package core

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// recordRandomLog returns the log of server a. It has so many idle rooms that a replay unloads and reloads the busy ones.
func (f *testFederation) recordRandomLog(random *rand.Rand) (records [][]byte) {
	const busyRoomCount, stepCount, idleRoomsPerStep = 12, 300, 8
	a, ctx := f.servers["a"], context.Background()
	a.observeLogRecord = func(payload []byte) { records = append(records, payload) }
	a.limits.MaxRoomsPerUser = stepCount*idleRoomsPerStep + busyRoomCount
	f.servers["b"].limits.MaxRoomsPerUser = busyRoomCount
	f.setRetention(nil)
	var roomIDs []string
	for index := range busyRoomCount {
		roomIDs = append(roomIDs, f.servers[abc[index%2]].createRoom())
	}
	var devices []*testDevice
	for step := range stepCount {
		for range idleRoomsPerStep {
			a.createRoom()
		}
		roomIndex, user := random.IntN(busyRoomCount), fmt.Sprint("u", random.IntN(12))
		roomID, creator, userID := roomIDs[roomIndex], f.servers[abc[roomIndex%2]], a.getUserID(user)
		ownerID := creator.getUserID("owner")
		// A refused request adds nothing to the log, or only its write value.
		switch random.IntN(14) {
		case 0, 1, 2:
			if a.engine.stage(func() error { return a.engine.accounts.CheckAccess(userID, "") }) == nil {
				devices = append(devices, a.joinWithDecisionTime(user, roomID))
			}
		case 3, 4, 5:
			if len(devices) > 0 {
				index := random.IntN(len(devices))
				devices[index].stopKeepAlives()
				if random.IntN(3) > 0 {
					_ = devices[index].request(&pb.ClientMessage{RequestId: 2, Body: &pb.ClientMessage_Leave{Leave: &pb.Leave{RoomId: devices[index].roomID, PublicKey: devices[index].publicKey}}})
				}
				devices = slices.Delete(devices, index, index+1)
			}
		case 6:
			_, _ = a.engine.JoinRoom(ctx, roomID, userID)
		case 7:
			actions := []requests.MemberAction{requests.ActionBan, requests.ActionUnban, requests.ActionLeave, requests.ActionInvite}
			_, _ = creator.engine.ChangeMember(ctx, roomID, ownerID, userID, actions[random.IntN(len(actions))], "")
		case 8:
			_, _ = creator.engine.RemoveFromCall(ctx, roomID, ownerID, userID, "")
		case 9:
			_, _ = creator.engine.SetJoinRule(ctx, roomID, ownerID, []pb.JoinRule{pb.JoinRule_JOIN_RULE_INVITE, pb.JoinRule_JOIN_RULE_PUBLIC, pb.JoinRule_JOIN_RULE_PUBLIC}[random.IntN(3)])
		case 10:
			a.setAccess(userID, random.IntN(3) == 0)
		case 11:
			_, _ = a.engine.EraseUser(ctx, []string{userID}, 0)
		default:
			digest, value := writeepoch.Digest{byte(random.IntN(8))}, random.Uint64N(100)
			must(0, a.engine.update(func() error { a.engine.accounts.RaiseWriteValue(digest, value); return nil }))
		}
		if step == stepCount/2 {
			f.servers["b"].rotateKey()
		}
		time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
	}
	a.joinWithDecisionTime("last", a.createRoom())
	a.crash()
	f.servers["b"].crash()
	return records
}

// replaySerially applies each record in a batch of its own, reads everything on the event loop, and unloads no room.
func replaySerially(e *Engine, payloads ...[]byte) error {
	decoder := must(startDecoder(payloads, e.loop.ElapsedClock, e.options.Clock.Now()))
	decoder.worker.Wait()
	for _, record := range decoder.records {
		must(0, e.updateWhenIdle(context.Background(), writeLane, func() error {
			for _, logged := range record.WriteValues {
				must(e.loop.GetStore().RaiseWriteValue(e.loop.GetWrites, writeepoch.Digest(logged.Digest), logged.Value))
			}
			defer e.loop.ApplyWrites()
			return e.runIteration(func() error { return e.rooms.ApplyRecord(record) })
		}))
	}
	return decoder.err
}

// restoreRows returns the rows of an empty store after one run for each element of runs, which has that run's calls of replay.
// No virtual time passes.
func (f *testFederation) restoreRows(replay func(*Engine, ...[]byte) error, runs [][][][]byte) map[string][]byte {
	disk := vfs.NewMem()
	for _, calls := range runs {
		opened := must(store.Open(store.Options{Directory: "/data", FS: disk}))
		e := must(New(Options{
			ElapsedClock: elapsed.NewSource(elapsed.Boot{}).StartClock(must(opened.ReadElapsedCheckpoint()), f.clock.Now()),
			ServerName:   "a", Directory: f.holder, Store: opened, Mirror: absentMirror{}, StartedAt: f.clock.Now(),
			Limits: testLimits, Clock: f.clock, Logger: slog.New(slog.DiscardHandler), Metrics: NewMetrics(nil),
			RequireLink: func(string) func() { return func() {} },
		}))
		for _, payloads := range calls {
			must(0, replay(e, payloads...))
		}
		synctest.Wait()
		e.Close()
		must(0, opened.Sync())
		must(0, opened.Close())
	}
	database := must(pebble.Open("/data", &pebble.Options{FS: disk, ReadOnly: true, Logger: silentPebbleLogger{}}))
	defer database.Close()
	iterator, rows := must(database.NewIter(nil)), make(map[string][]byte)
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		switch key := string(iterator.Key()); {
		case key[0] == 'a': // It marks a loaded room.
		case strings.HasPrefix(key, "N/purge-scope/"): // Each batch has its own, under a random ID.
		case key == "v/elapsed" || key == "v/purge": // They have random IDs.
			rows[key] = []byte{}
		default:
			rows[key] = append([]byte{}, iterator.Value()...)
		}
	}
	return rows
}

type silentPebbleLogger struct{ pebble.Logger }

func (silentPebbleLogger) Infof(string, ...any) {}

func TestReplayRestoresTheRowsOfASerialReplay(t *testing.T) {
	slow.SkipIfShort(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runFederation(t, abc[:2], func(f *testFederation) {
				random := rand.New(rand.NewPCG(seed, 0))
				records := f.recordRandomLog(random)
				// An interruption repeats the records that were applied, but not yet stored in the log.
				storedCount := random.IntN(len(records) / 2)
				appliedCount := storedCount + random.IntN(len(records)/4)
				for name, runs := range map[string][][][][]byte{
					"one call":     {{records}},
					"interruption": {{records[:storedCount], records[storedCount:appliedCount]}, {records[storedCount:]}},
				} {
					actual, expected := f.restoreRows((*Engine).Replay, runs), f.restoreRows(replaySerially, runs)
					keys := slices.AppendSeq(slices.Collect(maps.Keys(actual)), maps.Keys(expected))
					for _, prefix := range []string{"e", "l", "t", "j", "y", "x", "z", "d", "v/write/"} {
						if !slices.ContainsFunc(keys, func(key string) bool { return strings.HasPrefix(key, prefix) }) {
							f.t.Errorf("%s: no row has the prefix %q, so the log lacks a kind of record", name, prefix)
						}
					}
					for _, key := range keys {
						if (actual[key] == nil) != (expected[key] == nil) || !bytes.Equal(actual[key], expected[key]) {
							f.t.Fatalf("%s: row %q is %q, expected %q", name, key, actual[key], expected[key])
						}
					}
				}
			})
		})
	}
}
