package inbound

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/core/notices"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/resync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/retention"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (r *receiver) handleMessage(message *pb.ReplicationMessage) error {
	if r.Lane == federation.LaneRestrictions {
		return r.handleRestrictionMessage(message)
	}
	if (r.Lane == federation.LaneHistory) != (message.GetHistoryPage() != nil || message.GetProofPage().GetIsRelayed()) {
		return errors.New("history pages and relayed proof pages, and nothing else, belong on the history lane")
	}
	if err := r.waitForQuota(1); err != nil {
		return err
	}
	var err error
	switch body := message.Body.(type) {
	case nil:
		// A message of a later protocol revision.
		return nil
	case *pb.ReplicationMessage_Renewal, *pb.ReplicationMessage_PartialRenewal, *pb.ReplicationMessage_ReturnedRenewal, *pb.ReplicationMessage_RosterReport:
	case *pb.ReplicationMessage_Announcement:
		return r.handleAnnouncement(body.Announcement)
	case *pb.ReplicationMessage_Offer:
		err = validateRoomHash(body.Offer.RoomHash)
	case *pb.ReplicationMessage_RoomListRequest:
		return r.handleRoomListRequest(body.RoomListRequest)
	case *pb.ReplicationMessage_RoomListPage:
		err = resync.ValidatePage(body.RoomListPage)
	case *pb.ReplicationMessage_ErasureRequest:
		err = validateErasure(body.ErasureRequest)
	case *pb.ReplicationMessage_ErasureConfirmation:
		err = validateErasure(body.ErasureConfirmation)
	case *pb.ReplicationMessage_Notices:
		r.Quota.ChargeWork(len(body.Notices.GetPage().GetNotices()))
		err = notices.ValidateMessage(body.Notices, r.PeerName, r.ServerName)
	default:
		return r.handleRoomMessage(message)
	}
	if err != nil {
		return err
	}
	return r.addInput(message.Body)
}

func (r *receiver) handleAnnouncement(hash []byte) error {
	if err := validateRoomHash(hash); err != nil {
		return err
	}
	announcement := Announcement{Hash: hash}
	announcement.StoreError = r.Store.RunRead(func() (err error) {
		announcement.RoomID, err = r.Store.FindRoomID(store.RoomHash(hash))
		return err
	})
	return r.addInput(announcement)
}

// roomListPageWork is the units of Quota that take as long as resync.ReadPage.
const roomListPageWork = 256

func (r *receiver) handleRoomListRequest(request *pb.RoomListRequest) error {
	if err := cmp.Or(resync.ValidateCursor(request.FirstRoomHash), r.waitForQuota(roomListPageWork)); err != nil {
		return err
	}
	var answer RoomListAnswer
	answer.StoreError = r.Store.RunRead(func() (err error) {
		answer.Page, err = resync.ReadPage(r.Store, r.PeerName, request)
		return err
	})
	return r.addRequest(answer)
}

func (r *receiver) handleRoomMessage(message *pb.ReplicationMessage) error {
	if err := event.ValidateRoomID(message.RoomId); err != nil {
		return err
	}
	switch body := message.Body.(type) {
	case *pb.ReplicationMessage_Events:
		return r.handleEvents(body.Events)
	case *pb.ReplicationMessage_EventFragment:
		return r.handleFragment(body.EventFragment)
	case *pb.ReplicationMessage_HistoryPage:
		return r.handleHistoryPage(body.HistoryPage)
	case *pb.ReplicationMessage_Summary:
		return r.handleSummary(body.Summary)
	case *pb.ReplicationMessage_SummaryChanges:
		watermarks, err := r.decodeWatermarks(body.SummaryChanges.Marks)
		if err = errors.Join(err, validateFetchMarkers(body.SummaryChanges.FetchMarkers)); err != nil {
			return err
		}
		return r.addInput(SummaryChanges{body.SummaryChanges, watermarks})
	case *pb.ReplicationMessage_Introduction:
		watermarks, err := r.decodeWatermarks(body.Introduction.Marks)
		if errors.Is(err, stream.ErrTooManyStreams) {
			return nil
		}
		if err = cmp.Or(err, event.ValidateUserID(body.Introduction.EnteringUserId)); err != nil {
			return fmt.Errorf("introduction: %w", err)
		}
		return r.addRequest(Introduction{body.Introduction.EnteringUserId, watermarks})
	case *pb.ReplicationMessage_Absences:
		return r.addInput(Absences{roster.DecodeAbsences(body.Absences)})
	case *pb.ReplicationMessage_Refusal:
		return r.addInput(Refusal{body.Refusal, message.RefusedUserId})
	case *pb.ReplicationMessage_HistoryRequest:
		cursors, err := r.decodeWatermarks(body.HistoryRequest.Cursors)
		if err != nil {
			return err
		}
		return r.addRequest(HistoryRequest{cursors})
	case *pb.ReplicationMessage_ParentRequest:
		if err := validateEventIDs("event_ids of a parent request", body.ParentRequest.EventIds, replication.MaxRequestedParentCount); err != nil {
			return err
		}
		return r.addRequest(body)
	case *pb.ReplicationMessage_ProofRequest:
		err := cmp.Or(
			validateEventIDs("event_ids of a proof request", body.ProofRequest.EventIds, graph.MaxRequestedProofCount),
			validateEventIDs("attached_event_ids of a proof request", body.ProofRequest.AttachedEventIds, graph.MaxAttachedIDCount))
		if err != nil {
			return err
		}
		return r.addRequest(body)
	case *pb.ReplicationMessage_Grants:
		return r.handleGrants(body.Grants)
	case *pb.ReplicationMessage_DeferredLeaves:
		return r.handleDeferredLeaves(body.DeferredLeaves.MembershipIds)
	case *pb.ReplicationMessage_Knocks:
		return r.handleKnocks(message.RoomId, body.Knocks)
	case *pb.ReplicationMessage_ProofPage:
		return r.handleProofPage(body.ProofPage)
	case *pb.ReplicationMessage_RelayAcknowledgement, *pb.ReplicationMessage_RosterQuery, *pb.ReplicationMessage_SummaryReminder:
		return r.addInput(body)
	}
	return nil
}

func (r *receiver) handleDeferredLeaves(encoded [][]byte) error {
	ids := make(DeferredLeaves, len(encoded))
	for index, id := range encoded {
		if len(id) != len(event.MembershipID{}) {
			return fmt.Errorf("deferred leave %d has a membership ID of %d bytes, expected %d", index, len(id), len(event.MembershipID{}))
		}
		ids[index] = event.MembershipID(id)
	}
	r.Quota.ChargeWork(len(ids) / watermarksPerWorkUnit)
	return r.addInput(ids)
}

func validateRoomHash(hash []byte) error {
	if len(hash) != len(store.RoomHash{}) {
		return fmt.Errorf("room hash has %d bytes, expected %d", len(hash), len(store.RoomHash{}))
	}
	return nil
}

func validateErasure(erasure *pb.Erasure) error {
	if len(erasure.UserHash) != len(retention.UserHash{}) || erasure.BeforeMs <= 0 {
		return fmt.Errorf("an erasure has a user_hash of %d bytes and before_ms %d, expected 32 bytes and a positive time", len(erasure.UserHash), erasure.BeforeMs)
	}
	return nil
}

func validateEventIDs(fieldName string, ids [][]byte, countLimit int) error {
	if len(ids) > countLimit || slices.ContainsFunc(ids, func(id []byte) bool { return len(id) != len(event.ID{}) }) {
		return fmt.Errorf("the %s must be at most %d IDs of %d bytes", fieldName, countLimit, len(event.ID{}))
	}
	return nil
}

func (r *receiver) decodeWatermarks(encoded []*pb.StreamMark) (map[string][]stream.Watermark, error) {
	if len(encoded) > replication.MaxWatermarkCount {
		return nil, fmt.Errorf("message has %d watermarks, limit is %d", len(encoded), replication.MaxWatermarkCount)
	}
	r.Quota.ChargeWork(len(encoded) / watermarksPerWorkUnit)
	return stream.DecodeWatermarks(encoded)
}

func (r *receiver) handleSummary(summary *pb.RoomSummary) error {
	watermarks, err := r.decodeWatermarks(summary.Marks)
	if errors.Is(err, stream.ErrTooManyStreams) {
		// An honest server can exceed the limit with the leaves that it must sign. Its members in this room
		// then expire, and the link goes on serving the other rooms.
		return r.addInput(Refusal{})
	}
	if err = errors.Join(err, validateFetchMarkers(summary.FetchMarkers)); err != nil {
		return err
	}
	if summary.EnteringUserId != "" && (event.ValidateUserID(summary.EnteringUserId) != nil || event.GetServerName(summary.EnteringUserId) != r.PeerName) {
		return fmt.Errorf("entering_user_id %.80q is not a user of server %s", summary.EnteringUserId, r.PeerName)
	}
	if r.ReceivedAt.Sub(r.current.Dating.WrittenAt) > replication.MaxForwardingAge {
		summary.ForwardedRenewals = nil // They would not apply, and verifying them would lengthen the backlog.
	}
	// A forwarder does not check what an origin gave it first-hand, so a bad signature is not its fault.
	isRepeated := make(map[string]bool)
	summary.ForwardedRenewals = slices.DeleteFunc(summary.ForwardedRenewals, func(forwarded *pb.ForwardedRenewal) bool {
		// One for each origin bounds the iteration.
		if isRepeated[forwarded.SignedRenewal.GetOrigin()] {
			return true
		}
		isRepeated[forwarded.SignedRenewal.GetOrigin()] = true
		err = cmp.Or(err, r.waitForQuota(1))
		return err != nil || !roster.VerifyRenewal(forwarded.SignedRenewal, r.Directory.Get().LookupKeys)
	})
	if err != nil {
		return err
	}
	return r.addInput(Summary{summary, watermarks})
}

func validateFetchMarkers(markers []*pb.FetchMarker) error {
	isRepeated := make(map[string]bool)
	for _, marker := range markers {
		_, err := stream.DecodeWatermarks(marker.Offers)
		if !marker.IsServer && marker.Subject != "" {
			err = errors.Join(err, event.ValidateUserID(marker.Subject))
		}
		if isRepeated[marker.Subject] || slices.ContainsFunc(marker.Offers, (*pb.StreamMark).GetIsCallStream) {
			err = errors.New("its subject is repeated, or its offers name a call stream")
		}
		if err != nil {
			return fmt.Errorf("fetch marker %.80q: %w", marker.Subject, err)
		}
		isRepeated[marker.Subject] = true
	}
	return nil
}
