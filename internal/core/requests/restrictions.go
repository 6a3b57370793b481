package requests

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A restriction takes effect at once, but succeeds only when a write quorum of mirrors has it (P1). This file decides its
// answer, and restriction_kinds.go lists the restrictions.
//
// A restriction is pending from its write to its first success. The same request is a repetition while that write is pending, and this server knows
// that it has nothing left to change: findEffect tests this server's state, and restriction_peers.go whether that state may be incomplete.
// It commits nothing, and waits for the whole log, which has the write. After a success the request writes again, because the state
// alone does not show a concurrent unban or join. See journal/decisions/failures/unsaved-restrictions.md.

// maxRepetitionAge is how long a write stays pending. A caller need not repeat it, and the same request in the next meeting must also cover
// the joins that this server has not seen.
const maxRepetitionAge = time.Hour

// restriction describes one request. Its functions run in the iteration of the write, before it.
type restriction struct {
	// key has the kind of the request, its caller and its arguments.
	key []any
	// roomID is empty unless other servers can change what the request affects.
	roomID string
	// isGrant is set if stamps order the request against other servers' changes, so that a concurrent one can override it.
	isGrant bool
	// isTightening is nil for a request that is a restriction in any state.
	isTightening func() bool
	// findEffect returns nil unless the request, which was written at writtenAt, has nothing left to change. Its error is a busy one.
	findEffect func(writtenAt elapsed.Time) (*effect, error)
}

// effect is what the receipt of a repetition states.
type effect struct{ result *pb.ModerationResult }

type restrictionKey struct{}

// attachTo makes commitRequest treat the write of the returned context as r.
func (r restriction) attachTo(ctx context.Context) context.Context {
	return context.WithValue(ctx, restrictionKey{}, r)
}

// restrictionState is stored among the write values, which only grow, and outlast restarts and failovers. It is twice the elapsed
// time of the last write, plus one while that is pending. Its loss causes only a second write.
type restrictionState uint64

func (s restrictionState) getWriteTime() elapsed.Time { return elapsed.Time(s / 2) }

func (s restrictionState) isPending() bool { return s%2 == 1 }

func (s restrictionState) isRecent(now elapsed.Time) bool {
	return now < s.getWriteTime().Add(maxRepetitionAge)
}

func (r restriction) computeDigest() writeepoch.Digest {
	return sha256.Sum256(fmt.Appendf(nil, "restriction %#v", r.key))
}

// findRecentWrite returns the state of the restriction of ctx, or zero unless it was written within maxRepetitionAge. That write may have
// made the target absent, and a refusal for that would keep the caller from ever getting a success.
func findRecentWrite(ctx context.Context, s *Service) restrictionState {
	if restricted, isRestriction := ctx.Value(restrictionKey{}).(restriction); isRestriction {
		if state := restrictionState(s.rooms.Accounts.ReadWriteValue(restricted.computeDigest())); state.isRecent(s.rooms.GetElapsedTime()) {
			return state
		}
	}
	return 0
}

// commitRequest runs change in an iteration of a ready server, and waits for the receipt of the event that it returns, which may be nil.
// The receipt has missing_mirrors if ctx has a restriction that is not saved.
func (s *Service) commitRequest(ctx context.Context, change func() (*event.Event, error)) (*pb.Receipt, error) {
	restricted, isRestriction := ctx.Value(restrictionKey{}).(restriction)
	if !isRestriction {
		return s.host.Write(ctx, func(finish func(*event.Event, error)) { finish(change()) })
	}
	w := restrictionWrite{restriction: restricted, service: s, digest: restricted.computeDigest()}
	start := func(finish func(*event.Event, error)) { finish(w.execute(change)) }
	receipt, missingMirrors, err := s.host.WriteToQuorum(ctx, start)
	for errors.Is(err, errAwaitsReports) || err == nil && len(missingMirrors) == 0 && w.repeated != nil && w.hasUnheardServer {
		if err == nil {
			w.isLogSaved = true
		} else if err := s.finishRosterQueries(context.WithoutCancel(ctx), w.query); err != nil {
			return nil, err
		}
		receipt, missingMirrors, err = s.host.WriteToQuorum(ctx, start)
	}
	if err != nil || w.state == 0 {
		return receipt, err
	}
	if receipt.MissingMirrors = missingMirrors; w.repeated != nil {
		receipt.Moderation = w.repeated.result
	}
	if len(missingMirrors) == 0 {
		// A later write of the key has a higher state. The restriction is saved even if the engine has stopped.
		_ = s.host.Run(context.WithoutCancel(ctx), func() error { s.rooms.Accounts.RaiseWriteValue(w.digest, uint64(w.state)+1); return nil })
	}
	return receipt, nil
}

// restrictionWrite is one execution of a restriction.
type restrictionWrite struct {
	restriction
	service *Service
	digest  writeepoch.Digest
	// state is that of the pending write, or zero if the request is no restriction.
	state restrictionState
	// repeated is set for a repetition.
	repeated *effect
	// query is the last one of isRoomCurrent, or nil.
	query *rosterQuery
	// retriedServers has those that have left one query unanswered.
	retriedServers []string
	// hasUnheardServer is set if isRoomCurrent has skipped a server that may have the write. It skips none once isLogSaved is set.
	hasUnheardServer, isLogSaved bool
}

func (w *restrictionWrite) execute(change func() (*event.Event, error)) (committed *event.Event, err error) {
	table := w.service.rooms
	w.repeated, w.hasUnheardServer = nil, false
	previous := restrictionState(table.Accounts.ReadWriteValue(w.digest))
	if previous.isPending() && previous.isRecent(table.GetElapsedTime()) {
		if w.repeated, err = w.findRepeatedEffect(previous.getWriteTime()); w.repeated != nil || err != nil {
			w.state = previous
			return nil, err
		}
	}
	isRestriction := w.isTightening == nil || w.isTightening()
	w.state = 0
	if committed, err = change(); err == nil && isRestriction {
		w.state = 2*max(restrictionState(table.GetElapsedTime()), previous/2+1) + 1
		table.Accounts.RaiseWriteValue(w.digest, uint64(w.state))
	}
	return committed, err
}

// findRepeatedEffect returns nil unless the request repeats the write at writtenAt.
func (w *restrictionWrite) findRepeatedEffect(writtenAt elapsed.Time) (*effect, error) {
	found, err := w.findEffect(writtenAt)
	if found == nil || w.roomID == "" {
		return found, err
	}
	if isCurrent, err := w.isRoomCurrent(writtenAt); !isCurrent {
		return nil, err
	}
	return found, nil
}
