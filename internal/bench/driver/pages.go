package driver

import (
	"context"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/runclock"
)

// In a call with summaries, the listeners of up to pageReaderCount slots fetch a page of the roster every pageInterval.
const (
	pageReaderCount = 16
	pageInterval    = 7 * time.Second
	// A page has a third of a small call, so that some are complete and some are not.
	maxPageSize = 100
)

type queryingSDK interface {
	QueryRoster(context.Context, client.RosterQuery) (client.RosterPage, error)
}

func (d *device) isPageReader() bool {
	c := d.call
	return c.Group.HasSummaryRoster && !c.Slots[d.Slot].IsSender && d.Slot%(len(c.Slots)/pageReaderCount+1) == 0
}

// readPages runs until the device stops.
func (d *device) readPages() {
	c := d.call
	sdk, canQuery := d.sdk.(queryingSDK)
	query := client.RosterQuery{After: client.Member{UserID: c.formatUserID(d.stepIndex), DeviceID: c.formatDeviceID(d.stepIndex)}, Limit: min(len(c.Slots)/3+1, maxPageSize)}
	for canQuery && runclock.Sleep(c.driver.ctx, pageInterval) == nil {
		page, err := sdk.QueryRoster(c.driver.ctx, query)
		if err != nil {
			if d.isMember() && c.driver.ctx.Err() == nil {
				c.driver.recordError("query the roster", err)
			}
			return
		}
		fetched := record{kind: recordLastPage, memberships: make([]check.MembershipID, len(page.Members))}
		if page.HasMore {
			fetched.kind = recordPage
		}
		for index, member := range page.Members {
			fetched.memberships[index] = convertID(member.ID)
		}
		d.recordNow(fetched)
	}
}
