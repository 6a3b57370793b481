package driver

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/bench/check"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func drawRecord(t *rapid.T) record {
	ids := rapid.Map(rapid.ByteRange(0, 5), func(seed byte) check.MembershipID { return check.MembershipID{0: seed, 31: seed} })
	times := rapid.Map(rapid.Int64(), func(number int64) time.Duration { return time.Duration(number) })
	r := record{kind: recordKind(rapid.IntRange(0, int(recordKindCount)-1).Draw(t, "kind")), subject: rapid.IntRange(0, 1<<20).Draw(t, "subject"), at: times.Draw(t, "at")}
	fields := fieldsByKind[r.kind]
	if fields&fieldMembership != 0 {
		r.membership = ids.Draw(t, "membership")
	}
	if fields&fieldMemberships != 0 {
		r.memberships = append(r.memberships, rapid.SliceOf(ids).Draw(t, "memberships")...)
	}
	if fields&fieldReason != 0 {
		r.reason = pb.LeaveReason(rapid.Int32().Draw(t, "reason"))
	}
	if fields&fieldDelay != 0 {
		r.delay = times.Draw(t, "delay")
	}
	if fields&fieldKeyIndex != 0 {
		r.keyIndex = rapid.Uint64().Draw(t, "keyIndex")
	}
	if fields&fieldFingerprint != 0 {
		r.fingerprint = rapid.Uint64().Draw(t, "fingerprint")
	}
	if fields&fieldFrame != 0 {
		r.frame = check.Frame{Sender: ids.Draw(t, "sender"), KeyIndex: rapid.Uint64().Draw(t, "keyIndex"), SentAt: times.Draw(t, "sentAt"), EncryptedAt: times.Draw(t, "encryptedAt")}
		r.outcome = rapid.SampledFrom([]check.Outcome{check.Decrypted, check.Undecryptable, check.WrongPlaintext}).Draw(t, "outcome")
	}
	if fields&fieldReceipt != 0 {
		r.receipt = &pb.Receipt{EventId: rapid.SliceOfN(rapid.Byte(), 1, 40).Draw(t, "eventID"), IsMirrored: rapid.Bool().Draw(t, "isMirrored")}
	}
	if fields&fieldCause != 0 {
		r.cause = rapid.String().Draw(t, "cause")
	}
	return r
}

func encodeRecords(records []record) []byte {
	var encoder recordEncoder
	for _, r := range records {
		encoder.encodeRecord(&r)
	}
	return encoder.batch
}

func decodeRecords(batch []byte) (records []record, err error) {
	for decoder := (recordDecoder{batch: batch}); len(decoder.batch) > 0; {
		var r record
		if err := decoder.decodeRecord(&r); err != nil {
			return records, err
		}
		records = append(records, r)
	}
	return records, nil
}

func TestRecordsSurviveEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOfN(rapid.Custom(drawRecord), 1, 30).Draw(t, "records")
		batch := encodeRecords(expected)
		if actual, err := decodeRecords(batch); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %v with the error %v, expected %v", actual, err, expected)
		}
		if _, err := decodeRecords(batch[:len(batch)-1]); err == nil {
			t.Fatal("a truncated batch decoded without an error")
		}
	})
}

func FuzzDecodeRecord(f *testing.F) {
	for seed := range 8 {
		f.Add(encodeRecords(rapid.SliceOfN(rapid.Custom(drawRecord), 5, 10).Example(seed)))
	}
	f.Fuzz(func(t *testing.T, batch []byte) {
		expected, _ := decodeRecords(batch)
		actual, err := decodeRecords(encodeRecords(expected))
		if err != nil || !slices.EqualFunc(actual, expected, func(a, b record) bool { return reflect.DeepEqual(a, b) }) {
			t.Fatalf("decoded %v with the error %v, expected %v", actual, err, expected)
		}
	})
}
