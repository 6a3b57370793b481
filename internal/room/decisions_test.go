package room

import "testing"

func TestRepetitionIsNoNewEndOfTheCall(t *testing.T) {
	f := newFixture(t)
	baselines := [][][]byte{f.ListHeadIDs()}
	original := f.send(removeDevices(moderator, ""))
	for range 2 {
		baselines = append(baselines, f.ListHeadIDs())
		repetition := removeDevices(moderator, "")
		repetition.RepeatedEvent = original[:]
		f.send(repetition)
	}
	for index, baseline := range baselines {
		if actual := f.HasCallEndAfter(baseline); actual != (index == 0) {
			t.Errorf("HasCallEndAfter(baseline %d) = %t after the repetitions", index, actual)
		}
	}
	f.send(removeDevices(moderator, ""))
	for index, baseline := range baselines {
		if !f.HasCallEndAfter(baseline) {
			t.Errorf("HasCallEndAfter(baseline %d) = false after a new end", index)
		}
	}
}
