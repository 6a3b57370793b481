package driver

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/rollcall/rollcall/internal/bench/plan"
)

// Split makes a Driver one of the processes of a call that is too costly for one machine. Each of
// PartCount parts runs a share of the devices. The checker runs no device: it creates the room,
// watches the servers, merges the parts' records and makes the final comparison.
//
// A part opens two TCP connections to the checker, and begins each with a token. On the record
// connection it reads the room ID, writes batches, and reads an empty message when the call has been
// judged. On the clock connection it samples the checker's clock. The loss of either fails the run.
type Split struct {
	PartCount int
	// Secret authenticates the parts.
	Secret string
	// Listener is set for the checker, which closes it once all parts have connected.
	Listener net.Listener `json:"-"`
	// CheckerAddress and PartIndex are set for a part.
	CheckerAddress string
	PartIndex      int
}

const (
	// streamTimeout is how long a part may be silent on its record connection.
	streamTimeout = time.Minute
	lengthSize    = 4
)

type connectionPurpose string

const (
	purposeRecords connectionPurpose = "records"
	purposeClock   connectionPurpose = "clock"
)

func (s *Split) isPart() bool { return s != nil && s.CheckerAddress != "" }

func (s *Split) deriveToken(partIndex int, purpose connectionPurpose) []byte {
	mac := hmac.New(sha256.New, []byte(s.Secret))
	fmt.Fprintf(mac, "rollcall-bench part %d %s", partIndex, purpose)
	return mac.Sum(nil)
}

// selectSlots returns which slots of a call run in this process. Users go to the parts in turn,
// those of senders and the others separately, so each part has an even share of every server and of
// the senders, and a ban concerns one part.
func (s *Split) selectSlots(planned *plan.Call, script *plan.Script) []bool {
	isLocal := make([]bool, len(planned.Slots))
	userCounts, partsByUser := map[bool]int{}, map[int]int{}
	for index, slot := range planned.Slots {
		if !s.isPart() {
			isLocal[index] = s == nil
			continue
		}
		user := script.Devices[index].User
		if _, isAssigned := partsByUser[user]; !isAssigned {
			partsByUser[user] = userCounts[slot.IsSender] % s.PartCount
			userCounts[slot.IsSender]++
		}
		isLocal[index] = partsByUser[user] == s.PartIndex
	}
	return isLocal
}

func writeMessage(writer io.Writer, content []byte) error {
	buffers := net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(len(content))), content}
	_, err := buffers.WriteTo(writer)
	return err
}

func readMessage(reader io.Reader) ([]byte, error) {
	var header [lengthSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > maxBatchSize {
		return nil, fmt.Errorf("a message has %d bytes, expected at most %d", size, maxBatchSize)
	}
	content := make([]byte, size)
	_, err := io.ReadFull(reader, content)
	return content, err
}

// startTask runs task in a goroutine. Its error fails the run, unless ctx has ended by then.
func (d *Driver) startTask(ctx context.Context, name string, task func() error) {
	d.goroutines.Go(func() {
		if err := task(); err != nil && ctx.Err() == nil {
			d.fail(fmt.Errorf("%s: %w", name, err))
		}
	})
}
