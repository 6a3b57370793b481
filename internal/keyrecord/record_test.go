package keyrecord

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestRecordsSurviveBothEncodings(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var expected []Record
		var short, plain []byte
		for range rapid.IntRange(0, 5).Draw(t, "count") {
			record := Record{Handle: rapid.Uint32().Draw(t, "handle"), Kind: Kind(rapid.IntRange(0, 2).Draw(t, "kind")), Index: rapid.Uint64().Draw(t, "index")}
			record.Ciphertext = bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, record.Kind.GetCiphertextSize())
			if record.Kind == Plain {
				plain = record.AppendTo(plain)
			} else {
				record.Index = record.Index >> StepBitCount << StepBitCount
			}
			if size := len(record.AppendTo(nil)) - len(record.Ciphertext); size > MaxHeaderSize {
				t.Fatalf("the header has %d bytes, expected at most %d", size, MaxHeaderSize)
			}
			expected, short = append(expected, record), record.AppendTo(short)
		}
		if count, err := CountRecords(short); err != nil || count != len(expected) || !reflect.DeepEqual(slices.Collect(ListRecords(short)), expected) {
			t.Fatalf("read %d records with error %v, expected %v", count, err, expected)
		}
		if converted := ShortenRecords(AppendLongRecords(nil, short)); !bytes.Equal(converted, plain) {
			t.Fatalf("the plain records are %x, expected %x", converted, plain)
		}
	})
}

func TestMalformedRecordsAreRefused(t *testing.T) {
	for name, header := range map[string][]byte{
		"unknown kind":           {1, 7},
		"truncated ciphertext":   {0x81, 1, 0x85, 1},
		"handle of 33 bits":      {0x80, 0x80, 0x80, 0x80, 0x10, 5},
		"generation of 49 bits":  {1, 0x81, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 2},
		"step of 17 bits":        {1, 4, 0x80, 0x80, 4},
		"varint without its end": bytes.Repeat([]byte{0x80}, 11),
	} {
		size := Plain.GetCiphertextSize()
		if name == "truncated ciphertext" {
			size--
		}
		if count, err := CountRecords(append(header, make([]byte, size)...)); err == nil {
			t.Errorf("%s: read %d records, expected an error", name, count)
		}
	}
}

func FuzzCountRecords(f *testing.F) {
	f.Add(Record{Handle: 300, Kind: Bucket, Index: 1 << 30, Ciphertext: make([]byte, BucketCiphertextSize)}.AppendTo(nil))
	f.Fuzz(func(t *testing.T, records []byte) {
		if count, err := CountRecords(records); err == nil && count != len(slices.Collect(ListRecords(records))) {
			t.Errorf("counted %d records, and listed another number", count)
		}
	})
}

func TestInvalidLayoutIsRefusedByName(t *testing.T) {
	const recipientCount, index = 5, 1 << StepBitCount
	for _, test := range []struct {
		layout         Layout
		index          uint64
		ciphertextSize int
		expected       string
	}{
		{Layout{[]uint32{2, 0}, 0}, index, 208, "bucket_sizes[1] is 0"},
		{Layout{[]uint32{2, 1<<32 - 1}, 0}, index, 64, "bucket_sizes[1] is 4294967295, expected 1 to 3"},
		{Layout{[]uint32{2}, 4}, index, 176, "enrolment_count is 4"},
		{Layout{[]uint32{2}, 3}, index, 240, "240 bytes of ciphertexts, expected 172"},
		{Layout{nil, 1}, index + 1, 240, "for step 1"},
	} {
		if err := test.layout.Validate(test.index, recipientCount, test.ciphertextSize); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("layout %v: the error is %v, expected %q", test.layout, err, test.expected)
		}
	}
}

func TestGapsRestoreHandlesInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := Layout{BucketSizes: rapid.SliceOfN(rapid.Uint32Range(1, 4), 0, 3).Draw(t, "sizes")}
		handles := rapid.SliceOfN(rapid.Uint32(), 12, 14).Draw(t, "handles")
		decoded := slices.Clone(layout.EncodeGaps(handles))
		if layout.DecodeGaps(decoded); !slices.Equal(decoded, handles) {
			t.Fatalf("decoded %v, expected %v", decoded, handles)
		}
	})
}
