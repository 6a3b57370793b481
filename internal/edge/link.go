package edge

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// keepAliveBatchDelay is the longest that a keep-alive waits for others before the core is told of it.
const keepAliveBatchDelay = 100 * time.Millisecond

// Core is the edge's view of one run of the core.
type Core struct {
	// SendBatch is called by one goroutine at a time. It may block, and takes ownership of the batch.
	SendBatch func(*pb.EdgeBatch)
	// AcknowledgesRequests is set if Link.AcknowledgeRequests will be called. A leader of release 0.4 sheds its own backlog instead.
	AcknowledgesRequests bool
}

// Link is the pair of streams between the edge and one run of the core. It is safe for concurrent use.
type Link struct {
	edge *Edge
	core Core
	// isSynchronized is set once the rooms of the first complete batch are applied.
	isSynchronized atomic.Bool
	dormant        dormantSessions
	// applyMutex serialises the core's batches.
	applyMutex sync.Mutex
	takeover   takeover

	// mutex guards the fields below.
	mutex sync.Mutex
	// batch collects the inputs for the core, and is nil while there are none.
	batch  *pb.EdgeBatch
	window requestWindow
	queue  requestQueue
	drain  drainRate
	// dequeued is signalled when requests may have left queue, and when the link closes.
	dequeued sync.Cond
	// isDue makes the sender take batch, and implies isSending.
	isDue, isSending, isTimerRunning bool
}

// Connect starts a link to core, and resumes there the memberships of the connected devices. The previous link must be closed.
func (e *Edge) Connect(core Core) *Link {
	link := &Link{edge: e, core: core, window: newRequestWindow(!core.AcknowledgesRequests)}
	link.dequeued.L = &link.mutex
	link.takeover = takeover{link: link, hasRecentLeases: e.options.HasOtherEdges && e.GetLeaseReplicaAge() < maxDormantLeaseAge}
	link.dormant.link = link
	link.dormant.isAllowed.Store(link.takeover.hasRecentLeases)
	e.leases.beginListing()
	e.link.Store(link)
	link.sendPendingResumes()
	link.dormant.start()
	return link
}

// HasLink reports whether the keep-alives that the edge answers are passed to a core.
func (e *Edge) HasLink() bool { return e.link.Load() != nil }

// Close ends the link. Devices stay connected, and are told to repeat their unanswered requests because of cause,
// except the Joins that the next link takes over.
func (l *Link) Close(cause error) {
	l.applyMutex.Lock()
	defer l.applyMutex.Unlock()
	if l.edge.link.CompareAndSwap(l, nil) {
		l.mutex.Lock()
		l.dequeued.Broadcast()
		l.mutex.Unlock()
		for _, open := range l.edge.listSessions() {
			open.failRequests(cause)
		}
	}
}

// sendOpen precedes the session's other inputs. A request nearly always follows it, so it waits for that or for the timer.
func (l *Link) sendOpen(session uint64, device *pb.SessionOpen) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	batch := l.ensureBatch()
	batch.Inputs = append(batch.Inputs, &pb.SessionInput{Session: session, Body: &pb.SessionInput_Open{Open: device}})
	l.startTimer()
}

// addInput has input sent at once. It needs l.mutex.
func (l *Link) addInput(input *pb.SessionInput) {
	batch := l.ensureBatch()
	batch.Inputs = append(batch.Inputs, input)
	l.startSender()
}

// sendKeepAlive also names joiningID, unless it is nil. P6: the core does not know the membership of a Join that waits, here or in a batch.
func (l *Link) sendKeepAlive(session uint64, joiningID *event.MembershipID, writtenAt clock.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	batch := l.ensureBatch()
	batch.KeepAliveSessions, batch.KeepAliveTimesUs = append(batch.KeepAliveSessions, session), append(batch.KeepAliveTimesUs, int64(writtenAt))
	if joiningID != nil {
		l.addNamedKeepAlive(joiningID, writtenAt)
	}
	l.startTimer()
}

// addNamedKeepAlive extends the lease of a membership that no session has at the core. It needs l.mutex.
func (l *Link) addNamedKeepAlive(id *event.MembershipID, writtenAt clock.Time) {
	batch := l.ensureBatch()
	batch.DormantKeepAlives = append(batch.DormantKeepAlives, &pb.Lease{MembershipId: id[:], KeepAliveAtUs: int64(writtenAt)})
	l.startTimer()
}

// scheduleBatch has a batch sent even if it has no inputs.
func (l *Link) scheduleBatch() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ensureBatch()
	l.startTimer()
}

// ReportResumeProbe tells the core that the resume of the device with markDigest will follow within four round trips.
func (e *Edge) ReportResumeProbe(markDigest uint32) {
	if l := e.link.Load(); l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		batch := l.ensureBatch()
		if batch.ResumeProbes == nil {
			batch.ResumeProbes = make(map[uint32]bool)
		}
		batch.ResumeProbes[markDigest] = true
		l.startTimer()
	}
}

func (l *Link) ensureBatch() *pb.EdgeBatch {
	if l.batch == nil {
		l.batch = &pb.EdgeBatch{CreatedAtUs: int64(l.edge.options.Clock.Now())}
	}
	return l.batch
}

func (l *Link) startTimer() {
	if !l.isTimerRunning {
		l.isTimerRunning = true
		now := l.edge.options.Clock.Now()
		clock.AfterFunc(l.edge.options.Clock, clock.GetNextTick(now, keepAliveBatchDelay).Sub(now), func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.isTimerRunning = false
			l.startSender()
		})
	}
}

func (l *Link) startSender() {
	l.isDue = true
	if !l.isSending {
		l.isSending = true
		go l.sendBatches()
	}
}

func (l *Link) sendBatches() {
	for batch := l.takeBatch(); batch != nil; batch = l.takeBatch() {
		batch.IsOverloaded = l.edge.overload.isOverloaded.Load()
		batch.HasWaitingHandshakes = l.edge.overload.hasLateResumes.Load()
		l.core.SendBatch(batch)
	}
}

// takeBatch returns the batch if it is due. If it returns nil, the sender goroutine must exit.
func (l *Link) takeBatch() (batch *pb.EdgeBatch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isDue {
		batch, l.batch = l.batch, nil
	}
	l.isDue, l.isSending = false, batch != nil
	return batch
}

// ApplyBatch applies what the core has committed. It reads batch and keeps parts of it. convertTime returns a
// lower bound, on the edge's clock, of a time on the core's, and zero for zero.
func (l *Link) ApplyBatch(batch *pb.CoreBatch, convertTime func(clock.Time) clock.Time) {
	e := l.edge
	l.applyMutex.Lock()
	defer l.applyMutex.Unlock()
	if e.link.Load() != l {
		return
	}
	if batch.IsComplete {
		defer e.logFirstBatch(batch, convertTime(clock.Time(batch.Leases.GetAsOfUs())), e.options.Clock.Now())
	}
	// Detach sessions before applying the roster changes, so that a device never sees its own removal. This order
	// is safe, because a batch never attaches a session and then detaches it.
	for _, output := range batch.Outputs {
		if open := e.findSession(output.Session); open != nil && output.GetDetachment() != nil {
			open.detachOutbox()
		}
	}
	if batch.DeviceCount > 0 {
		e.options.Budget.SetDeviceCount(int(batch.DeviceCount), int(batch.AbsentCount))
		l.setResumeWindowSize(int(batch.ResumeWindowSize))
	}
	l.dormant.observeBatch(batch)
	e.applyLeases(batch.Leases, l.takeover.hasRecentLeases || !batch.HasDeferredRooms, convertTime)
	l.takeover.applyRooms(batch, convertTime)
	if batch.Leases != nil {
		// An earlier store would release the writes that wait for the removals of this batch.
		e.rostersFinalizedAt.Store(int64(convertTime(clock.Time(batch.Leases.AsOfUs))))
		e.position.Store(batch.Position)
	}
	if batch.IsComplete {
		l.isSynchronized.Store(true)
	}
	for _, output := range batch.Outputs {
		if attachment := output.GetAttachment(); attachment.GetIsEarly() {
			l.takeover.markUnchanged(attachment.RoomId)
		}
		if open := e.findSession(output.Session); open != nil {
			open.applyOutput(output)
		}
	}
	l.takeover.logGap(batch)
	for _, renewal := range batch.Renewals {
		renewed := e.ensureServer(renewal.ServerName)
		renewed.confirmedAt.Store(max(renewed.confirmedAt.Load(), int64(convertTime(clock.Time(renewal.ConfirmedAtUs)))))
		renewed.renewedAt.Store(int64(convertTime(clock.Time(renewal.RenewedAtUs))))
		if renewal.SignedRenewal != nil { // A new leader needs the previous one's until it has adopted a room of that server.
			renewed.signedRenewal.Store(renewal.SignedRenewal)
		}
		renewed.isOverloaded.Store(renewal.IsOverloaded)
		renewed.isCutOff.Store(renewal.IsCutOff)
		renewed.applyProtocol(renewal, e.options.Clock.Now())
		e.pushAwaitedConfirmations(renewed)
	}
}

func (e *Edge) logFirstBatch(batch *pb.CoreBatch, finalizedAt, receivedAt clock.Time) {
	e.options.Logger.Info("this node has the rosters", "rooms", len(batch.Rooms), "answers", len(batch.Outputs),
		"transfer_duration", receivedAt.Sub(finalizedAt).Round(time.Millisecond), "apply_duration", e.options.Clock.Now().Sub(receivedAt).Round(time.Millisecond))
}

// removeRoom closes the connections that are still attached, so that their devices resume.
func (e *Edge) removeRoom(roomID string) {
	e.mutex.Lock()
	removed := e.rooms[roomID]
	delete(e.rooms, roomID)
	e.mutex.Unlock()
	if removed != nil {
		for _, attached := range removed.close() {
			attached.closeConnection(errRoomUnloaded)
		}
	}
}
