package textfile

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestDecode(t *testing.T) {
	for _, input := range []string{"é\n", "\xef\xbb\xbfé\r\n", "\xff\xfe\xe9\x00\r\x00\n\x00", "\xfe\xff\x00\xe9\x00\n"} {
		if text, err := Decode([]byte(input)); err != nil || string(text) != "é\n" {
			t.Errorf("Decode(%q) = %q, %v", input, text, err)
		}
	}
	for _, input := range []string{"a\n\xe9\n", "\xef\xbb\xbfa\n\xe9\n"} {
		if _, err := Decode([]byte(input)); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("Decode(%q): %v, expected an error for line 2", input, err)
		}
	}
}

func TestReadSizeLimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tëxt file")
	for size, isAccepted := range map[int]bool{MaxSize: true, MaxSize + 1: false} {
		if err := os.WriteFile(path, bytes.Repeat([]byte("a"), size), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Read(path); (err == nil) != isAccepted {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("\xff\xfe\xe9\x00\r\x00\n\x00"))
	f.Fuzz(func(t *testing.T, input []byte) {
		if text, err := Decode(input); err == nil && !utf8.Valid(text) {
			t.Fatalf("Decode(%q) = %q", input, text)
		}
	})
}
