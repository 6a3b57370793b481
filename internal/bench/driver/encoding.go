package driver

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An encoded record is a sequence of varints: its kind, its subject, its time relative to the
// stream's previous record, and the fields of its kind. A membership is an index into the stream's
// table of IDs. The first unused index is followed by the ID, which it adds to the table.

type fieldSet uint16

const (
	fieldMembership fieldSet = 1 << iota
	fieldMemberships
	fieldReason
	fieldKeyIndex
	fieldFingerprint
	fieldFrame // with the outcome
	fieldReceipt
	fieldDelay
	fieldCause
)

var fieldsByKind = [recordKindCount]fieldSet{
	recordServerChange:   fieldMembership | fieldReason | fieldDelay,
	recordServerSnapshot: fieldMemberships | fieldDelay,
	recordLockoutAttempt: fieldMembership | fieldFrame,
	recordBanReceipt:     fieldReceipt,
	recordUnsavedBan:     fieldReceipt,
	recordDisconnect:     fieldCause,
	recordNodeLoss:       fieldDelay,
	recordJoinRequest:    fieldMembership,
	recordJoinReceipt:    fieldReceipt,
	recordLeaveReceipt:   fieldReceipt,
	recordMembershipEnd:  fieldReason,
	recordRosterAddition: fieldMembership,
	recordRosterRemoval:  fieldMembership | fieldReason,
	recordKeysEncrypted:  fieldMemberships | fieldKeyIndex,
	recordBucketKey:      fieldMemberships | fieldKeyIndex | fieldFingerprint,
	recordKeyReceived:    fieldMembership | fieldKeyIndex,
	recordLobby:          fieldKeyIndex,
	recordKeySwitch:      fieldKeyIndex,
	recordFrameSent:      fieldFrame,
	recordDecryption:     fieldFrame,
	recordHeldDecryption: fieldFrame | fieldDelay,
	recordSpeechRequest:  fieldDelay,
	recordSummaryCount:   fieldKeyIndex,
	recordPage:           fieldMemberships,
	recordLastPage:       fieldMemberships,
}

var errTruncatedRecord = errors.New("a record is truncated")

// recordEncoder appends the records of one stream to batch. The zero value is ready.
type recordEncoder struct {
	batch      []byte
	previousAt time.Duration
	indexes    map[check.MembershipID]uint32
}

func (e *recordEncoder) encodeRecord(r *record) {
	e.appendNumber(uint64(r.kind))
	e.appendNumber(uint64(r.subject))
	e.appendDuration(r.at - e.previousAt)
	e.previousAt = r.at
	fields := fieldsByKind[r.kind]
	if fields&fieldMembership != 0 {
		e.appendMembership(&r.membership)
	}
	if fields&fieldMemberships != 0 {
		e.appendNumber(uint64(len(r.memberships)))
		for index := range r.memberships {
			e.appendMembership(&r.memberships[index])
		}
	}
	if fields&fieldReason != 0 {
		e.appendNumber(uint64(uint32(r.reason)))
	}
	if fields&fieldDelay != 0 {
		e.appendDuration(r.delay)
	}
	if fields&fieldKeyIndex != 0 {
		e.appendNumber(r.keyIndex)
	}
	if fields&fieldFingerprint != 0 {
		e.appendNumber(r.fingerprint)
	}
	if fields&fieldFrame != 0 {
		e.appendMembership(&r.frame.Sender)
		e.appendNumber(r.frame.KeyIndex)
		e.appendDuration(r.frame.SentAt - r.at)
		e.appendDuration(r.frame.EncryptedAt - r.at)
		e.appendNumber(uint64(r.outcome))
	}
	if fields&fieldReceipt != 0 {
		var isMirrored uint64
		if r.receipt.GetIsMirrored() {
			isMirrored = 1
		}
		e.appendNumber(isMirrored)
		e.appendNumber(uint64(len(r.receipt.GetEventId())))
		e.batch = append(e.batch, r.receipt.GetEventId()...)
	}
	if fields&fieldCause != 0 {
		e.appendNumber(uint64(len(r.cause)))
		e.batch = append(e.batch, r.cause...)
	}
}

func (e *recordEncoder) appendNumber(number uint64) { e.batch = binary.AppendUvarint(e.batch, number) }

func (e *recordEncoder) appendDuration(duration time.Duration) {
	e.batch = binary.AppendVarint(e.batch, int64(duration))
}

func (e *recordEncoder) appendMembership(id *check.MembershipID) {
	if index, isKnown := e.indexes[*id]; isKnown {
		e.appendNumber(uint64(index))
		return
	}
	if e.indexes == nil {
		e.indexes = map[check.MembershipID]uint32{}
	}
	index := uint32(len(e.indexes))
	e.indexes[*id] = index
	e.appendNumber(uint64(index))
	e.batch = append(e.batch, id[:]...)
}

// recordDecoder consumes the records of one stream from batch. The zero value is ready.
type recordDecoder struct {
	batch      []byte
	previousAt time.Duration
	ids        []check.MembershipID
	// err is the first error. The values that are read after it are meaningless.
	err error
}

// decodeRecord overwrites r, and reuses the array of r.memberships.
func (d *recordDecoder) decodeRecord(r *record) error {
	*r = record{memberships: r.memberships[:0]}
	r.kind = recordKind(d.readNumber("kind", uint64(recordKindCount-1)))
	r.subject = int(d.readNumber("subject", math.MaxInt32))
	r.at = d.previousAt + d.readDuration()
	d.previousAt = r.at
	fields := fieldsByKind[r.kind]
	if fields&fieldMembership != 0 {
		r.membership = d.readMembership()
	}
	if fields&fieldMemberships != 0 {
		for range d.readNumber("membership count", uint64(len(d.batch))) {
			r.memberships = append(r.memberships, d.readMembership())
		}
	}
	if fields&fieldReason != 0 {
		r.reason = pb.LeaveReason(d.readNumber("reason", math.MaxUint32))
	}
	if fields&fieldDelay != 0 {
		r.delay = d.readDuration()
	}
	if fields&fieldKeyIndex != 0 {
		r.keyIndex = d.readNumber("key index", math.MaxUint64)
	}
	if fields&fieldFingerprint != 0 {
		r.fingerprint = d.readNumber("fingerprint", math.MaxUint64)
	}
	if fields&fieldFrame != 0 {
		r.frame.Sender = d.readMembership()
		r.frame.KeyIndex = d.readNumber("key index", math.MaxUint64)
		r.frame.SentAt = r.at + d.readDuration()
		r.frame.EncryptedAt = r.at + d.readDuration()
		r.outcome = check.Outcome(d.readNumber("outcome", uint64(check.WrongPlaintext)))
	}
	if fields&fieldReceipt != 0 {
		r.receipt = &pb.Receipt{IsMirrored: d.readNumber("is_mirrored", 1) == 1}
		r.receipt.EventId = bytes.Clone(d.readBytes(int(d.readNumber("event ID size", math.MaxInt32))))
	}
	if fields&fieldCause != 0 {
		r.cause = string(d.readBytes(int(d.readNumber("cause size", math.MaxInt32))))
	}
	return d.err
}

// readNumber returns zero for a number above maxNumber.
func (d *recordDecoder) readNumber(name string, maxNumber uint64) uint64 {
	number, size := binary.Uvarint(d.batch)
	switch {
	case size <= 0:
		d.setError(errTruncatedRecord)
	case number > maxNumber:
		d.setError(fmt.Errorf("a record's %s is %d, expected at most %d", name, number, maxNumber))
	default:
		d.batch = d.batch[size:]
		return number
	}
	return 0
}

func (d *recordDecoder) readDuration() time.Duration {
	number, size := binary.Varint(d.batch)
	if size <= 0 {
		d.setError(errTruncatedRecord)
		return 0
	}
	d.batch = d.batch[size:]
	return time.Duration(number)
}

func (d *recordDecoder) readBytes(size int) (content []byte) {
	if size > len(d.batch) {
		d.setError(errTruncatedRecord)
		return nil
	}
	content, d.batch = d.batch[:size], d.batch[size:]
	return content
}

func (d *recordDecoder) readMembership() (id check.MembershipID) {
	index := int(d.readNumber("membership index", uint64(len(d.ids))))
	if index < len(d.ids) {
		return d.ids[index]
	}
	copy(id[:], d.readBytes(len(id)))
	d.ids = append(d.ids, id)
	return id
}

func (d *recordDecoder) setError(err error) {
	if d.err == nil {
		d.err, d.batch = err, nil
	}
}
