package edge

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	drainInterval = 20 * time.Millisecond
	// minDrainGroupSize is 2,000 devices a second, which the other nodes absorb without delaying their own.
	minDrainGroupSize = 40
)

// DrainConnections is CloseConnections spread over at most maxDuration. The caller must refuse new sessions.
func (e *Edge) DrainConnections(ctx context.Context, maxDuration time.Duration, cause error) {
	sessions := e.listSessions()
	// The devices of one call would otherwise move together.
	rand.Shuffle(len(sessions), func(a, b int) { sessions[a], sessions[b] = sessions[b], sessions[a] })
	groupSize := max(minDrainGroupSize, len(sessions)/int(max(maxDuration/drainInterval, 1))+1)
	for index, open := range sessions {
		open.closeConnection(cause)
		if (index+1)%groupSize == 0 && e.options.Clock.Sleep(ctx, drainInterval) != nil {
			return
		}
	}
}
