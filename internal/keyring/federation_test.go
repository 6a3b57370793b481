package keyring

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	testRoomID = "!room:a"
	linkDelay  = 20 * time.Millisecond
	// settleTime is far below the 10 s that P5 allows a joiner.
	settleTime = 200 * time.Millisecond
)

type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// federation is a discrete-event model of the servers of one call, around real rings. It checks P4
// and P7 on every frame, and counts the frames that P5 is about.
type federation struct {
	t       reporter
	random  *rand.ChaCha8
	now     clock.Time
	events  []scheduledEvent
	servers []*server
	devices []*device
	frames  []sentFrame

	deliveryCount, requestCount, requestMessageCount, withheldCount, undecryptableCount, decryptedCount int

	extraKeepAliveCount        int
	arePassiveMembersListeners bool
	// acceptsBuckets is that of later joiners, and turns on auditBundle.
	acceptsBuckets, areReportsLost bool
	// unopenedCount counts bucket records. keySize has the bytes of all bundles and short records.
	unopenedCount, keySize int
	// keyDelay is the time that keys spend in queues.
	keyDelay time.Duration
	// isKeyLost drops a key between two devices.
	isKeyLost func(source, target *device) bool
}

type scheduledEvent struct {
	at  clock.Time
	run func()
}

type server struct {
	index                  int
	isDown, refusesBuckets bool
	roster                 []*device
	// The remaining fields are indexed by peer. backlogs hold roster changes while a link is cut.
	confirmedAt []clock.Time
	linkEpochs  []uint32
	isCut       []bool
	backlogs    [][]func()
}

type device struct {
	Member
	home *server
	// ring is nil for a passive member, which only occupies a roster entry.
	ring             *recordedRing
	joinedAt, leftAt clock.Time
	isDetached       bool
	wakeAt           clock.Time
	// keys is every key that the device has received.
	keys []Key
	// heldGenerations has, by sender, the last generation that was encrypted for the device.
	heldGenerations map[*device]uint64
	// lockedOutAt has, by sender, when the departed device's last generation stopped being current.
	lockedOutAt map[*device]clock.Time
	// lastKinds has, by sender, the kind of the last record for the device.
	lastKinds map[*device]keyrecord.Kind
	// enrolments has, by sender, the last such record.
	enrolments map[*device][]byte
	// lastRecords has, by sender, the last short record for the device.
	lastRecords map[*device][]byte
	audit       bucketAudit
}

type sentFrame struct {
	source *device
	sentAt clock.Time
	data   []byte
}

func newFederation(t reporter, serverCount int, seed uint64) *federation {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	f := &federation{t: t, random: rand.NewChaCha8(key), now: clock.Epoch}
	for index := range serverCount {
		added := &server{index: index, confirmedAt: make([]clock.Time, serverCount), linkEpochs: make([]uint32, serverCount),
			isCut: make([]bool, serverCount), backlogs: make([][]func(), serverCount)}
		f.servers = append(f.servers, added)
		f.repeatAction(limits.RenewalInterval, func() { f.renewOrigin(added) })
	}
	f.advanceTime(2 * time.Second)
	return f
}

func (f *federation) scheduleAction(delay time.Duration, run func()) {
	at := f.now.Add(delay)
	index := sort.Search(len(f.events), func(index int) bool { return f.events[index].at > at })
	f.events = slices.Insert(f.events, index, scheduledEvent{at, run})
}

// repeatAction runs an action at every interval, from a random phase.
func (f *federation) repeatAction(interval time.Duration, run func()) {
	var repeat func()
	repeat = func() { run(); f.scheduleAction(interval, repeat) }
	f.scheduleAction(time.Duration(f.random.Uint64()%uint64(interval)), repeat)
}

func (f *federation) advanceTime(duration time.Duration) {
	end := f.now.Add(duration)
	for len(f.events) > 0 && f.events[0].at <= end {
		next := f.events[0]
		f.events, f.now = f.events[1:], next.at
		next.run()
	}
	f.now = end
}

func (f *federation) isConnected(from, to *server) bool {
	return !from.isDown && !to.isDown && !from.isCut[to.index]
}

// sendLossy runs deliver at the other server, unless the link is cut at either end of the trip.
func (f *federation) sendLossy(from, to *server, deliver func()) {
	if f.isConnected(from, to) {
		f.scheduleAction(linkDelay, func() {
			if f.isConnected(from, to) {
				deliver()
			}
		})
	}
}

// sendKeys is sendLossy after keyDelay.
func (f *federation) sendKeys(from, to *server, deliver func()) {
	if f.keyDelay == 0 {
		f.sendLossy(from, to, deliver)
	} else {
		f.scheduleAction(f.keyDelay, func() { f.sendLossy(from, to, deliver) })
	}
}

func (f *federation) renewOrigin(origin *server) {
	for _, peer := range f.servers {
		sentAt, changeCount := f.now, len(peer.backlogs[origin.index])
		if !f.isConnected(origin, peer) {
			continue
		}
		changes := peer.backlogs[origin.index][:changeCount]
		peer.backlogs[origin.index] = nil
		f.scheduleAction(linkDelay, func() {
			for _, apply := range changes {
				apply()
			}
			wasSilent := sentAt.Sub(peer.confirmedAt[origin.index]) > 2*limits.RenewalInterval
			if peer.confirmedAt[origin.index] = sentAt; wasSilent || changeCount > 0 {
				f.pushDelta(peer, Update{Confirmations: f.listConfirmations(peer)[origin.index:][:1]})
			}
		})
	}
}

func (f *federation) listConfirmations(home *server) (confirmations []Confirmation) {
	for index := range f.servers {
		confirmations = append(confirmations, Confirmation{Origin: uint32(index + 1), ConfirmedAt: home.confirmedAt[index], LinkEpoch: home.linkEpochs[index], RefusesBuckets: f.servers[index].refusesBuckets})
	}
	return confirmations
}

func (d *device) isAttached() bool {
	return d.ring != nil && d.leftAt == 0 && !d.isDetached && !d.home.isDown
}

func (f *federation) pushDelta(home *server, delta Update) {
	delta.WrittenAt = f.now
	for _, target := range f.devices {
		if target.home == home && target.isAttached() && target.ring.hasSnapshot {
			target.ring.applyUpdate(f.now, delta, false)
			f.pollDevice(target)
		}
	}
}

func (f *federation) sendSnapshot(target *device) {
	snapshot := Update{WrittenAt: f.now, Confirmations: f.listConfirmations(target.home)}
	for _, listed := range target.home.roster {
		snapshot.Members = append(snapshot.Members, listed.Member)
	}
	target.isDetached = false
	target.ring.applyUpdate(f.now, snapshot, true)
	f.pollDevice(target)
}

// resumeDevice attaches a device whose roster is current, without a snapshot.
func (f *federation) resumeDevice(target *device) {
	target.isDetached = false
	target.ring.resumeRing(f.now)
	f.answerKeepAlive(target)
}

func (f *federation) answerKeepAlive(target *device) {
	if target.isAttached() && target.ring.hasSnapshot {
		target.ring.applyUpdate(f.now, Update{WrittenAt: f.now, Confirmations: f.listConfirmations(target.home)}, false)
		f.pollDevice(target)
	}
}

// publishChange replicates a roster change from origin, followed by a renewal.
func (f *federation) publishChange(origin *server, apply func(peer *server)) {
	for _, peer := range f.servers {
		peer.backlogs[origin.index] = append(peer.backlogs[origin.index], func() { apply(peer) })
	}
	f.renewOrigin(origin)
}

func (f *federation) joinPassive(serverIndex int) *device {
	handle := uint32(len(f.devices) + 1)
	joiner := &device{home: f.servers[serverIndex], joinedAt: f.now, heldGenerations: map[*device]uint64{}, lockedOutAt: map[*device]clock.Time{}}
	joiner.Member = Member{Handle: handle, Origin: uint32(serverIndex + 1), IsSender: !f.arePassiveMembersListeners, AcceptsBuckets: f.acceptsBuckets}
	joiner.lastKinds, joiner.enrolments, joiner.lastRecords = map[*device]keyrecord.Kind{}, map[*device][]byte{}, map[*device][]byte{}
	_, _ = f.random.Read(joiner.PublicKey[:])
	_, _ = f.random.Read(joiner.ID[:])
	f.devices = append(f.devices, joiner)
	f.publishChange(joiner.home, func(peer *server) {
		peer.roster = append(peer.roster, joiner)
		f.pushDelta(peer, Update{Members: []Member{joiner.Member}})
		if peer == joiner.home && joiner.isAttached() {
			f.sendSnapshot(joiner)
		}
	})
	return joiner
}

func (f *federation) joinDevice(serverIndex int) *device {
	joiner := f.joinPassive(serverIndex)
	joiner.IsSender = true
	options := Options{RoomID: testRoomID, RunBatch: runInOrder, FillRandom: func(secret []byte) {
		_, _ = f.random.Read(secret)
		joiner.ring.random = append(joiner.ring.random, secret...)
	}}
	_, _ = f.random.Read(options.PrivateKey[:])
	joiner.PublicKey = ComputePublicKey(options.PrivateKey)
	joiner.ID = event.ComputeMembershipID(testRoomID, fmt.Sprintf("@user%d:a", joiner.Handle), "device", joiner.PublicKey[:])
	options.ID = joiner.ID
	joiner.ring = &recordedRing{Ring: New(options)}
	f.repeatAction(limits.KeepAliveInterval, func() { f.answerKeepAlive(joiner) })
	return joiner
}

func (f *federation) removeDevice(removed *device, isByModerator bool) {
	removed.leftAt = f.now
	f.publishChange(removed.home, func(peer *server) { f.dropEntry(peer, removed, isByModerator) })
}

func (f *federation) dropEntry(peer *server, removed *device, isByModerator bool) {
	peer.roster = slices.DeleteFunc(peer.roster, func(listed *device) bool { return listed == removed })
	f.pushDelta(peer, Update{Removals: []Removal{{Handle: removed.Handle, IsByModerator: isByModerator, ConfirmedAt: peer.confirmedAt[removed.home.index]}}})
}

func (f *federation) setLinkCut(first, second int, isCut bool) {
	for _, ends := range [][2]int{{first, second}, {second, first}} {
		from, to := f.servers[ends[0]], f.servers[ends[1]]
		if from.isCut[to.index] = isCut; !isCut {
			from.linkEpochs[to.index]++
			f.renewOrigin(from)
			f.scheduleAction(linkDelay, func() { f.pushDelta(from, Update{Confirmations: f.listConfirmations(from)}) })
		}
	}
}

// restartServer ends an outage. The devices resume once the links have delivered a renewal.
func (f *federation) restartServer(restarted *server) {
	restarted.isDown = false
	for _, target := range f.devices {
		if target.home == restarted && target.isAttached() {
			target.isDetached = true
			f.scheduleAction(2*linkDelay, func() { f.sendSnapshot(target) })
		}
	}
	for _, peer := range f.servers {
		f.setLinkCut(restarted.index, peer.index, false)
	}
}

func (f *federation) pollDevice(source *device) {
	effects := source.ring.pollRing(f.now)
	if effects.WakeAt <= f.now {
		f.t.Fatalf("WakeAt is %d at time %d", effects.WakeAt, f.now)
	}
	if effects.WakeAt != Never && effects.WakeAt != source.wakeAt {
		f.scheduleAction(effects.WakeAt.Sub(f.now), func() {
			if source.wakeAt == f.now && source.leftAt == 0 {
				f.pollDevice(source)
			}
		})
	}
	source.wakeAt = effects.WakeAt
	for _, bundle := range effects.Bundles {
		f.routeBundle(source, bundle)
	}
	if !source.isAttached() {
		return
	}
	for _, request := range effects.Requests {
		f.routeRequest(source, request)
	}
	if effects.NeedsKeepAlive {
		f.extraKeepAliveCount++
		f.scheduleAction(time.Millisecond, func() { f.answerKeepAlive(source) })
	}
}

func (f *federation) routeRequest(source *device, request Request) {
	f.requestMessageCount++
	f.requestCount += len(request.Handles)
	for _, handle := range request.Handles {
		target := f.devices[handle-1]
		f.sendLossy(source.home, target.home, func() {
			if target.isAttached() && target.ring.hasSnapshot {
				target.ring.handleRequest(f.now, source.Handle, request.IsConditional)
				f.pollDevice(target)
			}
		})
	}
}

func (f *federation) routeBundle(source *device, bundle Bundle) {
	f.deliveryCount += len(bundle.Recipients)
	isAddressed, unconfirmedHandles := make([]bool, len(f.servers)), make([][]uint32, len(f.servers))
	if source.AcceptsBuckets {
		f.auditBundle(source, bundle)
	}
	f.keySize += len(bundle.Ciphertexts) + 2*len(bundle.Recipients)
	cursor := bundle.NewCursor(bundle.Ciphertexts)
	for _, handle := range bundle.Recipients {
		target := f.devices[handle-1]
		kind, ciphertext := cursor.ReadNext()
		record := keyrecord.Record{Handle: source.Handle, Kind: kind, Index: uint64(bundle.Index), Ciphertext: ciphertext}.AppendTo(nil)
		target.lastKinds[source], target.lastRecords[source], f.keySize = kind, record, f.keySize+len(record)
		if kind == keyrecord.Enrolment {
			target.enrolments[source] = record
		}
		target.heldGenerations[source] = max(target.heldGenerations[source], bundle.Index.GetGeneration())
		isAddressed[target.home.index] = true
		if target.ring == nil || !source.isAttached() || (f.isKeyLost != nil && f.isKeyLost(source, target)) {
			continue
		}
		receiveKeys := target.ring.receiveRecords
		if !target.AcceptsBuckets {
			receiveKeys, record = target.ring.receiveKeys, keyrecord.AppendLongRecords(nil, record)
		}
		f.sendKeys(source.home, target.home, func() {
			if target.isAttached() && target.ring.hasSnapshot {
				keys := receiveKeys(f.now, record)
				if kind == keyrecord.Bucket && len(keys) == 0 {
					f.unopenedCount++
				}
				f.checkEarlierFrames(target, keys)
				target.keys = append(target.keys, keys...)
				f.pollDevice(target)
			} else {
				unconfirmedHandles[target.home.index] = append(unconfirmedHandles[target.home.index], handle)
			}
		})
	}
	for _, peer := range f.servers {
		if bundle.ReportID == 0 || f.areReportsLost || !isAddressed[peer.index] || !source.isAttached() {
			continue
		}
		f.sendKeys(source.home, peer, func() {
			f.sendLossy(peer, source.home, func() {
				if source.isAttached() {
					source.ring.handleReport(f.now, bundle.ReportID, uint32(peer.index+1), unconfirmedHandles[peer.index])
					f.pollDevice(source)
				}
			})
		})
	}
}

func encodeRecord(senderHandle uint32, bundle Bundle, recipientIndex int) []byte {
	record := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, senderHandle), uint64(bundle.Index))
	return append(record, bundle.Ciphertexts[recipientIndex*limits.KeyCiphertextSize:][:limits.KeyCiphertextSize]...)
}

// checkEarlierFrames enforces P7 on the last frame that each key must not decrypt.
func (f *federation) checkEarlierFrames(receiver *device, keys []Key) {
	for _, key := range keys {
		for _, frame := range slices.Backward(f.frames) {
			if frame.source.ID == key.Sender && receiver.joinedAt.Sub(frame.sentAt) > 2*time.Second {
				if _, err := key.Decrypt(frame.data); err == nil {
					f.t.Fatalf("P7: device %d decrypts a frame from %v before its join", receiver.Handle, receiver.joinedAt.Sub(frame.sentAt))
				}
				break
			}
		}
	}
}

// exchangeFrames lets each sender encrypt a frame, and every other device try it, at each interval.
func (f *federation) exchangeFrames(interval time.Duration) {
	f.repeatAction(interval, func() {
		for _, source := range f.devices {
			if source.ring != nil && source.leftAt == 0 && source.ring.IsSender() {
				f.sendFrame(source)
			}
		}
	})
}

func (f *federation) sendFrame(source *device) {
	plaintext := fmt.Appendf(nil, "%d", len(f.frames))
	frame, err := source.ring.encryptFrame(f.now, plaintext)
	if err != nil {
		f.withheldCount++
		return
	}
	f.frames = append(f.frames, sentFrame{source, f.now, frame})
	index, _ := source.ring.GetSenderIndex()
	for _, target := range f.devices {
		if target.leftAt != 0 {
			f.checkLockout(source, target, index, frame)
			continue
		}
		if target == source || target.ring == nil {
			continue
		}
		decrypted, err := target.ring.decryptFrame(f.now, source.ID, frame)
		switch {
		case err == nil && !bytes.Equal(decrypted, plaintext):
			f.t.Fatalf("plaintext is %q, expected %q", decrypted, plaintext)
		case err == nil:
			f.decryptedCount++
		default:
			if f.now.Sub(max(source.joinedAt, target.joinedAt)) > settleTime && f.isReachable(source, target) {
				f.undecryptableCount++
			}
			f.pollDevice(target)
		}
	}
}

// isReachable is true for two attached devices whose servers are up. A cut link does not count
// against it, since a relay would connect them.
func (f *federation) isReachable(source, target *device) bool {
	return source.isAttached() && target.isAttached()
}

// checkLockout enforces P4.
func (f *federation) checkLockout(source, departed *device, index Index, frame []byte) {
	if index.GetGeneration() <= departed.heldGenerations[source] {
		if age := f.now.Sub(departed.leftAt); age > limits.KeyValidity {
			f.t.Fatalf("P4: device %d uses key %v, which device %d holds, %v after its leave", source.Handle, index, departed.Handle, age)
		}
		departed.lockedOutAt[source] = f.now
		return
	}
	for _, key := range slices.Backward(departed.keys) {
		if key.Sender == source.ID {
			if _, err := key.Decrypt(frame); err == nil {
				f.t.Fatalf("P4: key %v of departed device %d decrypts a frame under key %v", key.Index, departed.Handle, index)
			}
			break
		}
	}
}

// getLockoutTime returns how long after its leave the last frame was sent that departed could read.
func (d *device) getLockoutTime() time.Duration {
	last := d.leftAt
	for _, at := range d.lockedOutAt {
		last = max(last, at)
	}
	return last.Sub(d.leftAt)
}

func (f *federation) requireNoLostFrame() {
	f.t.Helper()
	if f.withheldCount > 0 || f.undecryptableCount > 0 || f.decryptedCount == 0 {
		f.t.Fatalf("P5: %d frames withheld, %d undecryptable and %d decrypted", f.withheldCount, f.undecryptableCount, f.decryptedCount)
	}
}
