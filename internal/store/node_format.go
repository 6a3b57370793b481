package store

import (
	"strconv"

	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// FindEntryFormat returns the highest format version that entry, from Overlay.TakeEntries, writes, or zero.
func FindEntryFormat(entry []byte) (version int) {
	for reader := batchrepr.Read(entry); ; {
		_, key, value, hasWrite, _ := reader.Next() // Batch.AddEntry returns the error.
		if !hasWrite {
			return version
		}
		if string(key) == formatVersionKey {
			written, _ := strconv.Atoi(string(value)) // ReadFormatVersion returns the error.
			version = max(version, written)
		}
	}
}
