package panics

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

func TestRepeatedInputCausesFewPanicsInADay(t *testing.T) {
	var table Table
	source, panicCount := Source{"@alice:a", "Join"}, 0
	for now := clock.Epoch; now < clock.Epoch.Add(24*time.Hour); now = now.Add(time.Second) {
		table.StartIteration()
		if table.AdmitInput(source, now) == nil {
			_, _ = table.RecordPanic("defect", nil, now)
			panicCount++
		}
		for _, other := range []Source{{"@bob:a", "Join"}, {"@alice:a", "Leave"}} {
			table.StartIteration()
			if err := table.AdmitInput(other, now); err != nil {
				t.Fatalf("%v is refused: %v", other, err)
			}
		}
	}
	if panicCount != 12 {
		t.Errorf("got %d panics, expected 2 at once and 10 after refusals of 1 to 512 minutes", panicCount)
	}
}

func TestPanicWithoutAnInputSuspectsTheUsersOfTheOpenBatch(t *testing.T) {
	var table Table
	earlier, user := Source{"@bob:a", "Join"}, Source{"@alice:a", "Join"}
	_ = table.AdmitInput(earlier, clock.Epoch)
	table.StartBatch()
	for _, source := range []Source{user, {"b", PeerMessages}, user} {
		_ = table.AdmitInput(source, clock.Epoch)
		table.StartIteration()
	}
	if suspects, _ := table.RecordPanic("defect", nil, clock.Epoch); !slices.Equal(suspects, []Source{user}) {
		t.Errorf("got the suspects %v, expected %v", suspects, user)
	}
}
