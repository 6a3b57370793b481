package core

import (
	"encoding/binary"
	"fmt"

	"github.com/rollcall/rollcall/internal/core/eventindex"
	"github.com/rollcall/rollcall/internal/core/notices"
	"github.com/rollcall/rollcall/internal/store"
)

// loadDerivedTables gives e.rooms the tables that derive from its events. It must precede the first load of a room.
func loadDerivedTables(e *Engine) error {
	table, err := notices.New(notices.Options{
		State: e.loop, ServerName: e.options.ServerName, Directory: e.options.Directory, Replication: e.replication,
		IsInCall: e.rooms.Listings.IsInCall, NotifyUser: e.rooms.Listings.NotifyUser, FindErasure: e.erasures.FindByUser, RepeatErasure: e.erasures.RepeatByUser,
		ConfirmErasures: e.erasures.ConfirmSettled,
	})
	if err != nil {
		return fmt.Errorf("load invitations and rings: %w", err)
	}
	index, err := eventindex.New(e.loop, binary.BigEndian.Uint64(e.options.Incarnation[:])|1)
	if err != nil {
		return fmt.Errorf("load the event index: %w", err)
	}
	markedRooms, err := store.ListUnattachedRooms(e.options.Store)
	if err != nil {
		return fmt.Errorf("load the unattached events: %w", err)
	}
	e.erasures.EraseNotices, e.erasures.HasUnsettledNotices = table.EraseUser, table.HasUnsettled
	e.rooms.SetDerivedTables(table, index, markedRooms)
	return nil
}

// finalizeDerivedTables follows the publication of the rosters.
func finalizeDerivedTables(e *Engine) {
	if e.recovery.IsServing() {
		e.rooms.Notices.Flush()
		e.executeEffects()
	}
	e.rooms.Listings.PublishCallSizes(false)
	e.rooms.EventIndex.Publish()
}
