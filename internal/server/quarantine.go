package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A quarantined write may have been acknowledged, or may have failed and been overtaken by a later one (mirror/orphans.go).
// Until the operator decides, the server admits nobody whom it could exclude.

const (
	maxListedWriteCount = 1000
	// quarantineRetryDelay is long, because only the operator or a mirror ends the refusal.
	quarantineRetryDelay = 5 * time.Second
)

// loadQuarantine updates r.quarantine. It must follow recovery, which may have returned the quarantined records.
func (r *run) loadQuarantine() error {
	payloads, err := r.mirror.ListQuarantinedPayloads()
	if err != nil {
		return err
	}
	summary, err := summarizeQuarantine(payloads)
	r.quarantine.Store(summary)
	return err
}

func summarizeQuarantine(payloads [][]byte) (*pb.GetQuarantineResponse, error) {
	summary := &pb.GetQuarantineResponse{RecordCount: uint32(len(payloads))}
	for _, payload := range payloads {
		record := &pb.LogRecord{}
		if err := proto.Unmarshal(payload, record); err != nil {
			return nil, fmt.Errorf("decode a quarantined record: %w", err)
		}
		for _, signed := range record.Events {
			decoded, err := event.Decode(signed)
			if err != nil {
				return nil, fmt.Errorf("decode a quarantined event: %w", err)
			}
			summary.Writes = append(summary.Writes, describeEvent(decoded))
			if mayChangeAdmission(decoded.Body) {
				summary.RoomIds = append(summary.RoomIds, decoded.RoomID)
			}
		}
		for _, rule := range record.AccessRules {
			summary.Writes = append(summary.Writes, "access_rule "+formatMessage(&pb.AccessRule{UserId: rule.UserId, DeviceId: rule.DeviceId, IsDenied: rule.IsDenied}))
			summary.UserIds = append(summary.UserIds, rule.UserId)
		}
		for _, link := range record.GuestLinks {
			if link.IsRevoked && !store.IsLinkTombstone(link) {
				summary.Writes = append(summary.Writes, fmt.Sprintf("revocation of guest link %s of %s", link.LinkId, link.RoomId))
				summary.RoomIds = append(summary.RoomIds, link.RoomId)
			}
		}
		for range record.Erasures {
			summary.Writes = append(summary.Writes, "erasure of a user's stays")
		}
	}
	slices.Sort(summary.RoomIds)
	slices.Sort(summary.UserIds)
	summary.RoomIds, summary.UserIds = slices.Compact(summary.RoomIds), slices.Compact(summary.UserIds)
	summary.Writes = summary.Writes[:min(len(summary.Writes), maxListedWriteCount)]
	return summary, nil
}

// mayChangeAdmission reports whether the room could admit other users or devices, or let others send, with body than without it.
func mayChangeAdmission(body *pb.Event) bool {
	if kinds := body.GetCallGrant().GetGrantedKinds(); slices.Contains(kinds, pb.GrantKind_GRANT_KIND_GUEST_BAN) || slices.Contains(kinds, pb.GrantKind_GRANT_KIND_SILENCE) {
		return true
	}
	return event.GetClass(body) == event.ClassControl && body.GetCreate() == nil && body.GetName() == nil &&
		body.GetMember().GetMembership() != pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
}

func describeEvent(described *event.Event) string {
	body := described.Body
	content := formatMessage(&pb.Event{Intent: body.Intent, Content: body.Content})
	switch {
	case body.GetCallEntry() != nil:
		content = fmt.Sprintf("call_entry of device %q", body.GetCallEntry().DeviceId)
	case body.GetCallLeave() != nil:
		content = fmt.Sprintf("call_leave of device %q", body.GetCallLeave().DeviceId)
	}
	return fmt.Sprintf("%s %s in %s: %s", time.UnixMilli(body.CreatedAtMs).UTC().Format(time.RFC3339), body.Sender, described.RoomID, content)
}

func formatMessage(message proto.Message) string { return prototext.MarshalOptions{}.Format(message) }

// checkQuarantinedJoin is core.Options.CheckQuarantine.
func (r *run) checkQuarantinedJoin(roomID, userID string) error {
	summary, subject := r.quarantine.Load(), "room "+roomID
	if _, isAffected := slices.BinarySearch(summary.GetRoomIds(), roomID); !isAffected {
		if _, isAffected = slices.BinarySearch(summary.GetUserIds(), userID); !isAffected {
			return nil
		}
		subject = "user " + userID
	}
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, quarantineRetryDelay,
		"a write that concerns %s is in quarantine since the loss of a node, so joins are refused until the server's operator applies or discards it", subject)
}

// checkQuarantine returns an error while the operator must decide.
func (r *run) checkQuarantine() error {
	summary := r.quarantine.Load()
	if summary.GetRecordCount() == 0 {
		return nil
	}
	var refusal string
	if affected := slices.Concat(summary.RoomIds, summary.UserIds); len(affected) > 0 {
		refusal = fmt.Sprintf(", and joins are refused for %.500s", strings.Join(affected, ", "))
	}
	return fmt.Errorf("%d records of a node are not known to be committed%s; see `rollcall quarantine list`, then run `rollcall quarantine apply` or `rollcall quarantine discard`",
		summary.RecordCount, refusal)
}

func (s adminService) GetQuarantine(context.Context, *pb.GetQuarantineRequest) (response *pb.GetQuarantineResponse, _ error) {
	err := s.readStore(func(r *run) error { response = r.quarantine.Load(); return nil })
	return response, err
}

func (s adminService) ResolveQuarantine(ctx context.Context, request *pb.ResolveQuarantineRequest) (*pb.ResolveQuarantineResponse, error) {
	isApplied := request.Action == pb.QuarantineAction_QUARANTINE_ACTION_APPLY
	if !isApplied && request.Action != pb.QuarantineAction_QUARANTINE_ACTION_DISCARD {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "action is %v, expected QUARANTINE_ACTION_APPLY or QUARANTINE_ACTION_DISCARD", request.Action)
	}
	current, err := s.getRun()
	if err == nil {
		err = current.engine.CheckReady()
	}
	if err != nil {
		return nil, err
	}
	response := &pb.ResolveQuarantineResponse{}
	return response, current.changeLostRecords(ctx, func() (hasStaged bool, _ error) {
		if response.RecordCount = current.quarantine.Load().GetRecordCount(); response.RecordCount == 0 {
			return false, current.store.Confirm()
		}
		return current.mirror.ResolveQuarantine(isApplied)
	})
}
