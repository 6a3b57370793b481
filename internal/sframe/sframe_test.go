package sframe

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

type vector struct {
	Suite      uint16   `json:"cipher_suite"`
	KeyID      uint64   `json:"kid"`
	Counter    uint64   `json:"ctr"`
	Encoded    hexBytes `json:"encoded"`
	BaseKey    hexBytes `json:"base_key"`
	Metadata   hexBytes `json:"metadata"`
	Plaintext  hexBytes `json:"pt"`
	Ciphertext hexBytes `json:"ct"`
}

func loadVectors(t *testing.T, section string) []vector {
	directory := os.Getenv("ROLLCALL_VECTORS_DIR")
	if directory == "" {
		t.Skip("ROLLCALL_VECTORS_DIR is unset")
	}
	var sections map[string][]vector
	if err := json.Unmarshal(requireValue(os.ReadFile(filepath.Join(directory, "sframe.json"))), &sections); err != nil || len(sections[section]) == 0 {
		t.Fatalf("sframe.json has no section %q: %v", section, err)
	}
	return sections[section]
}

func TestHeaderVectors(t *testing.T) {
	for _, v := range loadVectors(t, "header") {
		expected := Header{v.KeyID, v.Counter}
		if encoded := expected.Append(nil); !bytes.Equal(encoded, v.Encoded) {
			t.Errorf("%+v encodes as %x, expected %x", expected, encoded, v.Encoded)
		}
		if header, size, err := ParseHeader(v.Encoded); header != expected || size != len(v.Encoded) || err != nil {
			t.Errorf("%x parses as %+v of %d bytes (%v), expected %+v", v.Encoded, header, size, err, expected)
		}
	}
}

func TestFrameVectors(t *testing.T) {
	checkedCount := 0
	for _, v := range loadVectors(t, "sframe") {
		if v.Suite != cipherSuite {
			continue
		}
		checkedCount++
		cipher := NewCipher(v.KeyID, v.BaseKey)
		if frame := cipher.Seal(nil, v.Counter, v.Metadata, v.Plaintext); !bytes.Equal(frame, v.Ciphertext) {
			t.Errorf("suite %d seals %x, expected %x", v.Suite, frame, v.Ciphertext)
		}
		if plaintext, err := cipher.Open(nil, v.Metadata, v.Ciphertext); !bytes.Equal(plaintext, v.Plaintext) {
			t.Errorf("suite %d opens %x (%v), expected %x", v.Suite, plaintext, err, v.Plaintext)
		}
	}
	if checkedCount != 1 {
		t.Errorf("checked %d suites, expected 1", checkedCount)
	}
}

// Unlike TestFrameVectors, this needs no external file.
func TestEachCounterBitChangesTheKeystream(t *testing.T) {
	cipher, plaintext, isSeen := NewCipher(1, []byte("key")), make([]byte, 16), map[string]bool{}
	for bit := range 65 {
		counter := uint64(1) << bit
		frame := cipher.Seal(nil, counter, nil, plaintext)
		keystream := string(frame[len(frame)-TagSize-len(plaintext):][:len(plaintext)])
		if isSeen[keystream] {
			t.Fatalf("counter %#x repeats the nonce of another counter", counter)
		}
		isSeen[keystream] = true
	}
}

func TestOpenRefusesEveryChange(t *testing.T) {
	cipher := NewCipher(1<<16, []byte("key"))
	frame := cipher.Seal([]byte("prefix"), 300, []byte("metadata"), []byte("frame"))[len("prefix"):]
	if plaintext, err := cipher.Open(nil, []byte("metadata"), frame); string(plaintext) != "frame" {
		t.Fatalf("Open returned %q, %v", plaintext, err)
	}
	if _, err := cipher.Open(nil, []byte("other"), frame); !errors.Is(err, ErrAuthentication) {
		t.Errorf("Open with other metadata returned %v", err)
	}
	for bit := range 8 * len(frame) {
		changed := bytes.Clone(frame)
		changed[bit/8] ^= 1 << (bit % 8)
		for _, input := range [][]byte{changed, frame[:bit/8]} {
			if _, err := cipher.Open(nil, []byte("metadata"), input); err == nil {
				t.Errorf("Open accepted %x", input)
			}
		}
	}
}

func FuzzParseHeader(f *testing.F) {
	for _, seed := range [][]byte{{}, {0x12}, {0x88, 7, 9}, {0x90, 0, 9}, bytes.Repeat([]byte{0xff}, MaxHeaderSize)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if header, size, err := ParseHeader(frame); err == nil && !bytes.Equal(header.Append(nil), frame[:size]) {
			t.Errorf("%x parses as %+v, which encodes as %x", frame, header, header.Append(nil))
		}
	})
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
