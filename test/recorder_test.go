package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const ghostLimit = 5 * time.Second // P3

// recorder keeps what devices send and receive. It shares no code with the benchmark's checker, so
// that one mistake cannot hide a violation from both.
type recorder struct {
	*testing.T
	roomID string

	mutex     sync.Mutex
	receipts  []client.Receipt
	frames    []timed[client.Frame]
	additions []timed[client.MembershipID]
	// keys has every key that a membership received, and leftAt the acknowledgement of its hang-up.
	keys   map[client.MembershipID][]client.Key
	leftAt map[client.MembershipID]time.Time
}

type timed[Value any] struct {
	at    time.Time
	value Value
}

func (r *recorder) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

// stayInCall joins, sends frames until ctx ends, and hangs up.
func (r *recorder) stayInCall(ctx context.Context, server *cluster.Server, user string) error {
	device, err := server.NewDevice(user, "laptop")
	if err != nil {
		return err
	}
	var id client.MembershipID
	hasLeft := map[client.MembershipID]bool{}
	call, err := device.Join(newStepContext(r), r.roomID, client.JoinOptions{IsSender: true, Observer: &client.Observer{
		SnapshotApplied:  func(own client.MembershipID, _ int) { id = own },
		JoinAcknowledged: func(receipt client.Receipt) { r.update(func() { r.receipts = append(r.receipts, receipt) }) },
		KeyReceived:      func(key client.Key) { r.update(func() { r.keys[id] = append(r.keys[id], key) }) },
		MembershipEnded: func(_ client.MembershipID, reason pb.LeaveReason) {
			if reason != pb.LeaveReason_LEAVE_REASON_HANG_UP {
				r.Errorf("P6: %s lost its membership: %v", user, reason)
			}
		},
		RosterChanged: func(change client.RosterChange) {
			if change.Kind == client.MemberAdded {
				r.update(func() { r.additions = append(r.additions, timed[client.MembershipID]{time.Now(), change.Member.ID}) })
				if hasLeft[change.Member.ID] {
					r.Errorf("P3: %s returned to the roster of %s", change.Member.UserID, user)
				}
			}
			hasLeft[change.Member.ID] = change.Reason == pb.LeaveReason_LEAVE_REASON_HANG_UP
		},
	}})
	if err != nil {
		return err
	}
	defer call.Close()
	for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		sentAt := time.Now()
		if frame, err := call.Encrypt([]byte(user)); err == nil {
			r.update(func() { r.frames = append(r.frames, timed[client.Frame]{sentAt, frame}) })
		}
	}
	receipt, err := call.Leave(newStepContext(r))
	if err == nil {
		r.update(func() { r.receipts, r.leftAt[receipt.MembershipID] = append(r.receipts, receipt), time.Now() })
	}
	return err
}

func (r *recorder) checkLockout() {
	decryptedCount, refusedCount := 0, 0
	for id, leftAt := range r.leftAt {
		for _, key := range r.keys[id] {
			for _, frame := range r.frames {
				if frame.value.Sender != key.Sender {
					continue
				}
				_, err := key.Decrypt(frame.value.Data)
				switch delay := frame.at.Sub(leftAt); {
				case err == nil && delay > lockoutLimit:
					r.Fatalf("P4: membership %v decrypts a frame from %v after its leave", id, delay)
				case err == nil:
					decryptedCount++
				case delay > lockoutLimit:
					refusedCount++
				}
			}
		}
	}
	if r.Logf("kept keys decrypted %d frames, and failed on %d late ones", decryptedCount, refusedCount); decryptedCount == 0 || refusedCount == 0 {
		r.Error("expected both counts to be positive")
	}
}

func (r *recorder) checkGhosts() {
	for _, addition := range r.additions {
		if leftAt, hasLeft := r.leftAt[addition.value]; hasLeft && addition.at.Sub(leftAt) > ghostLimit {
			r.Errorf("P3: membership %v was added %v after its leave", addition.value, addition.at.Sub(leftAt))
		}
	}
}

func (r *recorder) checkHistory(server *cluster.Server) error {
	isStored := map[string]bool{}
	for request := (&pb.ListEventsRequest{RoomId: r.roomID}); ; {
		page, err := server.NewAdminClient().ListRoomEvents(r.Context(), request)
		if err != nil {
			return err
		}
		for _, listed := range page.GetEvents() {
			isStored[string(listed.GetEventId())] = true
		}
		if request.PageToken = page.GetNextPageToken(); len(request.PageToken) == 0 {
			break
		}
	}
	for _, receipt := range r.receipts {
		if !isStored[string(receipt.EventID)] {
			return fmt.Errorf("P1: %s lacks the acknowledged event %+v", server.Name, receipt)
		}
	}
	return nil
}

func TestRecordedChurnThroughRollbackAndWipes(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 4).Servers
	r := &recorder{T: t, keys: map[client.MembershipID][]client.Key{}, leftAt: map[client.MembershipID]time.Time{}}
	r.roomID = newServerShell(t, servers[0]).runCommand("room", "create", "Recorded", "--public", "--as", "owner")

	var devices sync.WaitGroup
	defer devices.Wait()
	running, stopDevices := context.WithCancel(t.Context())
	defer stopDevices()
	stayInCall := func(duration time.Duration, server *cluster.Server, user string) {
		ctx, cancel := context.WithTimeout(running, duration)
		defer cancel()
		if err := r.stayInCall(ctx, server, user); err != nil {
			t.Errorf("%s on %s: %v", user, server.Name, err)
		}
	}
	for index, server := range servers {
		devices.Go(func() { stayInCall(time.Hour, server, "resident") })
		for visitor := range 3 {
			devices.Go(func() {
				for random := rand.New(rand.NewPCG(uint64(index), uint64(visitor))); running.Err() == nil; { //nolint:gosec // It draws a workload.
					stayInCall(time.Duration(random.ExpFloat64()*float64(3*time.Second)), server, fmt.Sprint("visitor", visitor))
				}
			})
		}
	}

	replaceDisk := func(server *cluster.Server, copyDirectory string) {
		time.Sleep(6 * time.Second)
		server.Kill()
		requireSuccess(t, os.RemoveAll(server.Config.DataDirectory))
		if copyDirectory != "" {
			requireSuccess(t, os.Rename(copyDirectory, server.Config.DataDirectory))
		}
		requireSuccess(t, server.Restart(newStepContext(t)))
	}
	time.Sleep(3 * time.Second)
	copyDirectory := filepath.Join(t.TempDir(), "data")
	servers[1].Kill()
	requireSuccess(t, os.CopyFS(copyDirectory, os.DirFS(servers[1].Config.DataDirectory)))
	requireSuccess(t, servers[1].Restart(newStepContext(t)))
	replaceDisk(servers[1], copyDirectory)
	replaceDisk(servers[0], "")
	replaceDisk(servers[3], "")
	time.Sleep(6 * time.Second)
	stopDevices()
	devices.Wait()

	t.Logf("recorded %d receipts, %d frames and %d roster additions", len(r.receipts), len(r.frames), len(r.additions))
	for _, server := range servers {
		waitUntil(t, convergenceLimit, func() error { return r.checkHistory(server) })
	}
	r.checkLockout()
	r.checkGhosts()
}
