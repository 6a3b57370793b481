package driver

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/check"
)

const (
	// receiverCount is how many devices decrypt each frame, if the call has that many others.
	receiverCount = 8
	// blockSize is how many senders share a goroutine and a timer.
	blockSize     = 32
	plaintextSize = 32
	// roundGrid is the spacing of the times at which a driver's blocks may begin their first round.
	// Blocks that are due together share one thread wake-up, which costs as much as a whole round.
	roundGrid = 20 * time.Millisecond
)

// sentFrame is a frame with the checker's record of it. The zero value is no frame.
type sentFrame struct {
	client.Frame
	record check.Frame
}

// frameLoop sends the frames of a block of senders. Its goroutine owns it.
type frameLoop struct {
	call      *call
	slots     []int
	random    *rand.Rand
	receivers []*device
}

func (c *call) startFrames() {
	if c.Group.FramesPerSecond == 0 {
		return
	}
	var senderSlots []int
	for index, slot := range c.Slots {
		if slot.IsSender && c.isLocal[index] {
			senderSlots = append(senderSlots, index)
		}
	}
	purpose := "frames"
	if part := c.driver.part; part != nil {
		purpose = fmt.Sprintf("frames of part %d", part.PartIndex)
	}
	random := c.driver.Plan.NewRandom(purpose, c.Index)
	for slots := range slices.Chunk(senderSlots, blockSize) {
		loop := &frameLoop{call: c, slots: slots, random: rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))}
		c.driver.goroutines.Go(loop.sendFrames)
	}
}

// sendFrames runs until the scenario's duration. A late round is sent late, not skipped.
func (l *frameLoop) sendFrames() {
	d := l.call.driver
	convertRounds := func(roundCount float64) time.Duration {
		return time.Duration(min(roundCount/l.call.Group.FramesPerSecond, d.duration.Seconds()+1) * 1e9)
	}
	// The offset keeps the drivers of one machine from waking together.
	offset := time.Duration(d.Calls[0].Index) * time.Millisecond % roundGrid
	firstAt := convertRounds(l.random.Float64()).Truncate(roundGrid) + offset
	for round := 0.0; ; round++ {
		at := firstAt + convertRounds(round)
		if at >= d.duration || d.Clock.WaitUntil(d.ctx, at) != nil || d.Clock.GetElapsed() >= d.duration {
			return
		}
		if lag := d.Clock.GetElapsed() - at; d.isMeasured(at) {
			d.updateResult(func(result *Result) { result.FrameLag.Add(lag) })
		}
		for _, slot := range l.slots {
			if sender := l.call.occupants[slot].Load(); sender != nil && sender.sdk.Load() != nil {
				l.sendFrame(sender)
			}
		}
	}
}

func (l *frameLoop) sendFrame(sender *device) {
	c := l.call
	// Random content makes a frame that decrypts to any other frame's content detectable.
	var plaintext [plaintextSize]byte
	binary.BigEndian.PutUint64(plaintext[:], l.random.Uint64())

	sentAt := c.driver.Clock.GetElapsed()
	encrypted, err := sender.sdk.Load().Encrypt(plaintext[:])
	encryptedAt := c.driver.Clock.GetElapsed()
	if err != nil {
		if sender.isMember() {
			sender.recordAt(sentAt, record{kind: recordFrameWithheld})
		}
		return
	}
	keyIndex, err := client.ParseKeyIndex(encrypted.Data)
	if err != nil {
		c.driver.recordError("parse a frame", err)
		return
	}
	frame := sentFrame{encrypted, check.Frame{Sender: convertID(encrypted.Sender), KeyIndex: uint64(keyIndex), SentAt: sentAt, EncryptedAt: encryptedAt}}
	sender.recordAt(encryptedAt, record{kind: recordFrameSent, frame: frame.record})
	sender.keepRecentFrame(frame)

	l.selectReceivers(sender)
	for _, receiver := range l.receivers {
		receiver.receiveFrame(frame, plaintext[:])
	}
	clear(l.receivers)
	if departed := c.selectDeparture(sentAt, l.random); departed != nil {
		if outcome, hasTried := departed.tryFrame(frame); hasTried {
			c.recordProbe(departed.holder, frame, outcome)
		}
	}
}

// receiveFrame records only a wrong plaintext if the device rejoins meanwhile, because the outcome
// could then be that of either membership.
func (d *device) receiveFrame(frame sentFrame, plaintext []byte) {
	sdk := d.sdk.Load()
	if sdk == nil {
		return
	}
	membershipCount := d.membershipCount.Load()
	decrypted, err := sdk.Decrypt(frame.Frame)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch now := d.call.driver.Clock.GetElapsed(); {
	case err == nil && !bytes.Equal(decrypted, plaintext):
		d.recordAt(now, record{kind: recordDecryption, frame: frame.record, outcome: check.WrongPlaintext})
	case d.membershipCount.Load() != membershipCount:
	case err == nil:
		d.recordAt(now, record{kind: recordDecryption, frame: frame.record, outcome: check.Decrypted})
	case d.isMember():
		d.recordAt(now, record{kind: recordDecryption, frame: frame.record, outcome: check.Undecryptable})
	}
}

// selectReceivers sets l.receivers to the other members, or to receiverCount random ones.
func (l *frameLoop) selectReceivers(sender *device) {
	l.call.mutex.RLock()
	defer l.call.mutex.RUnlock()
	members := l.call.members
	if len(members) <= receiverCount+1 {
		l.receivers = slices.DeleteFunc(append(l.receivers[:0], members...), func(member *device) bool { return member == sender })
		return
	}
	for l.receivers = l.receivers[:0]; len(l.receivers) < receiverCount; {
		if member := members[l.random.IntN(len(members))]; member != sender && !slices.Contains(l.receivers, member) {
			l.receivers = append(l.receivers, member)
		}
	}
}

// isMember tells a failure of the product from one that the device's concurrent departure caused.
func (d *device) isMember() bool { return d.call.occupants[d.Slot].Load() == d && !d.isSilenced.Load() }
