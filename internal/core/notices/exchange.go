package notices

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// partLength bounds the changes in a page, and the notices of the sweep in it.
const partLength = 128

// peer is the exchange with one server.
type peer struct {
	*replication.Peer
	table *Table
	// isUnsent is stored. isRetained says that it keeps a link.
	isUnsent, isRetained bool
	// waiters are closed once the peer has acknowledged the changes that precede them, or cannot. The last is shared until a page covers it.
	waiters []chan struct{}
	pacer   noticePacer
	linkState
}

// linkState is reset with each link.
type linkState struct {
	// hasSubscribed is set once this server has sent its subscription, and isSubscriber once the peer has.
	hasSubscribed, isSubscriber bool
	isAwaitingAcknowledgement   bool
	// sweepKey is the first key that the sweep has yet to send, or nil after its end.
	sweepKey []byte
	changes  map[store.NoticeSuffix]struct{}
	// sentNotices has those of the unacknowledged page, by ID.
	sentNotices map[string]*pb.Notice
	// coveredWaiterCount is the waiters that the next acknowledgement closes.
	coveredWaiterCount int
	// heldAcknowledgement waits for the end of a pause.
	heldAcknowledgement *pb.NoticeMessage
}

// ensurePeer also has the next Flush visit the peer.
func (t *Table) ensurePeer(serverName string) *peer {
	p := t.peers[serverName]
	if p == nil {
		p = &peer{Peer: t.options.Replication.EnsurePeer(serverName), table: t}
		t.peers[serverName] = p
	}
	t.busyPeers[p] = struct{}{}
	return p
}

func (p *peer) setUnsent(isUnsent bool) {
	if p.isUnsent != isUnsent {
		p.isUnsent = isUnsent
		p.table.rows.SetUnsent(p.Name, isUnsent)
	}
}

func (p *peer) addChange(suffix store.NoticeSuffix) {
	if p.setUnsent(true); p.isSubscriber {
		p.changes[suffix] = struct{}{}
	}
}

func (p *peer) addWaiter() <-chan struct{} {
	if len(p.waiters) == p.coveredWaiterCount {
		p.waiters = append(p.waiters, make(chan struct{}))
	}
	return p.waiters[len(p.waiters)-1]
}

func (p *peer) closeWaiters(count int) {
	for _, waiter := range p.waiters[:count] {
		close(waiter)
	}
	p.waiters, p.coveredWaiterCount = slices.Delete(p.waiters, 0, count), 0
}

func (p *peer) send(message *pb.NoticeMessage) {
	p.table.options.Replication.SendToPeer(p.Peer, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_Notices{Notices: message}})
}

// HandleLinkUp begins a new exchange.
func (t *Table) HandleLinkUp(serverName string) { t.ensurePeer(serverName).linkState = linkState{} }

// Flush is part of each finalisation of a server that is serving. Before that, its notices and its elapsed clock may be incomplete.
func (t *Table) Flush() {
	t.isServing = true
	t.logTombstones()
	t.expireRings()
	for p := range t.busyPeers {
		if p.advance(); !p.isRetained && !p.isPaused() {
			delete(t.busyPeers, p)
		}
	}
}

// MarkApplied follows the application of the open batch's writes.
func (t *Table) MarkApplied() { t.rows.MarkApplied() }

func (p *peer) advance() {
	isReachable := p.table.options.Directory.IsActive(p.Name)
	p.sendAcknowledgement()
	if isReachable && p.IsLinked() && !p.hasSubscribed && !p.isPaused() {
		p.hasSubscribed = true
		p.send(&pb.NoticeMessage{Body: &pb.NoticeMessage_Subscription{Subscription: true}})
	}
	if p.isSubscriber && !p.isAwaitingAcknowledgement {
		if p.isAwaitingAcknowledgement = len(p.changes) > 0 || p.sweepKey != nil; p.isAwaitingAcknowledgement {
			p.send(&pb.NoticeMessage{Body: &pb.NoticeMessage_Page{Page: p.buildPage()}})
		} else if p.isUnsent {
			p.setUnsent(false)
			p.table.options.ConfirmErasures(p.Name)
		}
	}
	needsLink := p.isUnsent && isReachable
	if !needsLink {
		p.closeWaiters(len(p.waiters))
	}
	if needsLink && !p.isRetained {
		p.table.options.Replication.RetainLink(p.Peer)
	} else if !needsLink && p.isRetained {
		p.table.options.Replication.ReleaseLink(p.Peer)
	}
	p.isRetained = needsLink
}

func (p *peer) buildPage() *pb.NoticePage {
	options, page := &p.table.options, &pb.NoticePage{}
	p.sentNotices = map[string]*pb.Notice{}
	addRange := func(keys *pb.NoticeRange) (nextKey []byte) {
		stored, err := store.ListNotices(options.GetStore(), options.ServerName, p.Name, keys, partLength+1)
		options.CheckStore(err)
		if len(stored) > partLength {
			nextKey = stored[partLength].Key.Suffix[:]
			stored, keys.EndKey = stored[:partLength], nextKey
		}
		page.Ranges = append(page.Ranges, keys)
		for _, notice := range stored {
			if notice.IsRing {
				notice.RemainingMs, notice.EndElapsedUs = GetRemainingMs(notice.Notice, options.GetElapsedTime()), 0
			} else if !notice.IsWithdrawal {
				notice.AgeMs = p.table.readInviteAgeMs(notice.Notice)
			}
			page.Notices, p.sentNotices[string(notice.Id)] = append(page.Notices, notice.Notice), notice.Notice
		}
		return nextKey
	}
	for suffix := range p.changes {
		if len(page.Ranges) == partLength {
			break
		}
		delete(p.changes, suffix)
		addRange(&pb.NoticeRange{FirstKey: suffix[:], EndKey: slices.Concat(suffix[:], []byte{0})})
	}
	if p.sweepKey != nil {
		p.sweepKey = addRange(&pb.NoticeRange{FirstKey: p.sweepKey})
	}
	if len(p.changes) == 0 && p.sweepKey == nil {
		p.coveredWaiterCount = len(p.waiters)
	}
	return page
}

// HandleMessage applies a message that ValidateMessage has accepted, and that the present link has carried. writtenAt is a lower bound
// of when the peer wrote it.
func (t *Table) HandleMessage(serverName string, message *pb.NoticeMessage, writtenAt clock.Time) {
	switch p := t.ensurePeer(serverName); body := message.Body.(type) {
	case *pb.NoticeMessage_Subscription:
		if !p.isSubscriber {
			p.isSubscriber, p.sweepKey, p.changes = true, []byte{}, map[store.NoticeSuffix]struct{}{}
		}
	case *pb.NoticeMessage_Acknowledgement:
		p.isAwaitingAcknowledgement = false
		p.closeAcknowledged(message.ClosedIds)
		p.closeWaiters(p.coveredWaiterCount)
	case *pb.NoticeMessage_Page:
		if p.hasSubscribed && p.heldAcknowledgement == nil {
			p.heldAcknowledgement = newAcknowledgement(t.applyPage(serverName, body.Page, t.options.Now.Sub(writtenAt)))
			p.sendAcknowledgement()
		}
	}
}

func (t *Table) applyPage(announcer string, page *pb.NoticePage, age time.Duration) (closedIDs [][]byte) {
	isListed := make(map[store.NoticeKey]bool, len(page.Notices))
	for _, notice := range page.Notices {
		isListed[store.NewNoticeKey(announcer, notice)] = true
	}
	for _, keys := range page.Ranges {
		stored, err := store.ListNotices(t.options.GetStore(), announcer, t.options.ServerName, keys, math.MaxInt)
		t.options.CheckStore(err)
		for _, notice := range stored {
			if !isListed[notice.Key] {
				t.setNotice(notice.Key, nil)
			}
		}
	}
	for _, notice := range page.Notices {
		if t.applyNotice(store.NewNoticeKey(announcer, notice), notice, age); t.isClosed(notice) {
			closedIDs = append(closedIDs, notice.Id)
		}
	}
	return closedIDs
}

func (t *Table) applyNotice(key store.NoticeKey, notice *pb.Notice, age time.Duration) {
	next := t.findNotice(key)
	if !bytes.Equal(next.GetId(), notice.Id) {
		isErased := t.precedesErasure(notice)
		if isErased {
			t.closeNotice(key, notice)
		}
		if isErased || notice.IsRing {
			t.peers[key.Announcer].pacer.chargeNotice(t.options.Now)
		}
	}
	if !bytes.Equal(next.GetId(), notice.Id) || notice.IsWithdrawal {
		next = &pb.Notice{
			UserId: notice.UserId, RoomId: notice.RoomId, RoomName: notice.RoomName, SenderId: notice.SenderId, Id: notice.Id, IsRing: notice.IsRing,
			IsWithdrawal: notice.IsWithdrawal, IsClosed: notice.IsWithdrawal, EarlierIds: notice.EarlierIds,
		}
		if notice.IsRing {
			remaining := min(time.Duration(notice.RemainingMs)*time.Millisecond, limits.MaxRingDuration) - age
			next.InviteId, next.SenderName, next.EndElapsedUs = notice.InviteId, event.SanitizeName(notice.SenderName), int64(t.options.GetElapsedTime().Add(remaining))
		}
	}
	// Release 0.4 has closed a notice only in its row.
	if next.IsClosed && !next.IsWithdrawal || next.IsRing && t.options.IsInCall(next.UserId, next.RoomId) {
		t.closeNotice(key, next)
	}
	t.setNotice(key, next)
}

// ValidateMessage checks a message from the server announcer to the server userServer.
func ValidateMessage(message *pb.NoticeMessage, announcer, userServer string) error {
	page := message.GetPage()
	if len(page.GetRanges()) > partLength+1 || len(page.GetNotices()) > 2*partLength {
		return fmt.Errorf("a page of notices has %d ranges and %d notices, limits are %d and %d", len(page.Ranges), len(page.Notices), partLength+1, 2*partLength)
	}
	if len(message.ClosedIds) > 2*partLength {
		return fmt.Errorf("an acknowledgement of notices has %d closed_ids, limit is %d", len(message.ClosedIds), 2*partLength)
	}
	for index, keys := range page.GetRanges() {
		isSingleKey := len(keys.FirstKey) == len(store.NoticeSuffix{}) && bytes.Equal(keys.EndKey, slices.Concat(keys.FirstKey, []byte{0}))
		isOrdered := len(keys.EndKey) == 0 || bytes.Compare(keys.FirstKey, keys.EndKey) < 0
		if !isSingleKey && (index < len(page.Ranges)-1 || !isOrdered) {
			return errors.New("a page of notices has a range that is empty, or has several keys and is not its last")
		}
	}
	for _, notice := range page.GetNotices() {
		err := cmp.Or(event.ValidateUserID(notice.UserId), event.ValidateUserID(notice.SenderId), event.ValidateRoomID(notice.RoomId))
		switch {
		case err != nil:
			return fmt.Errorf("notice: %w", err)
		case event.GetServerName(notice.UserId) != userServer, (event.GetServerName(notice.SenderId) == announcer) == notice.IsWithdrawal:
			return fmt.Errorf("server %s may not announce a notice from %s for %s to server %s", announcer, notice.SenderId, notice.UserId, userServer)
		case len(notice.Id) != len(event.ID{}), len(notice.InviteId) > len(event.ID{}), len(notice.RoomName) > limits.MaxRoomNameSize, notice.IsRing && notice.IsWithdrawal:
			return errors.New("a notice has an id, an invite_id or a room_name of an invalid size, or withdraws a ring")
		case len(notice.EarlierIds) >= room.MaxInviteSearchLength, slices.ContainsFunc(notice.EarlierIds, func(id []byte) bool { return len(id) != len(event.ID{}) }):
			return fmt.Errorf("a notice has %d earlier_ids, expected fewer than %d, each of %d bytes", len(notice.EarlierIds), room.MaxInviteSearchLength, len(event.ID{}))
		}
	}
	return nil
}
