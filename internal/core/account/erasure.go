package account

import (
	"log/slog"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/retention"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// MaxErasureCountPerOrigin bounds the users of one other server whose erasures this server keeps. It confirms no further one.
const MaxErasureCountPerOrigin = 100_000

type erasureKey struct {
	origin string
	user   retention.UserHash
}

func getErasureKey(erasure *pb.Erasure) erasureKey {
	return erasureKey{erasure.Origin, retention.UserHash(erasure.UserHash)}
}

// ErasureOptions are the dependencies of Erasures.
type ErasureOptions struct {
	ServerName  string
	Directory   *directory.Holder
	Replication *replication.Machine
	Pipeline    *commit.Pipeline
	Logger      *slog.Logger
}

// Erasures tracks the requests that every server delete the call events that a user sent before a given time. It sends this
// server's requests and collects their confirmations; package retention deletes. It keeps every erasure permanently,
// because a server that has not erased the events can send them again.
type Erasures struct {
	options ErasureOptions
	byKey   map[erasureKey]*pb.Erasure
	// pending has a copy of each erasure that is not done. The copy is replaced whenever the erasure must be
	// repeated, so that FinishErasure can detect that by comparing pointers.
	pending map[erasureKey]*pb.Erasure
	// repeating has the erasures that may have a RepeatAtElapsedUs.
	repeating map[erasureKey]struct{}
	// latestBeforeMs is the greatest BeforeMs among the erasures of each origin. No erasure covers a later event,
	// so ObserveEvent need not hash its sender.
	latestBeforeMs map[string]int64
	// countsByOrigin counts the keys of byKey, and deferredCounts those of deferred.
	countsByOrigin, deferredCounts map[string]int
	// refusedOrigins have exceeded MaxErasureCountPerOrigin in this run.
	refusedOrigins map[string]bool
	// deferred has, for each user, the request with the greatest BeforeMs that arrived before MarkReplayed.
	deferred    map[erasureKey]*pb.Erasure
	hasReplayed bool
	// askedDirectory is the directory of the last AskNewServers.
	askedDirectory *directory.Directory
	// oldestArrivalMs is the result of TakeOldestArrivalMs.
	oldestArrivalMs *int64
	// EraseNotices is nil, or deletes the invitations and rings of a new erasure.
	EraseNotices func(*pb.Erasure)
	// HasUnsettledNotices is nil, or reports whether the user's server has yet to say which of this server's invitations an erasure covers.
	HasUnsettledNotices func(*pb.Erasure) bool
	// unsettled has, by origin, the erasures whose confirmation waits for that. The origin repeats its requests after a restart.
	unsettled map[string]map[erasureKey]struct{}
	// Started is raised by each new erasure. Any goroutine may read it.
	Started chan struct{}
}

// NewErasures returns a table with the stored erasures.
func NewErasures(options ErasureOptions, stored []*pb.Erasure) *Erasures {
	t := &Erasures{options: options, byKey: make(map[erasureKey]*pb.Erasure), pending: make(map[erasureKey]*pb.Erasure), latestBeforeMs: make(map[string]int64)}
	t.countsByOrigin, t.deferredCounts, t.refusedOrigins, t.deferred = make(map[string]int), make(map[string]int), make(map[string]bool), make(map[erasureKey]*pb.Erasure)
	t.repeating, t.Started = make(map[erasureKey]struct{}), make(chan struct{}, 1)
	t.unsettled = make(map[string]map[erasureKey]struct{})
	for _, erasure := range stored {
		t.addErasure(erasure)
	}
	return t
}

// FindByUser returns the erasure of a user of any server, or nil.
func (t *Erasures) FindByUser(userID string) *pb.Erasure {
	return t.byKey[erasureKey{event.GetServerName(userID), retention.HashUserID(userID)}]
}

// RepeatByUser makes the result of FindByUser, which must not be nil, pending again.
func (t *Erasures) RepeatByUser(userID string) {
	t.repeatErasure(t.FindByUser(userID))
	clock.RaiseSignal(t.Started)
}

// FindOwn returns the erasure of the local user userID, or nil.
func (t *Erasures) FindOwn(userID string) *pb.Erasure {
	return t.FindOwnByHash(retention.HashUserID(userID))
}

// FindOwnByHash is FindOwn for the hash of a user ID.
func (t *Erasures) FindOwnByHash(user retention.UserHash) *pb.Erasure {
	return t.byKey[erasureKey{t.options.ServerName, user}]
}

// EraseUser starts the erasure of the events of the local user userID up to untilMs, and of its invitations up to now.
func (t *Erasures) EraseUser(userID string, untilMs int64, now elapsed.Time) {
	userHash := retention.HashUserID(userID)
	t.commitErasure(&pb.Erasure{
		Origin: t.options.ServerName, UserHash: userHash[:], BeforeMs: max(untilMs, t.FindOwn(userID).GetBeforeMs()) + 1, HasClosedNotices: true, RequestedElapsedUs: int64(now),
	})
}

// ExemptEvent keeps an earlier erasure from covering body, a new event of a local user.
func (t *Erasures) ExemptEvent(body *pb.Event) {
	if beforeMs := t.findErasure(body).GetBeforeMs(); body.CreatedAtMs < beforeMs {
		body.ErasedBeforeMs = beforeMs
	}
}

// findErasure returns the erasure of the subject of a call event, or nil if there is none that can cover it.
func (t *Erasures) findErasure(body *pb.Event) *pb.Erasure {
	subject := event.GetSubject(body)
	origin := event.GetServerName(subject)
	if event.GetClass(body) != event.ClassCall || body.CreatedAtMs >= t.latestBeforeMs[origin] {
		return nil
	}
	return t.byKey[erasureKey{origin, retention.HashUserID(subject)}]
}

// ListUnasked returns the active servers that an erasure of this server has not been sent to, because they have
// entered the directory since.
func (t *Erasures) ListUnasked(erasure *pb.Erasure) []string {
	return slices.DeleteFunc(t.options.Directory.ListActive(), func(name string) bool {
		return name == t.options.ServerName || slices.Contains(erasure.ConfirmedServers, name) || slices.Contains(erasure.UnconfirmedServers, name)
	})
}

// AskNewServers sends this server's erasures to the servers that have entered the directory.
func (t *Erasures) AskNewServers() {
	current := t.options.Directory.Get()
	if current == t.askedDirectory {
		return
	}
	t.askedDirectory = current
	for _, erasure := range t.byKey {
		if t.askServers(erasure) {
			t.options.Pipeline.GetWrites().PutErasure(erasure)
		}
	}
}

// askServers sends an erasure of this server to each server of ListUnasked, and reports whether there was one.
func (t *Erasures) askServers(erasure *pb.Erasure) bool {
	if erasure.Origin != t.options.ServerName {
		return false
	}
	unasked := t.ListUnasked(erasure)
	for _, name := range unasked {
		p := t.options.Replication.EnsurePeer(name)
		t.options.Replication.RetainLink(p)
		t.sendRequest(p, erasure)
	}
	erasure.UnconfirmedServers = append(erasure.UnconfirmedServers, unasked...)
	return len(unasked) > 0
}

// ListPending returns the erasures that are not done. An erasure that has changed since an earlier call is
// returned as a new pointer.
func (t *Erasures) ListPending() []*pb.Erasure { return slices.Collect(maps.Values(t.pending)) }

// FinishErasure confirms an erasure of ListPending, unless it has changed since. repeatAt is zero, or when RepeatDue makes it pending again.
func (t *Erasures) FinishErasure(finished *pb.Erasure, repeatAt elapsed.Time) {
	if key := getErasureKey(finished); t.pending[key] == finished {
		delete(t.pending, key)
		t.byKey[key].IsDone, t.byKey[key].RepeatAtElapsedUs, t.repeating[key] = true, int64(repeatAt), struct{}{}
		t.options.Pipeline.GetWrites().PutErasure(t.byKey[key])
		t.confirmErasure(t.byKey[key])
	}
}

// RepeatDue makes each erasure pending that has kept a restriction which has ended by now.
func (t *Erasures) RepeatDue(now elapsed.Time) {
	for key := range t.repeating {
		erasure := t.byKey[key]
		if repeatAt := elapsed.Time(erasure.RepeatAtElapsedUs); repeatAt == 0 {
			delete(t.repeating, key)
		} else if repeatAt <= now {
			t.repeatErasure(erasure)
		}
	}
}

func (t *Erasures) repeatErasure(erasure *pb.Erasure) {
	erasure.IsDone, erasure.RepeatAtElapsedUs = false, 0
	t.pending[getErasureKey(erasure)] = proto.CloneOf(erasure)
	t.options.Pipeline.GetWrites().PutErasure(erasure)
}

// addErasure adds or replaces an erasure in memory, and keeps a link open to each server that has not confirmed
// it.
func (t *Erasures) addErasure(added *pb.Erasure) {
	key := getErasureKey(added)
	for _, name := range added.UnconfirmedServers {
		t.options.Replication.RetainLink(t.options.Replication.EnsurePeer(name))
	}
	for _, name := range t.byKey[key].GetUnconfirmedServers() {
		t.options.Replication.ReleaseLink(t.options.Replication.EnsurePeer(name))
	}
	if t.byKey[key] == nil {
		t.countsByOrigin[key.origin]++
	}
	t.byKey[key], t.latestBeforeMs[key.origin] = added, max(t.latestBeforeMs[key.origin], added.BeforeMs)
	if !added.IsDone {
		t.pending[key] = proto.CloneOf(added)
	} else if added.RepeatAtElapsedUs != 0 {
		t.repeating[key] = struct{}{}
	}
}

// ApplyErasure starts an erasure, unless one that covers it is known. It reports whether it did.
func (t *Erasures) ApplyErasure(requested *pb.Erasure) bool {
	if requested.BeforeMs <= t.byKey[getErasureKey(requested)].GetBeforeMs() {
		return false
	}
	erasure := proto.CloneOf(requested)
	t.addErasure(erasure)
	t.askServers(erasure)
	t.options.Pipeline.GetWrites().PutErasure(erasure)
	if t.EraseNotices != nil {
		t.EraseNotices(erasure)
	}
	clock.RaiseSignal(t.Started)
	return true
}

func (t *Erasures) commitErasure(requested *pb.Erasure) {
	isNew := t.ApplyErasure(requested)
	if isNew {
		record := t.options.Pipeline.GetLogRecord(proto.Size(requested))
		record.Erasures = append(record.Erasures, requested)
	}
}

// ObserveEvent must be called for each newly stored event. If an erasure covers the event, that erasure becomes
// pending again.
func (t *Erasures) ObserveEvent(stored *event.Event) {
	datedAtMs := max(stored.Body.CreatedAtMs, stored.Body.ConfirmedAtMs)
	if stored.Stream.Class == event.ClassCall && stored.Body.IsDateConfirmed && (t.oldestArrivalMs == nil || datedAtMs < *t.oldestArrivalMs) {
		t.oldestArrivalMs = new(datedAtMs)
	}
	if erasure := t.findErasure(stored.Body); retention.IsCovered(stored, erasure) {
		t.repeatErasure(erasure)
	}
}

// TakeOldestArrivalMs returns the earliest confirmed date of the call events that were stored since the last call, or nil.
func (t *Erasures) TakeOldestArrivalMs() (oldestMs *int64) {
	oldestMs, t.oldestArrivalMs = t.oldestArrivalMs, nil
	return oldestMs
}

func (t *Erasures) sendRequest(p *replication.Peer, erasure *pb.Erasure) {
	request := &pb.Erasure{UserHash: erasure.UserHash, BeforeMs: erasure.BeforeMs, HasClosedNotices: erasure.HasClosedNotices}
	t.options.Replication.SendToPeer(p, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_ErasureRequest{ErasureRequest: request}})
}

// RepeatRequests sends p every request, and must be called when the link to p comes up. A server that has
// confirmed one gets it too, because a restore from a backup may have undone it there.
func (t *Erasures) RepeatRequests(p *replication.Peer) {
	for _, erasure := range t.byKey {
		if erasure.Origin == t.options.ServerName {
			t.sendRequest(p, erasure)
		}
	}
}

// ConfirmSettled follows the acknowledgement of all notices by origin.
func (t *Erasures) ConfirmSettled(origin string) {
	keys := t.unsettled[origin]
	delete(t.unsettled, origin)
	for key := range keys {
		t.confirmErasure(t.byKey[key])
	}
}

func (t *Erasures) confirmErasure(erasure *pb.Erasure) {
	switch {
	case !erasure.IsDone:
	case t.HasUnsettledNotices != nil && t.HasUnsettledNotices(erasure):
		if t.unsettled[erasure.Origin] == nil {
			t.unsettled[erasure.Origin] = make(map[erasureKey]struct{})
		}
		t.unsettled[erasure.Origin][getErasureKey(erasure)] = struct{}{}
	default:
		confirmation := &pb.Erasure{UserHash: erasure.UserHash, BeforeMs: erasure.BeforeMs}
		t.options.Replication.SendToPeer(t.options.Replication.EnsurePeer(erasure.Origin), &pb.ReplicationMessage{Body: &pb.ReplicationMessage_ErasureConfirmation{ErasureConfirmation: confirmation}})
	}
}

// HandleRequest applies the request to the call events about a user of p, and to no others.
func (t *Erasures) HandleRequest(p *replication.Peer, request *pb.Erasure) {
	erasure := &pb.Erasure{Origin: p.Name, UserHash: request.UserHash, BeforeMs: request.BeforeMs, HasClosedNotices: request.HasClosedNotices}
	key := getErasureKey(erasure)
	isNewUser := t.byKey[key] == nil && t.deferred[key] == nil
	switch {
	case isNewUser && t.countsByOrigin[p.Name]+t.deferredCounts[p.Name] >= MaxErasureCountPerOrigin:
		if !t.refusedOrigins[p.Name] {
			t.refusedOrigins[p.Name] = true
			t.options.Logger.Error("refusing a server's erasures of further users, because it has reached its quota", "peer", p.Name, "quota", MaxErasureCountPerOrigin)
		}
	case t.hasReplayed:
		t.commitErasure(erasure)
	default:
		// Applying the request appends to the mirrored log, which must wait until the log has been recovered from
		// the mirrors.
		if request.BeforeMs > t.deferred[key].GetBeforeMs() {
			t.deferred[key] = erasure
		}
		if isNewUser {
			t.deferredCounts[p.Name]++
		}
	}
	if known := t.byKey[key]; known.GetBeforeMs() >= request.BeforeMs {
		t.confirmErasure(known)
	}
}

// MarkReplayed records that recovery from the mirrors has ended, and handles the requests that waited for it.
func (t *Erasures) MarkReplayed() {
	deferred := t.deferred
	t.hasReplayed, t.deferred, t.deferredCounts = true, nil, nil
	for key, request := range deferred {
		t.HandleRequest(t.options.Replication.EnsurePeer(key.origin), request)
	}
}

// HandleConfirmation records that p has erased the events of a local user.
func (t *Erasures) HandleConfirmation(p *replication.Peer, confirmation *pb.Erasure) {
	erasure := t.byKey[erasureKey{t.options.ServerName, retention.UserHash(confirmation.UserHash)}]
	index := slices.Index(erasure.GetUnconfirmedServers(), p.Name)
	if index < 0 || confirmation.BeforeMs < erasure.BeforeMs {
		return
	}
	erasure.UnconfirmedServers, erasure.ConfirmedServers = slices.Delete(erasure.UnconfirmedServers, index, index+1), append(erasure.ConfirmedServers, p.Name)
	t.options.Replication.ReleaseLink(p)
	t.options.Pipeline.GetWrites().PutErasure(erasure)
}
