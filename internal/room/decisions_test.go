package room

import "testing"

func TestRepetitionIsNoNewEndOfTheCall(t *testing.T) {
	f := newFixture(t)
	digests := []uint64{f.GetCallEndDigest()}
	original := f.send(removeDevices(moderator, ""))
	for range 2 {
		digests = append(digests, f.GetCallEndDigest())
		repetition := removeDevices(moderator, "")
		repetition.RepeatedEvent = original[:]
		f.send(repetition)
	}
	for index, digest := range digests {
		if actual := f.HasCallEndSince(digest); actual != (index == 0) {
			t.Errorf("HasCallEndSince(digest %d) = %t after the repetitions", index, actual)
		}
	}
	f.send(removeDevices(moderator, ""))
	for index, digest := range digests {
		if !f.HasCallEndSince(digest) {
			t.Errorf("HasCallEndSince(digest %d) = false after a new end", index)
		}
	}
}
