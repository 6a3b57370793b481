package runner

import (
	"encoding/csv"
	"io"
	"strconv"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
)

var joinLogColumns = []string{
	"group", "server", "scheduled_at_ms", "requested_ms", "roster_ms",
	"keys_received_p50_ms", "keys_received_p90_ms", "keys_received_ms", "keys_received_last_server",
	"own_key_delivered_p50_ms", "own_key_delivered_p90_ms", "own_key_delivered_ms", "own_key_delivered_last_server",
}

// joinLog collects a worker's measured joins, so that no file is written during the run.
type joinLog struct {
	mutex sync.Mutex
	rows  [][]string
}

func (l *joinLog) addJoin(group string, trace check.JoinTrace) {
	row := []string{group, strconv.Itoa(trace.Server), formatMilliseconds(trace.ScheduledAt), formatMilliseconds(trace.Requested), formatMilliseconds(trace.Roster)}
	for _, exchange := range []check.ExchangeTrace{trace.KeysReceived, trace.OwnKeyDelivered} {
		row = append(row, formatMilliseconds(exchange.P50), formatMilliseconds(exchange.P90), formatMilliseconds(exchange.Max), strconv.Itoa(exchange.LastServer))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rows = append(l.rows, row)
}

func (l *joinLog) writeCSV(file io.Writer) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return csv.NewWriter(file).WriteAll(append([][]string{joinLogColumns}, l.rows...))
}

func formatMilliseconds(duration time.Duration) string {
	return strconv.FormatFloat(float64(duration)/float64(time.Millisecond), 'f', 1, 64)
}
