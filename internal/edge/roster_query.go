package edge

import (
	"cmp"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// costPerScannedMember is what a search takes from member.limiter. It allows 40 searches a second in a call of 20,000.
const costPerScannedMember = time.Microsecond

// nameIndex has a room's members by user ID, device ID and handle. It is nil until the first RosterQuery or RecipientQuery.
type nameIndex []*member

func compareNames(a, b *member) int {
	return cmp.Or(cmp.Compare(a.userID, b.userID), cmp.Compare(a.content.DeviceId, b.content.DeviceId), cmp.Compare(a.handle, b.handle))
}

func (x *nameIndex) addMember(added *member) {
	if *x != nil {
		index, _ := slices.BinarySearchFunc(*x, added, compareNames)
		*x = slices.Insert(*x, index, added)
	}
}

func (x *nameIndex) removeMember(removed *member) {
	if index, isPresent := slices.BinarySearchFunc(*x, removed, compareNames); isPresent {
		*x = slices.Delete(*x, index, index+1)
	}
}

func (x *nameIndex) ensureIndex(members memberTable) nameIndex {
	if *x == nil {
		for _, row := range members {
			*x = append(*x, row.member)
		}
		slices.SortFunc(*x, compareNames)
	}
	return *x
}

// listAfter returns the members that follow a device.
func (x nameIndex) listAfter(userID, deviceID string) nameIndex {
	start, _ := slices.BinarySearchFunc(x, 0, func(listed *member, _ int) int {
		return cmp.Or(cmp.Compare(listed.userID, userID), cmp.Compare(listed.content.DeviceId, deviceID), -1)
	})
	return x[start:]
}

func (s *session) handleRosterQuery(requestID uint32, query *pb.RosterQuery) error {
	if err := wire.ValidateRosterQuery(query); err != nil {
		return apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", err)
	}
	page := &pb.RosterPage{RequestId: requestID}
	err := s.withOutbox(func(own *outbox, now clock.Time) error { return own.fillPage(page, query, now) })
	if err == nil {
		s.Send(&pb.ServerMessage{Body: &pb.ServerMessage_RosterPage{RosterPage: page}}, 0)
	}
	return err
}

func (o *outbox) fillPage(page *pb.RosterPage, query *pb.RosterQuery, now clock.Time) error {
	r := o.room
	candidates := r.byName.ensureIndex(r.byHandle).listAfter(query.AfterUserId, query.AfterDeviceId)
	if len(query.MembershipId) > 0 {
		candidates = nil
		if found := r.byID[event.MembershipID(query.MembershipId)]; found != nil {
			candidates = []*member{found}
		}
	}
	cost := computeMessageCost(int(query.Limit) * 10)
	if query.Search != "" {
		cost += time.Duration(len(candidates)) * costPerScannedMember
	}
	if !o.member.limiter.TrySpend(now, cost, localBurst) {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, time.Second, "the device queries the roster faster than the server allows")
	}
	page.ListedAtUs = int64(r.getRosterTime(now))
	for _, listed := range candidates {
		if listed.isUnproven || !wire.MatchesSearch(listed.userID, listed.profile.Name, query.Search) {
			continue
		}
		if page.HasMore = len(page.Members) == int(query.Limit); page.HasMore {
			break
		}
		page.ListedAtUs = min(page.ListedAtUs, int64(o.getEvidenceTime(listed.origin, now)))
		page.Members = append(page.Members, describeMember(listed))
	}
	return nil
}
