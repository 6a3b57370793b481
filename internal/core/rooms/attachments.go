package rooms

import (
	"github.com/rollcall/rollcall/internal/core/eventindex"
	"github.com/rollcall/rollcall/internal/core/notices"
	"github.com/rollcall/rollcall/internal/core/roomlist"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// attachmentLog makes the rows that derive from control events follow each one exactly once. A load attaches stored events without
// reporting their changes, so an event that is stored before its attachment is marked in the store until that was observed.
type attachmentLog struct {
	table *Table
	// markedRooms has every room with such a mark.
	markedRooms map[store.RoomHash]bool
	// addedID is the event of a running addEvent, until its attachment.
	addedID event.ID
}

// addEvent calls add, which passes the event id to the graph of r.
func (l *attachmentLog) addEvent(r *Room, id event.ID, add func()) {
	l.addedID = id
	if add(); l.addedID == id {
		store.SetUnattached(l.table.GetWrites(), r.Hash, id, true)
		l.markedRooms[r.Hash] = true
	}
	l.addedID = event.ID{}
}

func (l *attachmentLog) observeAttached(r *Room, ids []event.ID) {
	for _, id := range ids {
		if id == l.addedID {
			l.addedID = event.ID{}
		} else {
			store.SetUnattached(l.table.GetWrites(), r.Hash, id, false)
		}
		l.table.EventIndex.AddControlEvent(r.Hash, r.GetState(), id)
		if r.GetState().GetVersion() >= event.RoomVersion4 && roomgraph.IsAppliedEnding(r.GetState(), id) {
			store.PutAppliedEnding(l.table.GetWrites(), id, l.table.ElapsedClock.PeekTimeAt(l.table.Now))
		}
		if userID := roomgraph.FindRevokedInvitee(r.GetState(), id); userID != "" { // It has changed no state.
			l.table.Notices.ObserveMember(r.GetState(), userID)
		}
		if roomgraph.IsCurrentCallEnd(r.GetState(), id) {
			l.table.Notices.CancelRings(r.ID, func(string) bool { return true })
		}
	}
}

// observeLoad observes the marked events that the load of r has attached.
func (l *attachmentLog) observeLoad(r *Room) {
	if !l.markedRooms[r.Hash] {
		return
	}
	ids, err := store.ListUnattached(l.table.GetStore(), r.Hash)
	l.table.CheckStore(err)
	if len(ids) == 0 {
		delete(l.markedRooms, r.Hash)
		return
	}
	for _, id := range ids {
		if !r.GetState().Has(id) {
			continue
		}
		l.observeAttached(r, []event.ID{id})
		stored, err := l.table.Store.FindControlEvent(r.Hash, id)
		if l.table.CheckStore(err); stored != nil && stored.Body.GetMember() != nil && roomgraph.IsAccepted(r.GetState(), id) {
			l.observeMember(r, stored.Body.GetMember().UserId)
		}
	}
	l.table.Listings.WriteListing(r)
}

func (l *attachmentLog) observeMember(r *Room, userID string) {
	l.table.Notices.ObserveMember(r.GetState(), userID)
	if event.GetServerName(userID) == l.table.ServerName && !event.IsServerUserID(userID) {
		l.table.Accounts.SetRoomJoined(userID, r.Hash, r.GetState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
		l.table.Listings.NotifyUser(userID, r.Hash)
	}
}

// SetDerivedTables must precede the first load. markedRooms is the result of store.ListUnattachedRooms.
func (t *Table) SetDerivedTables(noticeTable *notices.Table, index *eventindex.Index, markedRooms map[store.RoomHash]bool) {
	t.Notices, t.EventIndex, t.attachments = noticeTable, index, attachmentLog{table: t, markedRooms: markedRooms}
	t.Listings.table, t.Listings.Hub = t, roomlist.NewHub()
}

// derivedTables is the part of a Table that WatchMyRooms and WatchEvents read.
type derivedTables struct {
	Notices     *notices.Table
	EventIndex  *eventindex.Index
	Listings    Listings
	attachments attachmentLog
}

// observeCallEvent follows the storing of a call event. A join answers its user's rings.
func (d *derivedTables) observeCallEvent(r *Room, stored *event.Event, source graph.Source) {
	if stored.Body.GetCallGrant() == nil { // A grant is indexed once it is authorised.
		d.EventIndex.AddCallEvent(r.Hash, stored)
	}
	if entry := stored.Body.GetCallEntry(); entry != nil && entry.Revision == 0 && source == graph.FromLocal {
		d.Notices.StopRings(stored.Body.Sender, r.ID)
		if r.GetSettings().GetUserLevel(stored.Body.Sender) >= roomgraph.ModeratorLevel {
			r.Attendees.hasJoinedModerators = false
		}
	}
}
