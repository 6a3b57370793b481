package test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

const (
	// proxyBytesPerSecond makes the compaction of growLog's records last over 10 s.
	proxyBytesPerSecond = 100_000
	// snapshotChunkSize is how much of a snapshot release 0.2 writes at a time.
	snapshotChunkSize = 64 << 10
	erasedUserID      = "@erased:north.test"
)

// oldFederation is two servers of an earlier release. south is the mirror of north.
type oldFederation struct {
	north, south *operator
	mediaURL     string
	rooms        []oldRooms
	// renamedRoomIDs has the rooms of growLog, by their creators.
	renamedRoomIDs map[string]string
	hasErasure     bool
}

// oldRooms is the result of one addRooms. Only north has the public room, and south shares the locked one.
type oldRooms struct{ publicID, lockedID string }

func TestStoresAndBackupsOfEarlierReleasesOpenWhole(t *testing.T) {
	t.Parallel()
	restoreBackup := func(f *oldFederation) {
		requireSuccess(f.north.t, os.RemoveAll(f.north.resolvePath("data")))
		f.north.runCommand("restore", "backup.tar")
	}
	// The mirror is down unless it is the source, so that it cannot supply what the store lacks.
	starts := map[string]func(*oldFederation){
		"store":              func(f *oldFederation) { f.startWithoutMirror() },
		"interrupted store":  func(f *oldFederation) { f.north.interruptMigration(); f.startWithoutMirror() },
		"backup":             func(f *oldFederation) { restoreBackup(f); f.startWithoutMirror() },
		"interrupted backup": func(f *oldFederation) { restoreBackup(f); f.north.interruptMigration(); f.startWithoutMirror() },
		"mirror's copy": func(f *oldFederation) {
			f.south.interruptMigration()
			requireSuccess(f.north.t, errors.Join(os.RemoveAll(f.north.resolvePath("data")), f.south.process.Start(), f.north.process.Start()))
		},
	}
	writeWith := func(commit string) func(*testing.T) *oldFederation {
		return func(t *testing.T) *oldFederation {
			f := startOldFederation(t, buildRelease(t, commit))
			f.north.runCommand("backup", "backup.tar")
			return f
		}
	}
	writers := map[string]struct {
		formatVersion int
		write         func(t *testing.T) *oldFederation
	}{
		release01:     {3, writeWith(release01)},
		format6Commit: {6, writeWith(format6Commit)},
		release04:     {7, writeWith(release04)},
		release02: {4, func(t *testing.T) *oldFederation {
			f := startOldFederation(t, buildRelease(t, release02))
			f.killDuringCompaction()
			return f
		}},
		// The first rooms have version 2, and the later ones version 3, which raises the format.
		release03: {5, func(t *testing.T) *oldFederation {
			f := startOldFederation(t, buildRelease(t, release02))
			f.killAndInstall(buildRelease(t, release03))
			requireSuccess(t, errors.Join(f.north.process.Start(), f.south.process.Start()))
			f.addRooms()
			f.north.runCommand("backup", "backup.tar")
			return f
		}},
	}
	for release, writer := range writers {
		for name, start := range starts {
			t.Run(release+"/"+name, func(t *testing.T) {
				t.Parallel()
				f := writer.write(t)
				f.killAndInstall(executable)
				f.north.requireFormat(writer.formatVersion)
				start(f)
				f.requireWhole()

				t.Log("The log that this release continues and compacts is whole too.")
				f.south.restartServer()
				for _, rooms := range f.rooms {
					requireSuccess(t, checkContains(f.north.waitForSuccess("history", rooms.lockedID, "--as", "owner"), "@remote:"))
				}
				if f.hasErasure {
					f.north.waitForSuccess("user", "erase", "--status", erasedUserID)
				}
				f.north.waitForOutput("south.test true 0", "status")
				f.north.process.Kill()
				f.north.requireFormat(store.FormatVersion)
				requireSuccess(t, errors.Join(os.RemoveAll(f.north.resolvePath("data")), f.north.process.Start()))
				f.requireWhole()
			})
		}
	}
}

func startOldFederation(t *testing.T, oldExecutable string) *oldFederation {
	authority := shell{t: t, directory: t.TempDir(), executable: oldExecutable}
	authorityKey := authority.runCommand("directory", "create")
	north, south := newOperator(t, "north.test", authority, authorityKey), newOperator(t, "south.test", authority, authorityKey)
	for _, o := range []*operator{north, south} {
		loaded, err := config.Load(o.resolvePath("rollcall.toml"))
		requireSuccess(t, err)
		authority.runCommand("directory", "set-address", loaded.ServerName, startSlowProxy(t, loaded.Federation.ListenAddress))
	}
	north.startNewServer()
	south.startNewServer()
	mediaAddress := "127.0.0.1:" + reservePort(t)
	north.startCommand("media", "--listen", mediaAddress)
	f := &oldFederation{north: north, south: south, mediaURL: "ws://" + mediaAddress, renamedRoomIDs: map[string]string{}}
	f.addRooms()
	return f
}

// startCommand runs a command until the test ends.
func (o *operator) startCommand(arguments ...string) *cluster.Process {
	process := &cluster.Process{
		Name: arguments[0], Command: append([]string{o.executable}, arguments...), LogPath: filepath.Join(o.t.TempDir(), "log"),
		Environment: []string{"ROLLCALL_CONFIG=" + o.resolvePath("rollcall.toml")},
	}
	superviseProcess(o.t, process)
	requireSuccess(o.t, process.Start())
	return process
}

// addRooms leaves ended stays, a live member, a ban, a kick, a lock, a power level and a suspension.
func (f *oldFederation) addRooms() {
	north, south := f.north, f.south
	north.waitUntilReady()
	south.waitUntilReady()
	north.waitForOutput("south.test true 0", "status")
	rooms := oldRooms{north.runCommand("room", "create", "Council", "--public", "--as", "owner"), north.runCommand("room", "create", "Board", "--public", "--as", "owner")}
	f.rooms = append(f.rooms, rooms)
	joinCall := func(o *operator, user, roomID string) *cluster.Process {
		device := o.startCommand("join", roomID, "--as", user, "--media", f.mediaURL, "--listen")
		north.waitForOutput("@"+user+":", "roster", roomID, "--as", "owner")
		return device
	}
	for _, user := range []string{"kept", "erased"} {
		requireSuccess(north.t, joinCall(north, user, rooms.publicID).Stop())
	}
	requireSuccess(north.t, joinCall(south, "remote", rooms.lockedID).Stop())
	north.runCommand("room", "join", rooms.lockedID, "--as", "kicked")
	north.runCommand("room", "kick", rooms.lockedID, "@kicked:north.test", "--as", "owner")
	north.runCommand("room", "lock", rooms.lockedID, "--as", "owner")
	north.runCommand("room", "power", rooms.lockedID, "@remote:south.test", "50", "--as", "owner")
	north.runCommand("room", "ban", rooms.publicID, "@banned:north.test", "--as", "owner")
	north.runCommand("user", "suspend", "@suspended:north.test")
	joinCall(north, "live", rooms.publicID).Kill()
	north.waitForOutput("south.test true 0", "status")
}

func (f *oldFederation) killAndInstall(installed string) {
	for _, o := range []*operator{f.north, f.south} {
		o.process.Kill()
		o.executable, o.process.Command[0] = installed, installed
	}
}

func (f *oldFederation) startWithoutMirror() {
	requireSuccess(f.north.t, f.north.process.Start())
	waitUntil(f.north.t, stepTimeout, func() error {
		_, _ = f.north.tryCommand("accept-loss", "south.test") // It fails unless the server waits.
		_, err := f.north.tryCommand("room", "show", f.rooms[0].publicID, "--as", "owner")
		return err
	})
}

// requireFormat opens a copy of the stopped server's store.
func (o *operator) requireFormat(expected int) {
	copied := o.t.TempDir()
	requireSuccess(o.t, os.CopyFS(copied, os.DirFS(o.resolvePath("data"))))
	opened, err := store.Open(store.Options{Directory: copied})
	requireSuccess(o.t, err)
	defer opened.Close()
	if actual, err := opened.ReadFormatVersion(); actual != expected {
		o.t.Fatalf("the store has format %d with error %v, expected %d", actual, err, expected)
	}
}

// interruptMigration migrates the stopped server's store on a disk that fails after each batch.
func (o *operator) interruptMigration() {
	for batchCount, isDone := 1, false; !isDone; batchCount++ {
		var isMigrating, hasSynced atomic.Bool
		disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if !isMigrating.Load() || !strings.HasSuffix(operation.Path, ".log") {
				return nil
			}
			if hasSynced.Load() {
				return errorfs.ErrInjected
			}
			hasSynced.Store(operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync)
			return nil
		}))
		opened, err := store.Open(store.Options{Directory: o.resolvePath("data"), FS: disk})
		requireSuccess(o.t, err)
		isMigrating.Store(true)
		err = opened.Migrate(time.Now())
		if isDone = err == nil; !isDone && (!errors.Is(err, errorfs.ErrInjected) || batchCount > 100) {
			o.t.Fatalf("batch %d of the migration: %v", batchCount, err)
		}
		o.t.Logf("after batch %d, Migrate returned %v", batchCount, err)
		isMigrating.Store(false)
		_ = opened.Close() // It repeats the injected error.
	}
}

// growLog adds about 700 KB of renames, each account's within its rate limit.
func (f *oldFederation) growLog() {
	var group errgroup.Group
	for userIndex := range 5 {
		user, padding := fmt.Sprint("clerk", userIndex), strings.Repeat("x", 230)
		roomID := f.north.runCommand("room", "create", "--as", user)
		rooms := rollcallv1connect.NewRoomServiceClient(cluster.BearerClient{Client: f.north.process.HTTPClient, Token: f.north.runCommand("token", user)}, f.north.url)
		f.renamedRoomIDs[user] = roomID
		group.Go(func() error {
			for remainingCount := 200; remainingCount >= 0; remainingCount-- {
				name := fmt.Sprint(user, "-", remainingCount, "-", padding)
				if _, err := rooms.SetRoomName(f.north.t.Context(), &pb.SetRoomNameRequest{RoomId: roomID, Name: name}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	requireSuccess(f.north.t, group.Wait())
	f.north.waitForOutput("south.test true 0", "status")
}

// killDuringCompaction leaves a partial snapshot in both servers' stores and in backup.tar.
func (f *oldFederation) killDuringCompaction() {
	t, north := f.north.t, f.north
	f.growLog()
	f.hasErasure = true
	north.expectFailure("", "user", "erase", erasedUserID, "--wait", "1s")
	// The second chunk follows the mirror's acknowledgement of the first.
	waitUntil(t, stepTimeout, func() error {
		requireSuccess(t, os.RemoveAll(north.resolvePath("backup.tar")))
		north.runCommand("backup", "backup.tar")
		restored := north.resolvePath("inspected")
		defer os.RemoveAll(restored)
		requireSuccess(t, store.Restore(store.Options{Directory: restored}, strings.NewReader(readFile(t, north.resolvePath("backup.tar")))))
		return checkPartialSnapshot(restored, store.OwnLog, 2)
	})
	north.process.Kill()
	f.south.process.Kill()
	for owner, o := range map[string]*operator{store.OwnLog: north, "north.test": f.south} {
		copied := t.TempDir()
		requireSuccess(t, os.CopyFS(copied, os.DirFS(o.resolvePath("data"))))
		requireSuccess(t, checkPartialSnapshot(copied, owner, 1))
	}
}

// checkPartialSnapshot requires two segments of at least chunkCount chunks in the log of owner. After one run, only the
// closed segment and an unfinished snapshot of it can be that large.
func checkPartialSnapshot(directory, owner string, chunkCount uint64) error {
	opened, err := store.Open(store.Options{Directory: directory})
	if err != nil {
		return err
	}
	logs, err := opened.ListLogs()
	large := slices.DeleteFunc(logs[owner].Segments, func(segment store.LogSegment) bool { return segment.Size < chunkCount*snapshotChunkSize })
	if len(large) != 2 {
		err = errors.Join(err, fmt.Errorf("the log of %q has the large segments %v, expected 2", owner, large))
	}
	return errors.Join(err, opened.Close())
}

func (f *oldFederation) requireWhole() {
	t, north := f.north.t, f.north
	t.Helper()
	north.waitUntilReady()
	for user, roomID := range f.renamedRoomIDs {
		requireSuccess(t, checkContains(north.waitForSuccess("room", "show", roomID, "--as", user), user+"-0-"))
	}
	north.expectFailure("suspended", "room", "create", "--as", "suspended")
	for _, rooms := range f.rooms {
		north.expectFailure("banned", "room", "join", rooms.publicID, "--as", "banned")
		for _, user := range []string{"kicked", "nonmember"} {
			north.expectFailure("invite", "room", "join", rooms.lockedID, "--as", user)
		}
		north.waitForOutput("@remote:south.test 50", "room", "show", rooms.lockedID, "--as", "owner")
		history := north.waitForSuccess("history", rooms.publicID, "--as", "owner")
		if checkContains(history, "@kept:", "@live:") != nil || strings.Contains(history, erasedUserID) == f.hasErasure {
			t.Errorf("hasErasure is %t, and the history is:\n%s", f.hasErasure, history)
		}
		// The live member's device is gone, so its restored lease must fire.
		waitUntil(t, 2*limits.LeaseDelay, func() error {
			return checkContains(strings.ToLower(north.waitForSuccess("history", rooms.publicID, "--as", "owner")), "lease_expired")
		})
	}
}

// waitForSuccess repeats a command until it exits 0, and returns its output.
func (s shell) waitForSuccess(arguments ...string) (output string) {
	s.t.Helper()
	waitUntil(s.t, stepTimeout, func() (err error) { output, err = s.tryCommand(arguments...); return err })
	return output
}

// startSlowProxy returns an address that forwards to target, at proxyBytesPerSecond in each direction.
func startSlowProxy(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	t.Cleanup(func() { listener.Close() })
	forward := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.CopyBuffer(slowWriter{destination}, struct{ io.Reader }{source}, make([]byte, 4096)) // An error ends the connection.
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			if dialed, err := net.Dial("tcp", target); err != nil {
				accepted.Close()
			} else {
				go forward(accepted, dialed)
				go forward(dialed, accepted)
			}
		}
	}()
	return listener.Addr().String()
}

type slowWriter struct{ destination io.Writer }

func (w slowWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / proxyBytesPerSecond)
	return w.destination.Write(data)
}
