package store

import "fmt"

// formatRetirementScanKey names the row that marks a stolen key of this server for which every stored room has been loaded.
func formatRetirementScanKey(keyID uint32) []byte {
	return fmt.Appendf(nil, "v/retired-key/%08x", keyID)
}

// FinishRetirementScan records that each stored room has the retirement of the key keyID, or is active.
func (b *Batch) FinishRetirementScan(keyID uint32) { b.setFlag(formatRetirementScanKey(keyID), true) }

// HasFinishedRetirementScan reports whether FinishRetirementScan was called for keyID.
func HasFinishedRetirementScan(s *Store, keyID uint32) (bool, error) {
	return s.hasRow(formatRetirementScanKey(keyID))
}
