package driver

import (
	"math/rand/v2"
	"time"
)

// travellingFrame is a frame between its encryption and its arrival.
type travellingFrame struct {
	sentFrame
	sender    *device
	plaintext [plaintextSize]byte
}

// mediaPath delays the frames of one frameLoop. It is a timing wheel with one slot for each roundGrid of
// the run, so a frame costs no timer. The loop's goroutine owns it.
type mediaPath struct {
	maxDelay time.Duration
	// slots holds the frames by their arrival time, divided by roundGrid. Those before nextSlot are delivered.
	slots    map[int64][]travellingFrame
	nextSlot int64
	source   rand.PCG
}

// addFrame draws the frame's delay, and rounds its arrival down to the grid.
func (p *mediaPath) addFrame(frame *travellingFrame, random *rand.Rand) {
	slot := int64(-1)
	if p.maxDelay > 0 {
		slot = int64((frame.record.SentAt + time.Duration(random.Int64N(int64(p.maxDelay)))) / roundGrid)
	}
	if slot < p.nextSlot {
		frame.deliver(random)
		return
	}
	p.slots[slot] = append(p.slots[slot], *frame)
}

// deliverUntil delivers each frame that is due by end, at its time. It returns an error if the driver stops.
func (p *mediaPath) deliverUntil(d *Driver, end time.Duration) error {
	for ; p.maxDelay > 0 && time.Duration(p.nextSlot)*roundGrid <= end; p.nextSlot++ {
		frames := p.slots[p.nextSlot]
		if len(frames) == 0 {
			continue
		}
		err := d.Clock.WaitUntil(d.ctx, time.Duration(p.nextSlot)*roundGrid)
		if err != nil {
			return err
		}
		delete(p.slots, p.nextSlot)
		random := rand.New(&p.source)
		for index := range frames {
			frames[index].deliver(random)
		}
	}
	return nil
}

// deliver hands the frame to devices that are in the call now.
func (f *travellingFrame) deliver(random *rand.Rand) {
	for _, receiver := range f.sender.call.appendReceivers(make([]*device, 0, receiverCount+1), f.sender, random) {
		receiver.receiveFrame(f)
	}
}
