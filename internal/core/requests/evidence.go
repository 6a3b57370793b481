package requests

import (
	"context"
	"errors"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// The API gives a reader a member only while the evidence that it has not left is recent (P3). See
// journal/decisions/failures/addition-age.md.

const (
	// cutOffWait is how long a read waits for a new link before it lists the members of a server that is cut off. With a commit,
	// it is below the 3 s after which a reader of WatchRosters opens another stream.
	cutOffWait = roomsync.AnswerTimeout
	// evidencePollInterval is how often a reader that lacks evidence looks for it.
	evidencePollInterval = 200 * time.Millisecond
)

// isOutdated reports whether a member with the evidence of evidenceAt may not be added at now.
func isOutdated(evidenceAt, now clock.Time) bool {
	return evidenceAt == 0 || now.Sub(evidenceAt) > limits.MaxAdditionAge
}

// findOldestEvidence returns the origin with shown entries that has the oldest evidence, for a read that began at startedAt.
func findOldestEvidence(r *rooms.Room, startedAt, now clock.Time) (oldest *replication.Origin, evidenceAt clock.Time) {
	oldest, evidenceAt = r.Own, now
	for _, o := range r.Origins {
		if at := getEvidenceTime(o, startedAt, now); at < evidenceAt && o.Entries.CountShown() > 0 {
			oldest, evidenceAt = o, at
		}
	}
	return oldest, evidenceAt
}

// getEvidenceTime dates the entries of o for a read that began at startedAt.
func getEvidenceTime(o *replication.Origin, startedAt, now clock.Time) clock.Time {
	return o.GetEvidenceTime(now, now.Sub(startedAt) >= cutOffWait)
}

// awaitsRenewal reports whether a read that began at startedAt waits for evidence that a failover of either server has delayed. A
// series of stalls does not prolong that.
func awaitsRenewal(r *rooms.Room, o *replication.Origin, evidenceAt, startedAt, now clock.Time) bool {
	return (rooms.AwaitsRenewal(r, evidenceAt) || o.Peer.AwaitsAdoption(evidenceAt, now)) && now.Sub(startedAt) < limits.ConvergenceTimeout
}

// waitForEvidence returns after evidencePollInterval, unless ctx ends or the core stops first.
func waitForEvidence(ctx context.Context, host Host) error {
	waitContext, cancel := context.WithTimeout(ctx, evidencePollInterval)
	defer cancel()
	if err := host.Wait(waitContext, nil); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return ctx.Err()
}
