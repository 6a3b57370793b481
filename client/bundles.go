package client

import (
	"fmt"

	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func encodeBundle(bundle keyring.Bundle) *pb.ClientMessage {
	return &pb.ClientMessage{Body: &pb.ClientMessage_KeyBundle{KeyBundle: &pb.KeyBundle{
		KeyIndex: uint64(bundle.Index), Recipients: bundle.EncodeGaps(bundle.Recipients), Ciphertexts: bundle.Ciphertexts,
		ReportId: bundle.ReportID, CanDeferReport: bundle.CanDeferReport, BucketSizes: bundle.BucketSizes, EnrolmentCount: bundle.EnrolmentCount,
		SlackMs: uint32(bundle.Slack.Milliseconds()),
	}}}
}

// readKeyRecords returns the keys of frame as short records, and their number.
func readKeyRecords(frame *pb.ServerFrame) (records []byte, count int, err error) {
	if frame.HasShortRecords {
		count, err = keyrecord.CountRecords(frame.Keys)
		return frame.Keys, count, err
	}
	if len(frame.Keys)%limits.KeyRecordSize != 0 {
		return nil, 0, fmt.Errorf("keys has %d bytes, expected a multiple of %d", len(frame.Keys), limits.KeyRecordSize)
	}
	return keyrecord.ShortenRecords(frame.Keys), len(frame.Keys) / limits.KeyRecordSize, nil
}

// observeBundle must run before the roster of ring changes, since bundle has handles.
func (o *Observer) observeBundle(ring *keyring.Ring, bundle keyring.Bundle) {
	listIDs := func(handles []uint32) []MembershipID {
		ids := make([]MembershipID, len(handles))
		for index, handle := range handles {
			listed, _ := ring.GetMemberByHandle(handle)
			ids[index] = listed.ID
		}
		return ids
	}
	if o.KeyEncrypted != nil {
		o.KeyEncrypted(bundle.Index, listIDs(bundle.Recipients))
	}
	if o.BucketKeyUsed != nil {
		for _, use := range bundle.BucketUses {
			o.BucketKeyUsed(bundle.Index, use.Fingerprint, listIDs(use.Enrolled))
		}
	}
}
