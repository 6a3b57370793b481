package store

import "fmt"

// formatRetirementScanKey names the row that marks a signing key for whose retirement every stored room has been loaded.
func formatRetirementScanKey(keyID uint32) []byte {
	return fmt.Appendf(nil, "v/retired-key/%08x", keyID)
}

// FinishRetirementScan records that each stored room has the retirement of this server's key keyID, or is active.
func (b *Batch) FinishRetirementScan(keyID uint32) { b.setFlag(formatRetirementScanKey(keyID), true) }

// HasFinishedRetirementScan reports whether FinishRetirementScan was called for keyID.
func (s *Store) HasFinishedRetirementScan(keyID uint32) (isFinished bool, err error) {
	key := formatRetirementScanKey(keyID)
	err = s.scanRows(key, key, func(_, _ []byte) (bool, error) {
		isFinished = true
		return false, nil
	})
	return isFinished, err
}
