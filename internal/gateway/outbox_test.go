package gateway

import (
	"bytes"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/limits"
)

func TestOutboxWritesEverythingInOrderAndOnTime(t *testing.T) {
	type step struct {
		IsKey           bool
		Pause, MaxDelay time.Duration
	}
	delays := rapid.SampledFrom([]time.Duration{0, 1, 2, 5, 20, 100})
	steps := rapid.SliceOf(rapid.Custom(func(t *rapid.T) step {
		return step{rapid.Bool().Draw(t, "is key"), delays.Draw(t, "pause"), delays.Draw(t, "maximum delay")}
	}))
	rapid.Check(t, func(rt *rapid.T) {
		plan := steps.Draw(rt, "steps")
		queuedAt, writtenAt := make([]time.Time, len(plan)), make([]time.Time, len(plan))
		var order []uint32
		synctest.Test(t, func(*testing.T) {
			var o outbox
			o.initialize(func(b *batch) {
				records := append(bytes.Join(b.messages, nil), b.keys...)
				for ; len(records) > 0; records = records[limits.KeyRecordSize:] {
					index := binary.BigEndian.Uint32(records)
					order, writtenAt[index] = append(order, index), time.Now()
				}
			})
			for index, s := range plan {
				time.Sleep(s.Pause)
				record := make([]byte, limits.KeyRecordSize)
				binary.BigEndian.PutUint32(record, uint32(index))
				if queuedAt[index] = time.Now(); s.IsKey {
					o.SendKeys(record, false, s.MaxDelay)
				} else {
					o.Send(record, s.MaxDelay)
				}
			}
			time.Sleep(time.Second)
		})
		if len(order) != len(plan) {
			rt.Fatalf("wrote %d of %d", len(order), len(plan))
		}
		for position, index := range order {
			if delay := writtenAt[index].Sub(queuedAt[index]); delay > plan[index].MaxDelay {
				rt.Fatalf("step %d was written after %v", index, delay)
			}
			for _, later := range order[position:] {
				if later < index && (!plan[later].IsKey || plan[index].IsKey) {
					rt.Fatalf("step %d was written before step %d", index, later)
				}
			}
		}
	})
}

func TestOutboxSizeLimit(t *testing.T) {
	for size, expectsOverflow := range map[int]bool{maxQueueSize: false, maxQueueSize + 1: true} {
		synctest.Test(t, func(t *testing.T) {
			var o outbox
			isTruncated := make(chan bool)
			o.initialize(func(b *batch) { isTruncated <- b.isTruncated })
			o.SendKeys(make([]byte, size), false, time.Second)
			if <-isTruncated != expectsOverflow {
				t.Errorf("%d bytes: overflow = %t", size, !expectsOverflow)
			}
		})
	}
}

// BenchmarkOutbox queues 100 items for each flush.
func BenchmarkOutbox(b *testing.B) {
	record := make([]byte, limits.KeyRecordSize)
	for name, send := range map[string]func(*outbox){
		"Send":     func(o *outbox) { o.Send(record, time.Hour) },
		"SendKeys": func(o *outbox) { o.SendKeys(record, false, time.Hour) },
	} {
		b.Run(name, func(b *testing.B) {
			var o outbox
			o.initialize(func(*batch) {})
			b.ReportAllocs()
			for count := 1; b.Loop(); count++ {
				if send(&o); count%100 == 0 {
					o.handleTimer()
				}
			}
		})
	}
}
