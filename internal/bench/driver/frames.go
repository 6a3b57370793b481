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
	"github.com/rollcall/rollcall/internal/bench/plan"
)

const (
	// receiverCount is how many devices decrypt each frame, if the call has that many others.
	receiverCount = 8
	// blockSize is how many senders of a call send their frames at the same time.
	blockSize     = 32
	plaintextSize = 32
	// maxLoopBlockCount bounds the blocks that wait for each other on one goroutine.
	maxLoopBlockCount = 32
	// roundGrid is the spacing of the times at which a driver's blocks may begin their first round.
	// Blocks that are due together share one thread wake-up, which costs as much as a whole round.
	roundGrid = 20 * time.Millisecond
)

// sentFrame is a frame with the checker's record of it. The zero value is no frame.
type sentFrame struct {
	client.Frame
	record check.Frame
}

// senderBlock is the senders of one call whose frames are due together. The goroutine of its frameLoop owns it.
type senderBlock struct {
	call   *call
	slots  []int
	source rand.PCG
}

// roundSchedule says when the rounds of a frameLoop are due.
type roundSchedule struct {
	firstAt         time.Duration
	roundsPerSecond float64
}

// frameLoop sends the frames of blocks with the same schedule, from one goroutine and one timer.
type frameLoop struct {
	roundSchedule
	driver *Driver
	blocks []senderBlock
	media  mediaPath
}

// convertRounds returns the length of roundCount rounds, or a time just past the scenario's end.
func (d *Driver) convertRounds(roundCount, roundsPerSecond float64) time.Duration {
	return time.Duration(min(roundCount/roundsPerSecond, d.duration.Seconds()+1) * 1e9)
}

func (d *Driver) startFrames() {
	// The offset keeps the drivers of one machine from waking together.
	var offset time.Duration
	if len(d.Calls) > 0 {
		offset = time.Duration(d.Calls[0].Index) * time.Millisecond % roundGrid
	}
	var loops []*frameLoop
	sharedLoops := map[roundSchedule]*frameLoop{}
	for _, c := range d.calls {
		for _, block := range c.listSenderBlocks() {
			rate := c.Group.FramesPerSecond
			schedule := roundSchedule{d.convertRounds(rand.New(&block.source).Float64(), rate).Truncate(roundGrid) + offset, rate}
			// A device of a large call holds its lock for many key agreements, which must delay no other block.
			loop, isShared := sharedLoops[schedule], len(c.Slots) <= largeCallSize
			if loop == nil || !isShared || len(loop.blocks) == maxLoopBlockCount {
				loop = &frameLoop{roundSchedule: schedule, driver: d}
				loop.media = mediaPath{maxDelay: d.Plan.Scenario.Network.MediaDelay.ToDuration(), slots: map[int64][]travellingFrame{}, source: *rand.NewPCG(block.source.Uint64(), 0)}
				loops = append(loops, loop)
				if isShared {
					sharedLoops[schedule] = loop
				}
			}
			loop.blocks = append(loop.blocks, block)
		}
	}
	for _, loop := range loops {
		d.goroutines.Go(loop.sendRounds)
	}
}

func (c *call) listSenderBlocks() (blocks []senderBlock) {
	if c.Group.FramesPerSecond == 0 {
		return nil
	}
	var senderSlots []int
	hasSpeech := map[int]bool{}
	for index, step := range c.script.Steps {
		if step.Operation == plan.OperationSpeak {
			hasSpeech[c.getDevice(index).Slot] = true
		}
	}
	for index, slot := range c.Slots {
		if (slot.IsSender || hasSpeech[index]) && c.isLocal[index] {
			senderSlots = append(senderSlots, index)
		}
	}
	purpose := "frames"
	if part := c.driver.part; part != nil {
		purpose = fmt.Sprintf("frames of part %d", part.PartIndex)
	}
	random := c.driver.Plan.NewRandom(purpose, c.Index)
	for slots := range slices.Chunk(senderSlots, blockSize) {
		blocks = append(blocks, senderBlock{call: c, slots: slots, source: *rand.NewPCG(random.Uint64(), random.Uint64())})
	}
	return blocks
}

// sendRounds runs until the scenario's duration. A late round is sent late, not skipped.
func (l *frameLoop) sendRounds() {
	d := l.driver
	for round := 0.0; ; round++ {
		at := l.firstAt + d.convertRounds(round, l.roundsPerSecond)
		if l.media.deliverUntil(d, min(at, d.duration-1)) != nil || at >= d.duration || d.Clock.WaitUntil(d.ctx, at) != nil {
			return
		}
		for index := range l.blocks {
			now := d.Clock.GetElapsed()
			if now >= d.duration {
				return
			}
			if d.isMeasured(at) {
				d.updateResult(func(result *Result) { result.FrameLag.Add(now - at) })
			}
			l.blocks[index].sendFrames(&l.media)
		}
	}
}

func (b *senderBlock) sendFrames(media *mediaPath) {
	// A separate loop lets the processor overlap the cache misses of the devices.
	senders := make([]*device, 0, blockSize)
	for _, slot := range b.slots {
		if sender := b.call.occupants[slot].Load(); sender != nil && sender.getSDK() != nil {
			senders = append(senders, sender)
		}
	}
	random := rand.New(&b.source)
	for _, sender := range senders {
		if b.call.Slots[sender.Slot].IsSender {
			b.call.sendFrame(sender, media, random)
		} else {
			sender.sendSpeechFrame(media, random)
		}
	}
}

func (c *call) sendFrame(sender *device, media *mediaPath, random *rand.Rand) {
	// Random content makes a frame that decrypts to any other frame's content detectable.
	var plaintext [plaintextSize]byte
	binary.BigEndian.PutUint64(plaintext[:], random.Uint64())

	sentAt := c.driver.Clock.GetElapsed()
	encrypted, err := sender.sdk.Encrypt(plaintext[:])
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

	media.addFrame(&travellingFrame{frame, sender, plaintext}, random)
	if departed := c.selectDeparture(sentAt, random); departed != nil {
		if outcome, hasTried := departed.tryFrame(frame); hasTried {
			c.recordLockoutAttempt(departed.holder, frame, outcome)
		}
	}
}

// receiveFrame decrypts a frame. It holds that of a former listener if its SDK can.
func (d *device) receiveFrame(frame *travellingFrame) {
	sdk := d.getSDK()
	if sdk == nil {
		return
	}
	membershipCount := d.membershipCount.Load()
	if !d.call.Slots[frame.sender.Slot].IsSender {
		held, arrivedAt := *frame, d.call.driver.Clock.GetElapsed()
		sdk.DecryptOrHold(held.Frame, func(decrypted []byte, err error) {
			d.recordOutcome(record{kind: recordHeldDecryption, at: arrivedAt}, &held, membershipCount, decrypted, err)
		})
		return
	}
	decrypted, err := sdk.Decrypt(frame.Frame)
	d.recordOutcome(record{kind: recordDecryption}, frame, membershipCount, decrypted, err)
}

// recordOutcome completes r, whose time is the frame's arrival. It records only a wrong plaintext if the device has rejoined
// since membershipCount, because the outcome could then be that of either membership.
func (d *device) recordOutcome(r record, frame *travellingFrame, membershipCount int32, decrypted []byte, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case err == nil && !bytes.Equal(decrypted, frame.plaintext[:]):
		r.outcome = check.WrongPlaintext
	case d.membershipCount.Load() != membershipCount || err != nil && !d.isMember():
		return
	case err != nil:
		r.outcome = check.Undecryptable
	}
	now := d.call.driver.Clock.GetElapsed()
	r.frame, r.delay = frame.record, now-r.at
	d.recordAt(now, r)
}

// appendReceivers fills the empty slice receivers with the other members, or with receiverCount random ones.
func (c *call) appendReceivers(receivers []*device, sender *device, random *rand.Rand) []*device {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if len(c.members) <= receiverCount+1 {
		return slices.DeleteFunc(append(receivers, c.members...), func(member *device) bool { return member == sender })
	}
	for len(receivers) < receiverCount {
		if member := c.members[random.IntN(len(c.members))]; member != sender && !slices.Contains(receivers, member) {
			receivers = append(receivers, member)
		}
	}
	return receivers
}

// isMember tells a failure of the product from one that the device's concurrent departure caused.
func (d *device) isMember() bool { return d.call.occupants[d.Slot].Load() == d && !d.isSilenced.Load() }
