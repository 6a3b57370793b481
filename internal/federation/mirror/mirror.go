// Package mirror copies a server's log to three peers, its mirrors. It also holds the logs of the peers whose mirror
// this server is, and recovers the records that the server's own disk lacks.
//
// The log has one record for each commit, and one segment for each incarnation, which is one run of the server.
// Records are encrypted under a key of their incarnation with their index as the nonce, so a mirror can withhold
// the end of a segment but cannot read, forge or reorder records. A record is sent only after the local fsync and
// acknowledged only after the mirror's. When a link comes up, each side sends an inventory, which lists the
// segments that it holds of the other's log. README.md states the recovery rules.
//
// The package has three roles: push.go sends the log, holder.go stores other servers' logs, and recovery.go
// fetches the log back, from the servers that quorum.go and restore.go name. compact.go replaces it with a snapshot. Run owns
// every goroutine. Mirror.mutex is taken after the caller's locks and is never held during a callback or a disk
// operation.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/platform/marker"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// MirrorCount is how many peers hold each log, in a federation that has that many.
	MirrorCount = 3
	// MaxPayloadSize leaves room in one link message for a record's framing.
	MaxPayloadSize = federation.MaxMessageSize - 1<<20
	// AcknowledgementTimeout is how long NotifyMirrored waits for a connected mirror that is silent or far behind.
	AcknowledgementTimeout = 2 * time.Second
	// DefaultQuota is the default of Options.Quota.
	DefaultQuota = 64 << 30

	// failoverTimeout replaces AcknowledgementTimeout when either end may fail over (P8). It covers an election and a new link,
	// which may need a relay. No receipt waits longer.
	failoverTimeout = 6 * time.Second
	// tickInterval is how often timeouts and the directory are checked.
	tickInterval  = 250 * time.Millisecond
	minSecretSize = 32
)

// ErrNoMirror means that a lost database cannot be restored, because there is no other server.
var ErrNoMirror = errors.New("the database is missing, and the directory lists no other server that could hold a mirror of it: " +
	"move data_directory aside, and restore a backup or create an empty database with `rollcall init NAME --database-only`")

// Options configure a Mirror.
type Options struct {
	ServerName string
	// Secret seals the log. It has at least 32 bytes and never changes.
	Secret []byte
	// Incarnation must be new for every Mirror, because it selects the key.
	Incarnation event.Incarnation
	Store       *store.Store
	Directory   *directory.Holder
	// Require keeps a link to peer up until release is called.
	Require func(peer string) (release func())
	// Replay applies recovered payloads to the store, idempotently and without Append. It is called
	// serially and in log order, by ReplayStaged and then until recovery ends. Empty payloads are skipped.
	// An error ends Run.
	Replay func(payloads ...[]byte) error
	// GetAccountOwners returns what each new segment adds to the result of ReadAccountOwners. It may be nil.
	GetAccountOwners func() []*pb.AccountOwner
	// AddDepth, if set, converts each payload that is read from a segment of depth, for a replay or a compaction.
	AddDepth func(payload []byte, depth uint64) []byte
	// IsLogComplete says that the store has lost nothing since an earlier run recovered, so this one waits for no mirror.
	IsLogComplete bool
	// IsDiskVerified says that the store is not an old copy, so this run needs no read quorum. It still asks the mirrors.
	IsDiskVerified bool
	// RecordPossibleLoss, if set, is called by New unless the store is known to have every record of the previous run.
	RecordPossibleLoss func() error
	// Marker outlives the run, and may show whether the store is an old copy. It defaults to an empty one.
	Marker *marker.Marker
	// LateReplays outlives the run. It defaults to an empty one.
	LateReplays *LateReplayBackoff
	// BootID identifies the machine's boot.
	BootID uint64
	// ElapsedClock is set on a leader of several nodes, whose successor continues its waits for mirrors.
	ElapsedClock *elapsed.Clock
	// HasOtherNodes, if set, reports whether a link that has come up may fail over to another node, of the peer or of this server.
	HasOtherNodes func(peer string) bool
	// HasResponded, if set, reports whether peer has answered a dial of this run, even if no link is up yet.
	HasResponded func(peer string) bool
	// SearchRelay, if set, asks the other servers for a path to peer, and reports whether one may still offer it.
	SearchRelay func(peer string) (isPending bool)
	// WaitForPurge, if set, returns once no file on any node of this server has a row that was deleted before the call.
	// An error ends Run.
	WaitForPurge func(ctx context.Context) error
	// Quota bounds the bytes that one peer can store here. It defaults to DefaultQuota.
	Quota      uint64
	Clock      clock.Clock
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Mirror is a federation.Handler for LaneMirror and LaneMirrorBacklog. It needs to see every link.
type Mirror struct {
	options   Options
	metrics   *metrics
	startedAt clock.Time
	// recovered is closed when recovery has ended, and stopped when Run has, after setting runError.
	recovered, stopped chan struct{}
	runError           error
	// Each signal wakes the goroutine of one role.
	pushSignal, notifySignal, syncSignal, recoverySignal, purgeSignal, stateSignal signal

	backpressure

	// earlierLock is a semaphore that keeps a replay and a compaction from changing the stored segments at once.
	earlierLock chan struct{}

	// mutex guards the fields below, and the mutable fields of what they point to.
	mutex sync.Mutex
	log   ownLog
	// chosen names this server's mirrors under the directory chosenFrom.
	chosen     []string
	chosenFrom *directory.Directory
	// stored is durable. It is replaced but never changed.
	stored *pb.MirrorState
	// targets is chosen, and the members of the earlier sets in stored. They are sent the log.
	targets []string
	// copyVersions has the directory version of each peer's copy. It outlives the link.
	copyVersions map[string]uint64
	// sessions has the links that are up, by peer name.
	sessions map[string]*session
	// held has the logs that this server mirrors, by owner.
	held heldLogs
	// acknowledged is what each peer last said that it has of the log. It outlives the link.
	acknowledged map[string]recordCounts
	// quotas is from each mirror's latest acknowledgement. It outlives the link.
	quotas map[string]uint64
	// lostSegments has, by peer, the authentic segments of which it listed records that the store lacked. It outlives the link.
	lostSegments map[string][]listedSegment
	purges       purgeRecords
	// dueCount is the number of records of the current segment that must be pushed without delay. Later records,
	// for which no acknowledgement waits, are pushed at the next tick, because most of the cost of a push does not
	// depend on its size.
	dueCount uint64
	// mirroredCounts has how many records of this run each peer has acknowledged, with the whole log before them.
	mirroredCounts map[string]uint64
	waiters        []waiter
	// silentSince has since when each mirror's answer has been outstanding, if it or this server may be changing its leader.
	silentSince map[string]clock.Time
	// isDiskVerified is set if the store is known to be no old copy.
	isDiskVerified bool
	// acknowledgementCount is the latest store.DiskEvidence.AcknowledgementCount. After the load only sendStatements uses it.
	acknowledgementCount uint64
	// needsRestore follows Store.NeedsRestore: the database is new, or known to be old.
	needsRestore bool
	// restoredAt is when the last restore of an earlier run ended, or zero.
	restoredAt time.Time
	// hasLateEvidence is set by an authentic record or event that the disk lacked, and that recovery did not wait for.
	hasLateEvidence bool
	// hasHeardAllHolders is set once the store has had every acknowledged record that can be recovered.
	hasHeardAllHolders bool
	// heard has the copies, by peer, whose records are all in the store. It outlives the link.
	heard map[string]heardCopy
	// provenVersions has, by peer, the directory version of the last heard copy that was filled and not old. A later reboot or
	// disk loss of that peer removes no entry: the store has that copy's records, and recovery adds none to the log.
	provenVersions map[string]uint64
	// heardAllAt is when a restore had first heard every holder, or zero.
	heardAllAt clock.Time
	// abandoned and allowsEmptyDatabase are the arguments of AcceptLoss.
	abandoned           map[string]bool
	allowsEmptyDatabase bool
	// isPastTimeout is set once the mirrors have had time to answer.
	isPastTimeout bool
	// needsRelays is set while a start waits for a silent mirror, which any other server may reach.
	needsRelays bool
	// hasLostRecords is set if the store or an inventory shows that the disk has lost records. hasSeenCompleteCopy
	// is set once a mirror has sent the inventory of a complete copy.
	hasLostRecords, hasSeenCompleteCopy bool
	// spaceError is the result of CheckCompaction.
	spaceError error
	// fetchFailureCounts counts, by peer, the fetches that failed. Peers with fewer failures are asked first.
	fetchFailureCounts map[string]int
}

// session is the state of one link, in each of the three roles.
type session struct {
	link          federation.Link
	name          string
	hasOtherNodes bool
	push          pushState
	holder        holderState
	source        sourceState
	purge         purgeState
}

// New loads the logs from options.Store.
func New(options Options) (*Mirror, error) {
	if len(options.Secret) < minSecretSize {
		return nil, fmt.Errorf("the storage secret has %d bytes, expected at least %d", len(options.Secret), minSecretSize)
	}
	options.Quota = cmp.Or(options.Quota, DefaultQuota)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.GetAccountOwners == nil {
		options.GetAccountOwners = func() []*pb.AccountOwner { return nil }
	}
	options.Marker = cmp.Or(options.Marker, &marker.Marker{})
	options.LateReplays = cmp.Or(options.LateReplays, &LateReplayBackoff{})
	if options.AddDepth == nil {
		options.AddDepth = func(payload []byte, _ uint64) []byte { return payload }
	}
	m := &Mirror{
		options: options, startedAt: options.Clock.Now(), isDiskVerified: options.IsDiskVerified, stored: &pb.MirrorState{},
		quotas: map[string]uint64{}, copyVersions: map[string]uint64{}, mirroredCounts: map[string]uint64{}, silentSince: map[string]clock.Time{},
		recovered: make(chan struct{}), stopped: make(chan struct{}),
		pushSignal: newSignal(), notifySignal: newSignal(), syncSignal: newSignal(), recoverySignal: newSignal(),
		purgeSignal: newSignal(), stateSignal: newSignal(),
		lostSegments: map[string][]listedSegment{},
		earlierLock:  make(chan struct{}, 1),
		acknowledged: map[string]recordCounts{}, heard: map[string]heardCopy{}, provenVersions: map[string]uint64{}, abandoned: map[string]bool{},
		sessions: map[string]*session{}, held: heldLogs{}, fetchFailureCounts: map[string]int{},
	}
	if err := m.load(); err != nil {
		return nil, fmt.Errorf("load the mirrored logs: %w", err)
	}
	if options.RecordPossibleLoss != nil && (m.needsRestore || !m.isDiskVerified && !options.IsLogComplete) {
		if err := options.RecordPossibleLoss(); err != nil {
			return nil, err
		}
	}
	m.followDirectory()
	if options.IsLogComplete && !m.needsRestore {
		m.hasSeenCompleteCopy, m.hasHeardAllHolders = true, true
		m.inheritSilences(m.startedAt)
		close(m.recovered)
	}
	m.needsRelays = options.SearchRelay != nil && !m.needsRestore && !m.isRecovered()
	m.metrics = newMetrics(options.Registerer, m)
	return m, nil
}

func (m *Mirror) load() (err error) {
	m.needsRestore, err = m.options.Store.NeedsRestore()
	if err != nil {
		return err
	}
	if m.restoredAt, err = m.options.Store.GetRestoreTime(); err != nil {
		return err
	}
	state, err := m.options.Store.GetMirrorState()
	if err := errors.Join(err, proto.Unmarshal(state, m.stored), m.loadPurgeRecords()); err != nil {
		return err
	}
	summaries, err := m.options.Store.ListLogs()
	if err != nil {
		return err
	}
	for owner, summary := range summaries {
		if owner != store.OwnLog {
			m.held[owner] = newHeldLog(summary)
		}
	}
	m.hasLostRecords = !summaries[store.OwnLog].IsComplete
	if err := m.loadOwnLog(summaries[store.OwnLog]); err != nil {
		return err
	}
	evidence, err := m.options.Store.GetDiskEvidence()
	if err != nil {
		return err
	}
	m.acknowledgementCount = max(evidence.AcknowledgementCount, m.options.Marker.GetAcknowledgementCount())
	err = m.checkMarker(evidence.CreationBootID)
	hasAcknowledgedRecords := m.isDiskVerified && evidence.AcknowledgementCount == m.acknowledgementCount
	if err == nil && !hasAcknowledgedRecords && !m.options.IsLogComplete {
		err = m.held.markUnproven(m.options.Store)
	}
	if err != nil || len(m.log.superseded) == 0 {
		return err
	}
	return m.deleteSuperseded() // A crash may have followed the end of a snapshot.
}

// Run mirrors and recovers until ctx ends, and then returns nil. It returns an error if the store or
// Replay fails, ErrNoMirror, ErrOldDisk or ErrLateRecords.
func (m *Mirror) Run(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	for _, role := range []func(context.Context) error{m.runTicks, m.runPushes, m.runRecoveryTimeout} {
		group.Go(func() error { return role(groupContext) })
	}
	r := &recovery{Mirror: m, staged: map[event.Incarnation]missingRange{}}
	for wakeup, handle := range map[signal]func() error{
		m.notifySignal:   m.notifyWaiters,
		m.syncSignal:     m.sendStatements,
		m.recoverySignal: r.advance,
		m.purgeSignal:    func() error { return m.confirmPurges(groupContext) },
		m.stateSignal:    func() error { return cmp.Or(m.storeState(), m.storeHolders()) },
	} {
		group.Go(func() error { return wakeup.serve(groupContext, handle) })
	}
	err := group.Wait()
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		err = nil
	}
	m.runError = err
	close(m.stopped)
	return err
}

// runTicks keeps the needed links up, and wakes the roles that have timeouts.
func (m *Mirror) runTicks(ctx context.Context) error {
	releases := map[string]func(){}
	defer func() {
		for _, release := range releases {
			release()
		}
	}()
	for {
		m.mutex.Lock()
		m.followDirectory()
		m.requestPushes()
		m.emptyFullCopy()
		m.measureLag(m.log.getSize(), m.chosen, m.sessions)
		needed := m.listNeededPeers()
		if len(m.waiters) > 0 {
			m.notifySignal.raise()
		}
		m.mutex.Unlock()
		for _, name := range needed {
			if releases[name] == nil {
				releases[name] = m.options.Require(name)
			}
		}
		for name, release := range releases {
			if !slices.Contains(needed, name) {
				release()
				delete(releases, name)
			}
		}
		m.recoverySignal.raise()
		m.stateSignal.raise()
		if err := clock.WaitForTick(ctx, m.options.Clock, tickInterval); err != nil {
			return err
		}
	}
}

// followDirectory chooses the mirrors again if the directory has changed. The caller must hold m.mutex.
func (m *Mirror) followDirectory() {
	current := m.options.Directory.Get()
	if current == m.chosenFrom {
		return
	}
	m.chosen, m.chosenFrom = ChooseMirrors(current, m.options.ServerName), current
	m.updateTargets()
	m.stateSignal.raise()
}

// listNeededPeers returns the peers to which a link must stay up: this server's mirrors, those for which its
// start or a purge query waits, and the owners of the logs that it holds. A former mirror thus dials the owner, which replays and
// releases its copy. The caller must hold m.mutex.
func (m *Mirror) listNeededPeers() []string {
	awaited, _ := m.listAwaitedServers()
	needed := slices.Concat(m.targets, awaited)
	if m.needsRelays {
		needed = append(needed, listPeers(m.chosenFrom, m.options.ServerName)...)
	}
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(m.held)), maps.Keys(m.purges.unpurged)) {
		if m.chosenFrom.IsActive(name) {
			needed = append(needed, name)
		}
	}
	return needed
}

// ChooseMirrors returns the mirrors of serverName: the unrevoked servers that follow it in the
// cyclic order of names. Every server thus holds equally many logs, and a change of the directory
// moves only its neighbours' logs.
func ChooseMirrors(current *directory.Directory, serverName string) []string {
	peers := listPeers(current, serverName)
	return peers[:min(MirrorCount, len(peers))]
}

// listPeers returns the other unrevoked servers, in the cyclic order of names from serverName.
func listPeers(current *directory.Directory, serverName string) []string {
	others := slices.DeleteFunc(current.ListActive(), func(name string) bool { return name == serverName })
	next, _ := slices.BinarySearch(others, serverName)
	return slices.Concat(others[next:], others[:next])
}

// WaitRecovered returns once the records that the disk lacked are replayed and durable. It returns
// an error if ctx or Run ends first.
func (m *Mirror) WaitRecovered(ctx context.Context) error {
	select {
	case <-m.recovered:
	case <-m.stopped:
	case <-ctx.Done():
	}
	switch {
	case m.isRecovered():
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case m.runError != nil:
		return m.runError
	default:
		return errors.New("the mirror stopped before recovery ended")
	}
}

func (m *Mirror) isRecovered() bool {
	select {
	case <-m.recovered:
		return true
	default:
		return false
	}
}

// ListMirrors returns the state of this server's mirrors.
func (m *Mirror) ListMirrors() []*pb.MirrorStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	statuses := make([]*pb.MirrorStatus, len(m.chosen))
	for index, name := range m.chosen {
		statuses[index] = &pb.MirrorStatus{
			ServerName:     name,
			IsConnected:    m.isReachable(name),
			LagRecordCount: m.log.countMissing(m.acknowledged[name]),
		}
	}
	return statuses
}

// signal is a level-triggered wake-up for one goroutine.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// serve calls handle after each wake-up, until it fails or ctx ends.
func (s signal) serve(ctx context.Context, handle func() error) (err error) {
	for err == nil {
		select {
		case <-s:
			err = handle()
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}
