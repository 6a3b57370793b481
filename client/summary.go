package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	defaultPageSize = 100
	// queryRetryInterval applies to a query whose answer was late or a retryable refusal, or whose connection was lost.
	queryRetryInterval = time.Second
	// firstQueryID keeps the request IDs of queries apart from those of Join, Update and Leave.
	firstQueryID = 1 << 31
)

var errSummaryForSender = errors.New("it makes the device a sender, which needs the whole roster, but the roster is a summary")

// RosterQuery selects members of the whole roster, in the order of their user IDs and device IDs.
type RosterQuery struct {
	// Search selects the members whose user IDs or names contain it, regardless of case.
	Search string
	// After is the last member of the previous page, or zero. Only its UserID and DeviceID are used.
	After Member
	// Limit is at most 500. Zero means 100.
	Limit int
}

// RosterPage answers a RosterQuery.
type RosterPage struct {
	Members []Member
	HasMore bool
}

// RosterSize describes the whole roster.
type RosterSize struct {
	MemberCount int
	// IsSummary means that GetRoster has only the senders, the moderators and the device itself. MemberCount is then up to 4 s old.
	IsSummary bool
}

// GetRosterSize returns zero while GetRoster is empty.
func (c *Call) GetRosterSize() RosterSize {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.membership == nil || c.endErr != nil {
		return RosterSize{}
	}
	own := c.membership
	return RosterSize{MemberCount: cmp.Or(own.summaryCount, own.ring.GetMemberCount()), IsSummary: own.summaryCount != 0}
}

// checkSummary refuses a summary that lists the device as a sender. Its keys would miss members, and it would miss their leaves.
func (m *membership) checkSummary(isSummary bool, entries []keyring.Member) error {
	if isSummary && slices.ContainsFunc(entries, func(entry keyring.Member) bool { return entry.IsSender && entry.ID == m.id }) {
		return errSummaryForSender
	}
	return nil
}

func (m *membership) setSummaryCount(count int, observer *Observer) {
	if count != m.summaryCount && observer.SummaryChanged != nil {
		observer.SummaryChanged(count)
	}
	m.summaryCount = count
}

func (m *membership) applySummarySnapshot(snapshot *pb.RosterSnapshot, observer *Observer) {
	count := 0
	if snapshot.IsSummary {
		count = max(int(snapshot.MemberCount), 1)
	}
	m.setSummaryCount(count, observer)
}

// applySummaryDelta applies the fields that only the delta of a summary has.
func (m *membership) applySummaryDelta(delta *pb.RosterDelta, observer *Observer) {
	if m.summaryCount == 0 {
		return
	}
	m.setSummaryCount(cmp.Or(int(delta.MemberCount), m.summaryCount), observer)
	for index, prefix := range delta.DepartedPrefixes[:min(len(delta.DepartedPrefixes), len(delta.DepartureProofs))] {
		m.departedPrefixes, m.departureProofs = appendDeparture(m.departedPrefixes, prefix), appendDeparture(m.departureProofs, delta.DepartureProofs[index])
	}
}

// QueryRoster returns one page of the whole roster. With a summary it asks the home server, and retries until ctx ends. The
// result is for display: it is not kept current, and the safety code does not cover it.
func (c *Call) QueryRoster(ctx context.Context, query RosterQuery) (RosterPage, error) {
	if query.Limit < 0 || query.Limit > limits.MaxRosterPageSize {
		return RosterPage{}, fmt.Errorf("RosterQuery.Limit is %d, expected 0 to %d", query.Limit, limits.MaxRosterPageSize)
	}
	message := &pb.RosterQuery{Search: query.Search, AfterUserId: query.After.UserID, AfterDeviceId: query.After.DeviceID, Limit: uint32(cmp.Or(query.Limit, defaultPageSize))}
	if err := wire.ValidateRosterQuery(message); err != nil {
		return RosterPage{}, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pending := &pendingQuery{message: message}
	c.queries.pending = append(c.queries.pending, pending)
	defer func() { c.queries.pending = removeElement(c.queries.pending, pending) }()
	c.advance(c.clock.Now())
	if err := c.waitUntil(ctx, func() bool { return pending.page != nil || pending.err != nil }); err != nil || pending.err != nil {
		return RosterPage{}, fmt.Errorf("query the roster: %w", cmp.Or(err, pending.err))
	}
	return *pending.page, nil
}

// rosterQueries has the running calls of QueryRoster. Call.mutex guards it.
type rosterQueries struct {
	pending []*pendingQuery
	count   uint32
}

type pendingQuery struct {
	message *pb.RosterQuery
	// requestID and connection are set while an answer is awaited.
	requestID  uint32
	connection *connection
	retryAt    clock.Time
	page       *RosterPage
	err        error
}

// advanceQueries answers the queries from a whole roster or sends them, and returns when to call it again.
func (q *rosterQueries) advanceQueries(c *Call, now clock.Time) (wakeAt clock.Time) {
	wakeAt = never
	for _, query := range q.pending {
		switch {
		case query.page != nil || query.err != nil || !c.membership.hasSnapshot:
		case c.membership.summaryCount == 0:
			query.page = selectPage(c.listMembers(), query.message)
			c.notifyWaiters()
		case !c.isSynchronized || query.connection == c.connection:
		case now < query.retryAt:
			wakeAt = min(wakeAt, query.retryAt)
		default:
			q.count++
			query.requestID, query.connection, query.retryAt = firstQueryID|q.count, c.connection, now.Add(queryRetryInterval)
			c.connection.enqueue(&pb.ClientMessage{RequestId: query.requestID, Body: &pb.ClientMessage_RosterQuery{RosterQuery: query.message}})
		}
	}
	return wakeAt
}

// selectPage needs members in the order of GetRoster.
func selectPage(members []Member, query *pb.RosterQuery) *RosterPage {
	members = slices.DeleteFunc(members, func(member Member) bool {
		return cmp.Or(cmp.Compare(member.UserID, query.AfterUserId), cmp.Compare(member.DeviceID, query.AfterDeviceId)) <= 0 || !wire.MatchesSearch(member.UserID, member.Name, query.Search)
	})
	return &RosterPage{Members: slices.Clone(members[:min(len(members), int(query.Limit))]), HasMore: len(members) > int(query.Limit)}
}

// takeQuery returns the query that a message answers, or nil. It is repeated unless the caller sets its result.
func (q *rosterQueries) takeQuery(requestID uint32) *pendingQuery {
	for _, query := range q.pending {
		if query.connection != nil && query.requestID == requestID {
			query.connection = nil
			return query
		}
	}
	return nil
}

func (q *rosterQueries) applyReply(c *Call, reply *pb.Reply, now clock.Time) {
	if query := q.takeQuery(reply.RequestId); query != nil {
		refusal := decodeError(reply.GetError())
		if query.retryAt = max(query.retryAt, now.Add(refusal.RetryAfter)); !refusal.isRetryable() && refusal.Code != pb.ErrorCode_ERROR_CODE_NOT_IN_CALL {
			query.err = refusal
			c.notifyWaiters()
		}
	}
}

// applyPage drops a late page, whose members may have left over limits.RosterFreshness ago (P3).
func (q *rosterQueries) applyPage(c *Call, page *pb.RosterPage, now clock.Time, dating clock.Dating) {
	query := q.takeQuery(page.RequestId)
	if query == nil || now.Sub(dating.ConvertTime(clock.Time(page.ListedAtUs))) > maxFrameAge {
		return
	}
	query.page = &RosterPage{HasMore: page.HasMore}
	for _, listed := range page.Members {
		if id := event.ComputeMembershipID(c.roomID, listed.UserId, listed.DeviceId, listed.PublicKey); !slices.Contains(c.leftPrefixes, id.GetPrefix()) {
			query.page.Members = append(query.page.Members, newMember(id, listed))
		}
	}
	c.notifyWaiters()
}
