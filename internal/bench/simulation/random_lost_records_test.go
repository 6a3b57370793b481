package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// lostBranch writes bans and suspensions on nodes 0 and 1, loses them with a disk, and returns them in a random way.
type lostBranch struct {
	*nodeFixture
	random *rand.Rand
	// holder keeps its disk. other goes back to a snapshot or is lost.
	holder, other *Server
	// isExcluded has the last acknowledged decision on each user. Those whose names begin with "s" are suspended, the others banned.
	isExcluded map[string]bool
	// failedUser has an exclusion that no quorum stored, or is empty.
	failedUser      string
	areMirrorsAway  bool
	mirrorsReturnAt time.Duration
}

func (b *lostBranch) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(b.random.Int64N(int64(limit)))
}

func (b *lostBranch) newRooms(via *Server, user string) rollcallv1connect.RoomServiceClient {
	return inForceRooms{rollcallv1connect.NewRoomServiceClient(cluster.BearerClient{Client: via.httpClient, Token: b.issueToken(serverA, user)}, via.URL), b.fixture}
}

func (b *lostBranch) requestDecision(ctx context.Context, via *Server, user string, isExcluded bool) (err error) {
	switch userID := b.formatUserID(serverA, user); {
	case user[0] == 's':
		_, err = inForceAdmin{newNodeAdmin(via), b.fixture}.SetAccess(ctx, &pb.SetAccessRequest{UserId: userID, IsDenied: isExcluded})
	case isExcluded:
		_, err = b.newRooms(via, creatorName).BanUser(ctx, &pb.BanUserRequest{RoomId: b.roomID, UserId: userID})
	default:
		_, err = b.newRooms(via, creatorName).UnbanUser(ctx, &pb.UnbanUserRequest{RoomId: b.roomID, UserId: userID})
	}
	return err
}

func (b *lostBranch) decide(via *Server, user string, isExcluded bool) {
	b.Helper()
	b.requireNoError(b.requestDecision(b.Context(), via, user, isExcluded))
	b.isExcluded[user] = isExcluded
}

func (b *lostBranch) joinRoom(via *Server, user string) error {
	ctx, cancel := context.WithTimeout(b.Context(), 3*time.Second)
	defer cancel()
	_, err := b.newRooms(via, user).JoinRoom(ctx, &pb.JoinRoomRequest{RoomId: b.roomID})
	return err
}

// writeBranch leaves "flipped" and "sflipped" excluded both before and after the branch, and "lifted" admitted both before and after.
func (b *lostBranch) writeBranch() {
	leader := b.nodes[0]
	b.decide(leader, "flipped", true)
	b.decide(leader, "sflipped", true)
	b.requireNoError(b.joinRoom(leader, "lifted"))
	b.nodes[2].CutPower()
	time.Sleep(10 * time.Second)
	b.requireNoError(b.other.CopyData(0))
	if b.areMirrorsAway && b.random.IntN(2) == 0 {
		b.setMirrorsCut()
	}
	b.decide(leader, "flipped", false)
	b.decide(leader, "sflipped", false)
	b.decide(leader, "lifted", true)
	for range b.random.IntN(6) {
		user := fmt.Sprint([]string{"user", "suspended"}[b.random.IntN(2)], b.random.IntN(2))
		b.decide(leader, user, !b.isExcluded[user])
		time.Sleep(b.drawDuration(200 * time.Millisecond))
	}
	b.decide(leader, "lifted", false)
	b.requireNoError(b.joinRoom(leader, "lifted"))
	b.decide(leader, "flipped", true)
	b.decide(leader, "sflipped", true)
	time.Sleep(300 * time.Millisecond) // The holder can then prove a rollback.
	b.decide(leader, []string{"last", "slast"}[b.random.IntN(2)], true)
	if b.holder == leader && b.random.IntN(2) == 0 {
		b.other.CutPower()
		ctx, cancel := context.WithTimeout(b.Context(), 400*time.Millisecond)
		defer cancel()
		if b.failedUser = []string{"failed", "sfailed"}[b.random.IntN(2)]; b.requestDecision(ctx, leader, b.failedUser, true) == nil {
			b.Fatal("a decision is acknowledged without a majority")
		}
	} else if b.random.IntN(2) == 0 {
		time.Sleep(b.drawDuration(200 * time.Millisecond))
	}
	b.holder.CutPower()
	b.other.CutPower()
	if b.areMirrorsAway {
		b.setMirrorsCut()
	}
}

func (b *lostBranch) setMirrorsCut() {
	for _, cutNode := range b.nodes {
		b.Network.Cut(cutNode.Name, b.Servers[serverB].Name)
		b.Network.Cut(cutNode.Name, b.Servers[serverC].Name)
	}
}

func (b *lostBranch) startServing(started *Server) {
	if b.areMirrorsAway {
		b.overrideWait(started)
	}
	b.requireNoError(started.WaitUntilReady(30 * time.Second))
}

// returnAfterRollback returns a member that joined the call while the branch was lost.
func (b *lostBranch) returnAfterRollback() *device {
	b.requireNoError(errors.Join(b.other.RestoreData(0), b.other.Start(), b.nodes[2].Start()))
	b.startServing(b.nodes[2])
	member := b.joinNode(2, "lifted")
	time.AfterFunc(b.mirrorsReturnAt, b.Network.HealAll)
	time.Sleep(b.drawDuration(10 * time.Second))
	b.requireNoError(b.holder.Start())
	return member
}

func (b *lostBranch) detachHolder() {
	opened, err := store.Open(store.Options{Directory: b.holder.identity.Config.DataDirectory, FS: b.holder.files})
	b.requireNoError(err)
	b.requireNoError(errors.Join(node.Detach(opened, true), opened.Close(), b.other.WipeData(), b.nodes[2].WipeData()))
	b.requireNoError(errors.Join(b.nodes[0].Start(), b.nodes[1].Start(), b.nodes[2].Start()))
	b.startServing(b.nodes[2])
	time.AfterFunc(b.mirrorsReturnAt, b.Network.HealAll)
}

// attemptJoins fails the test if one of users enters the room before stop is called.
func (b *lostBranch) attemptJoins(users ...string) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var attempts sync.WaitGroup
	for _, user := range users {
		attempts.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				if b.joinRoom(b.nodes[2], user) == nil {
					b.Errorf("%s has joined the room by a decision that the same records reverse", user)
					return
				}
			}
		})
	}
	return func() { cancel(); attempts.Wait() }
}

// requireExclusions requires that no excluded user can join. If isFinal, every other user must be able to.
func (b *lostBranch) requireExclusions(isFinal bool) {
	b.Helper()
	for user, isExcluded := range b.isExcluded {
		if !isExcluded && !isFinal {
			continue
		}
		err := b.joinRoom(b.nodes[2], user)
		if isForbidden := getRefusal(err).GetCode() == pb.ErrorCode_ERROR_CODE_FORBIDDEN; isExcluded == (err == nil) || isFinal && isExcluded != isForbidden {
			b.Errorf("the join of %s returned %v, and the last acknowledged decision has isExcluded %t", user, err, isExcluded)
		}
	}
}

func (b *lostBranch) isBannedOrSuspended(user string) bool {
	userID := b.formatUserID(serverA, user)
	listed, err := newNodeAdmin(b.nodes[2]).ListDenials(b.Context(), &pb.ListDenialsRequest{})
	b.requireNoError(err)
	return b.verifyBan(serverA, creatorName, userID)() == nil || slices.ContainsFunc(listed.Denials, func(denial *pb.AccessDenial) bool { return denial.UserId == userID })
}

// No prefix of the returned records takes effect, no acknowledged exclusion is ignored, and no uncommitted one applies by itself.
func TestLostBranchSchedules(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+2*(*seedCount); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			simulateNodesWith(t, Options{Seed: seed}, func(f *nodeFixture) {
				b := &lostBranch{nodeFixture: f, random: rand.New(rand.NewPCG(uint64(seed), 3)), isExcluded: map[string]bool{}}
				holderIndex := b.random.IntN(2)
				b.holder, b.other, b.areMirrorsAway = f.nodes[holderIndex], f.nodes[1-holderIndex], b.random.IntN(4) > 0
				b.mirrorsReturnAt = []time.Duration{b.drawDuration(20 * time.Second), time.Hour}[b.random.IntN(2)]
				b.writeBranch()
				stopAttempts := b.attemptJoins("flipped", "sflipped")
				defer stopAttempts()
				var member *device
				if b.random.IntN(3) > 0 {
					member = b.returnAfterRollback()
				} else {
					b.detachHolder()
				}
				time.Sleep(35 * time.Second)
				b.requireExclusions(false)
				action := pb.QuarantineAction_QUARANTINE_ACTION_APPLY
				if b.failedUser != "" {
					if b.isBannedOrSuspended(b.failedUser) {
						f.Errorf("the failed exclusion of %s has applied by itself", b.failedUser)
					}
					action, b.isExcluded[b.failedUser] = pb.QuarantineAction_QUARANTINE_ACTION_DISCARD, false
				}
				f.resolveQuarantine(action)
				time.Sleep(10 * time.Second)
				b.requireExclusions(true)
				if member != nil {
					f.requireSameMembership(member)
				}
			})
		})
	}
}

// P6: no machine measures the reboot, and the lost removals are closer to each other than a join's request is to its admission.
func TestRemovalsThatReturnFromALostBranchEndNoLaterJoin(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		b := &lostBranch{nodeFixture: f, holder: f.nodes[1], other: f.nodes[0], areMirrorsAway: true}
		f.nodes[2].CutPower()
		time.Sleep(10 * time.Second)
		f.requireNoError(b.other.CopyData(0))
		b.setMirrorsCut()
		time.Sleep(5 * time.Second)
		var requests sync.WaitGroup
		for range 100 {
			requests.Go(func() {
				if _, err := b.newRooms(b.other, creatorName).EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID}); err != nil {
					f.Errorf("EndCall returned %v", err)
				}
			})
			time.Sleep(30 * time.Millisecond)
		}
		requests.Wait()
		time.Sleep(300 * time.Millisecond)
		b.holder.CutPower()
		b.other.CutPower()
		f.requireNoError(errors.Join(b.other.RestoreData(0), b.other.Start(), f.nodes[2].Start()))
		b.startServing(f.nodes[2])
		var members []*device
		for index := range 5 {
			members = append(members, f.joinNode(2, fmt.Sprint("joiner", index)))
		}
		f.requireNoError(b.holder.Start())
		time.Sleep(10 * time.Second)
		f.requireSameMembership(members...)
	})
}
