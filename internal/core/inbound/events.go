package inbound

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// eventChunkSize is how many events are verified on one goroutine, or applied in one iteration, so that a large batch neither
// takes long nor delays keep-alives.
const eventChunkSize = 64

// minUnpackingCost is charged for a packed page besides its events, since one without any can take milliseconds to unpack.
const minUnpackingCost = 256

func (r *receiver) handleHistoryPage(page *pb.EventBatch) (err error) {
	if len(page.PackedEvents) > 0 {
		if page.Events, err = event.UnpackEvents(page.PackedEvents); err != nil {
			return err
		}
		r.Quota.ChargeWork(minUnpackingCost)
		page.PackedEvents = nil
	}
	return r.handleEvents(page)
}

func (r *receiver) handleEvents(batch *pb.EventBatch) error {
	events, err := r.verifyEvents(batch.Events)
	if err != nil {
		return err
	}
	if len(batch.Checkpoint) > 0 {
		return r.handleCheckpoint(events, batch.Checkpoint)
	}
	// Streams come in any order, but a room begins with its create event.
	if index := slices.IndexFunc(events, func(candidate *event.Event) bool { return candidate.Body.GetCreate() != nil }); index >= 0 {
		create := events[index]
		events = slices.Insert(slices.Delete(events, index, index+1), 0, create)
		// Only a room that this server is bootstrapping, or once wrote to, is worth its disk.
		if slices.ContainsFunc(events, func(candidate *event.Event) bool { return candidate.Stream.Origin == r.ServerName }) {
			if err := r.addInput(OwnRoom{}); err != nil {
				return err
			}
		}
	}
	if err := r.handleDeletions(batch.Deletions); err != nil {
		return err
	}
	if err := r.addEvents(events, false); err != nil {
		return err
	}
	if len(batch.Withheld) > 0 {
		cursors, err := r.decodeWatermarks(batch.Withheld)
		if err != nil {
			return err
		}
		if err := r.addInput(WithheldCursors(cursors)); err != nil {
			return err
		}
	}
	if r.Lane == federation.LaneHistory {
		return r.addInput(HistoryPageEnd(events))
	}
	return nil
}

func (r *receiver) handleDeletions(encoded []*pb.StreamDeletion) (err error) {
	if len(encoded) == 0 {
		return nil
	}
	deletions := make(Deletions, len(encoded))
	for index := range encoded {
		deletions[index], err = stream.DecodeDeletion(encoded[index])
		if err != nil {
			return err
		}
		r.Quota.ChargeWork(1 + len(deletions[index].Ranges)/watermarksPerWorkUnit)
	}
	return r.addInput(deletions)
}

func (r *receiver) handleCheckpoint(events []*event.Event, encodedWatermarks []*pb.StreamMark) error {
	watermarksByOrigin, err := r.decodeWatermarks(encodedWatermarks)
	if errors.Is(err, stream.ErrTooManyStreams) {
		return nil // The summary that follows has the same watermarks; see handleSummary.
	}
	if err != nil {
		return err
	}
	watermarks := watermarksByOrigin[r.PeerName]
	if len(watermarks) != len(encodedWatermarks) || r.Lane != federation.LaneEvents || slices.ContainsFunc(watermarks, func(watermark stream.Watermark) bool { return watermark.Stream.Class != event.ClassCall }) {
		return fmt.Errorf("a checkpoint may cover only the call streams of server %s, on the events lane", r.PeerName)
	}
	liveIDs := make(map[event.MembershipID]bool, len(events))
	for _, live := range events {
		if live.Stream.Origin != r.PeerName || live.Body.GetCallEntry() == nil && live.Body.GetCallGrant() == nil {
			return fmt.Errorf("checkpoint event %s is not a call entry or a grant of server %s", live.ID, r.PeerName)
		}
		liveIDs[live.MembershipID] = true
	}
	if err := r.addInput(Checkpoint{watermarks, liveIDs}); err != nil {
		return err
	}
	return r.addEvents(events, true)
}

func (r *receiver) addEvents(events []*event.Event, isCheckpoint bool) error {
	for chunk := range slices.Chunk(events, eventChunkSize) {
		if err := r.addInput(Events{chunk, isCheckpoint}); err != nil {
			return err
		}
	}
	return nil
}

func (r *receiver) handleProofPage(page *pb.ProofPage) error {
	signed := make([]*pb.SignedEvent, len(page.Links))
	for index, link := range page.Links {
		isMalformed := func(id []byte) bool { return len(id) != 0 && len(id) != len(event.ID{}) }
		if count := len(link.AuthEventIds); (count != 0 && count != room.AuthRoleCount) || slices.ContainsFunc(link.AuthEventIds, isMalformed) {
			return fmt.Errorf("proof link %d must have 0 or %d auth_event_ids of 0 or %d bytes", index, room.AuthRoleCount, len(event.ID{}))
		}
		signed[index] = link.Event
	}
	events, err := r.verifyEvents(signed)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(events, func(linked *event.Event) bool { return linked.Stream.Class != event.ClassControl }); index >= 0 {
		return fmt.Errorf("proof link %d is not a control event", index)
	}
	for start := 0; start < len(events); start += eventChunkSize {
		end := min(start+eventChunkSize, len(events))
		if err := r.addInput(ProofLinks{page, page.Links[start:end], events[start:end]}); err != nil {
			return err
		}
	}
	return r.addInput(ProofPageEnd{page})
}

func (r *receiver) verifyEvents(signed []*pb.SignedEvent) ([]*event.Event, error) {
	if len(signed) > WorkBurst {
		return nil, fmt.Errorf("message has %d events, limit is %d", len(signed), WorkBurst)
	}
	cost := len(signed)
	for _, received := range signed {
		cost += len(received.GetBody()) / BytesPerWorkUnit
	}
	if err := r.waitForQuota(cost); err != nil {
		return nil, err
	}
	events := make([]*event.Event, len(signed))
	installed := r.Directory.Get()
	roomID, lookupKey := r.current.Message.RoomId, installed.LookupKeys
	verifyChunk := func(start int) (err error) {
		for index := start; index < min(start+eventChunkSize, len(signed)); index++ {
			events[index], err = event.Verify(signed[index], lookupKey)
			if err != nil {
				return err
			}
			if err := installed.CheckTheftReport(events[index]); err != nil {
				return err
			}
			if events[index].RoomID != roomID {
				return fmt.Errorf("event %s belongs to room %s, not %s", events[index].ID, events[index].RoomID, roomID)
			}
			events[index].Signed.RemovalElapsedUs = int64(r.convertRemovalTime(events[index]))
		}
		return nil
	}
	if len(signed) <= eventChunkSize {
		return events, verifyChunk(0)
	}
	// Earlier messages must not wait for a long verification.
	if err := r.applyPending(); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(max(runtime.GOMAXPROCS(0)-1, 1))
	for start := 0; start < len(signed); start += eventChunkSize {
		group.Go(func() error { return verifyChunk(start) })
	}
	return events, group.Wait()
}

// convertRemovalTime returns the time of a removal or a grant on this server's elapsed clock, or zero if the peer has not stated its age.
func (r *receiver) convertRemovalTime(received *event.Event) elapsed.Time {
	const maxAge = elapsed.Time(10 * 365 * 24 * time.Hour / time.Microsecond)
	stated := elapsed.Time(received.Signed.RemovalElapsedUs)
	if stated <= 0 || r.peerElapsedTime <= 0 || !admission.IsRemoval(received.Body) && !event.IsClosing(received.Body) && received.Body.GetCallGrant() == nil {
		return 0
	}
	r.WaitForDowntime()
	age := r.peerElapsedTime.Sub(min(max(stated, r.peerElapsedTime-maxAge), r.peerElapsedTime))
	return admission.ComputeRemovalTime(age, r.ElapsedClock.GetTimeAt(r.current.Dating.WrittenAt), r.ElapsedClock.GetTimeAt(r.ReceivedAt))
}
