package retention

import (
	"errors"
	"time"

	"github.com/rollcall/rollcall/internal/platform/elapsed"
)

// The elapsed clock misses the downtime of a reboot. A confirmed time bounds the dates of all earlier arrivals, and so shows
// that they have expired despite that.

// arrivalBoundInterval is the resolution of those bounds, which limits their number.
const arrivalBoundInterval = time.Minute

// boundArrivals records a bound if an event has arrived since the last.
func (w *Worker) boundArrivals() error {
	latest, err := w.Store.ReadLatestArrival()
	confirmed, isConfirmed := w.ConfirmedClock.reference.getTimeAt(w.Clock.Now())
	if latest <= w.boundedArrival || !isConfirmed {
		return err
	}
	batch := w.Store.NewBatch()
	batch.PutArrivalBound(latest, confirmed.Truncate(arrivalBoundInterval).Add(arrivalBoundInterval).UnixMilli())
	w.boundedArrival = latest
	return w.Store.Apply(batch)
}

// computeArrivedBefore returns sweep.arrivedBefore for expiredBeforeMs.
func (w *Worker) computeArrivedBefore(expiredBeforeMs int64) (elapsed.Time, error) {
	batch := w.Store.NewBatch()
	latest, err := w.Store.TakeArrivalBound(batch, expiredBeforeMs)
	return max(latest+1, w.ElapsedClock.GetTimeAt(w.Clock.Now()).Add(-w.Period)), errors.Join(err, w.Store.Apply(batch))
}
