package call

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
)

// restartedRecovery is in a grace period that began at clock.Epoch.
type restartedRecovery struct{ *transcript }

func (restartedRecovery) GetGraceStartTime() clock.Time { return clock.Epoch }
func (restartedRecovery) GetGraceEndTime() clock.Time   { return clock.Epoch.Add(limits.GracePeriod) }

// P2: the silent memberships of a crash loop must use up their grace, however many they are.
func TestUsedGraceIsStoredExceptInAStormOfResumes(t *testing.T) {
	for _, test := range []struct{ absentCount, resumeCount, expectedCount int }{
		{2 * maxStormAbsenceCount, minStormResumeCount, 0},
		{2 * maxStormAbsenceCount, minStormResumeCount - 1, 2 * maxStormAbsenceCount},
		{maxStormAbsenceCount, minStormResumeCount, maxStormAbsenceCount},
	} {
		s := newTranscript(t, 10)
		s.recovery = restartedRecovery{s}
		s.absences[s.room] = &roomAbsences{members: map[*membership]clock.Time{}}
		newMember := func() *membership {
			return &membership{room: s.room, isUnresumed: true, entry: &roster.Entry{}}
		}
		for range test.absentCount {
			s.absences[s.room].members[newMember()] = s.now
		}
		for range test.resumeCount {
			resumed := newMember()
			resumed.isUnresumed = false
			s.recordResume(resumed, &Join{session: &session{}, requestID: 1})
		}
		for range 10 {
			s.SetTime(s.now.Add(100 * time.Millisecond))
			s.countGrace()
		}
		storedCount := 0
		for _, effect := range s.Ready() {
			if _, isStored := effect.(StoreJoinRecord); isStored {
				storedCount++
			}
		}
		if storedCount != test.expectedCount {
			t.Errorf("%+v: %d records were stored", test, storedCount)
		}
	}
}

// The storm of a later restart would otherwise store a record for each membership.
func TestEndOfAGracePeriodLetsTheNextStormGoUncounted(t *testing.T) {
	s := newTranscript(t, 10)
	s.recovery, s.graceCounter.hasSkippedGrace = restartedRecovery{s}, true
	for _, age := range []time.Duration{limits.GracePeriod - time.Second, limits.GracePeriod} {
		s.SetTime(clock.Epoch.Add(age))
		s.countGrace()
		if isCleared := slices.Contains(s.Ready(), Effect(StoreSkippedGrace{false})); isCleared != (age == limits.GracePeriod) {
			t.Errorf("isCleared is %t after %v", isCleared, age)
		}
	}
}
