package runner

import (
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestJoinsAreSuspendedOnlyWhileAWorkerIsStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const suspend, resume = `{"IsSuspended":true}` + "\n", `{"IsSuspended":false}` + "\n"
		var inputs [3]strings.Builder
		r := &run{ctx: t.Context()}
		for index := range inputs {
			r.children = append(r.children, &child{encoder: json.NewEncoder(&inputs[index])})
		}
		go r.runBackpressure()
		// The last child is a proxy.
		for _, step := range []struct {
			reportingCount int
			expected       string
		}{{2, ""}, {1, suspend}, {2, suspend + resume}} {
			for range 4 {
				for _, worker := range r.children[:step.reportingCount] {
					if err := worker.readMessages(strings.NewReader(`{"Progress": {}}`)); err != nil {
						t.Fatal(err)
					}
				}
				time.Sleep(time.Second)
			}
			if synctest.Wait(); inputs[0].String() != step.expected {
				t.Fatalf("the first worker has read %q, expected %q", inputs[0].String(), step.expected)
			}
		}
	})
}
