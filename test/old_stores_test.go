package test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

const (
	// compactingRelease is the first release that compacts its log. It writes format 4, and previousRelease format 3.
	compactingRelease = "f104dce"
	// proxyBytesPerSecond makes the compaction of growLog's records last over 10 s.
	proxyBytesPerSecond = 100_000
	// snapshotChunkSize is how much of a snapshot compactingRelease writes at a time.
	snapshotChunkSize = 64 << 10
	erasedUserID      = "@erased:north.test"
)

// oldFederation is two servers of an earlier release. south is the mirror of north, and shares no room with it.
type oldFederation struct {
	north, south *operator
	roomID       string
	// renamedRoomIDs has the rooms of growLog, by their creators.
	renamedRoomIDs map[string]string
	hasErasure     bool
}

func TestStoresAndBackupsOfEarlierReleasesOpenWhole(t *testing.T) {
	t.Parallel()
	// The mirror is down in the first two, so that it cannot supply what they lack.
	starts := map[string]func(*testing.T, *oldFederation){
		"store": func(t *testing.T, f *oldFederation) { requireSuccess(t, f.north.process.Start()) },
		"backup": func(t *testing.T, f *oldFederation) {
			requireSuccess(t, os.RemoveAll(f.north.resolvePath("data")))
			f.north.runCommand("restore", "backup.tar")
			requireSuccess(t, f.north.process.Start())
			f.north.waitForSuccess("accept-loss", "south.test")
		},
		"mirror's copy": func(t *testing.T, f *oldFederation) {
			requireSuccess(t, errors.Join(os.RemoveAll(f.north.resolvePath("data")), f.south.process.Start(), f.north.process.Start()))
		},
	}
	for _, release := range []string{previousRelease, compactingRelease} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			oldExecutable := buildRelease(t, release)
			for name, start := range starts {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					f := startOldFederation(t, oldExecutable)
					if release == compactingRelease {
						f.killDuringCompaction()
					} else {
						f.north.runCommand("backup", "backup.tar")
					}
					for _, o := range []*operator{f.north, f.south} {
						o.process.Kill()
						o.executable, o.process.Command[0] = executable, executable
					}
					start(t, f)
					f.requireWhole()

					t.Log("The log that this release continues and compacts is whole too.")
					f.south.restartServer()
					if f.hasErasure {
						f.north.waitForSuccess("user", "erase", "--status", erasedUserID)
					}
					f.north.waitForOutput("south.test true 0", "status")
					f.north.process.Kill()
					requireSuccess(t, errors.Join(os.RemoveAll(f.north.resolvePath("data")), f.north.process.Start()))
					f.requireWhole()
				})
			}
		})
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
	north.waitUntilReady()
	north.waitForOutput("south.test true 0", "status")

	f := &oldFederation{north: north, south: south, renamedRoomIDs: map[string]string{}}
	f.roomID = north.runCommand("room", "create", "Council", "--public", "--as", "owner")
	for _, user := range []string{"kept", "erased"} {
		device, err := client.New(client.Options{ServerURL: north.url, Token: client.NewStaticToken(north.runCommand("token", user)), DeviceID: "laptop", TLSConfig: north.tlsConfig})
		requireSuccess(t, err)
		call, err := device.Join(newStepContext(t), f.roomID, client.JoinOptions{})
		requireSuccess(t, err)
		_, err = call.Leave(newStepContext(t))
		call.Close()
		requireSuccess(t, err)
	}
	north.runCommand("room", "ban", f.roomID, "@banned:north.test", "--as", "owner")
	north.runCommand("user", "suspend", "@suspended:north.test")
	north.waitForOutput("south.test true 0", "status")
	return f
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
	north.expectFailure("banned", "room", "join", f.roomID, "--as", "banned")
	north.expectFailure("suspended", "room", "create", "--as", "suspended")
	history := north.waitForSuccess("history", f.roomID, "--as", "owner")
	if !strings.Contains(history, "@kept:") || strings.Contains(history, erasedUserID) == f.hasErasure {
		t.Errorf("hasErasure is %t, and the history is:\n%s", f.hasErasure, history)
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
