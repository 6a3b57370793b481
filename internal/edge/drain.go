package edge

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	drainInterval = 20 * time.Millisecond
	// minDrainGroupSize is the least number of connections closed in each drainInterval. It gives 2,000 devices a
	// second, which the other nodes accept without delaying their own.
	minDrainGroupSize = 40
	// minShedShare in each minShedInterval ends a handover within about 3 s at the lowest budget (P8).
	minShedShare    = 0.1
	minShedInterval = 100 * time.Millisecond
	// noticeablePace is well below the pace at which joins are shed.
	noticeablePace = 100 * time.Millisecond
)

// DrainConnections is CloseConnections spread over at most maxDuration. The caller must refuse new sessions.
func (e *Edge) DrainConnections(ctx context.Context, maxDuration time.Duration, cause error) {
	sessions := e.listSessions()
	// The devices of one call would otherwise move together.
	rand.Shuffle(len(sessions), func(a, b int) { sessions[a], sessions[b] = sessions[b], sessions[a] })
	groupSize := max(minDrainGroupSize, len(sessions)/int(max(maxDuration/drainInterval, 1))+1)
	for index, open := range sessions {
		open.closeConnection(cause)
		if (index+1)%groupSize != 0 {
			continue
		}
		if err := e.options.Clock.Sleep(ctx, drainInterval); err != nil {
			return
		}
	}
}

// ShedConnections closes the newest connections: as many as the budget could take back within interval, and at least the share that minShedShare
// gives. Where packets are short, closing all at once loses half the closes, and lowers the budget of every node that shares the link.
func (e *Edge) ShedConnections(interval time.Duration, cause error) {
	for _, open := range e.selectShedSessions(e.listSessions(), interval) {
		open.closeConnection(cause)
	}
}

func (e *Edge) selectShedSessions(sessions []*session, interval time.Duration) []*session {
	affordableCount := e.options.Budget.GetStatus().Rate * interval.Seconds() / budget.ResumePacketCount
	count := int(math.Ceil(max(affordableCount, minShedShare*(interval.Seconds()/minShedInterval.Seconds())*float64(len(sessions)))))
	return sessions[max(len(sessions)-count, 0):]
}

// GetLoad returns the number of connections, and whether their writes wait or joins are shed.
func (e *Edge) GetLoad() (sessionCount int, isBehind bool) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return len(e.sessions), e.overload.isOverloaded.Load() || time.Duration(e.overload.pace.Load()) > noticeablePace
}

// IsShortOfOwnResources reports whether the edge sheds joins for a cause that another node need not share.
func (e *Edge) IsShortOfOwnResources() bool {
	shortage := e.options.Budget.GetStatus().Shortage
	return shortage != budget.CoreShortage && e.options.Clock.Now().Sub(clock.Time(e.overload.overloadedAt.Load())) < overloadLinger
}
