package mirror

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxSegmentCount bounds the incarnations of one log, so that its inventory fits one message.
	maxSegmentCount = 100_000
	maxHeaderSize   = 96
	// A record is a payload and its AES-GCM tag.
	tagSize       = 16
	maxRecordSize = MaxPayloadSize + tagSize
	// maxChunkRecordCount and maxChunkRunCount keep the framing of one push or fetch result under 1 MiB.
	maxChunkRecordCount = 32 << 10
	maxChunkRunCount    = 4 << 10
)

// recordRange is the records of one segment from firstIndex up to but excluding endIndex.
type recordRange struct {
	incarnation          event.Incarnation
	firstIndex, endIndex uint64
}

func countRecords(ranges []recordRange) (recordCount uint64) {
	for _, next := range ranges {
		recordCount += next.endIndex - next.firstIndex
	}
	return recordCount
}

// readChunk reads a prefix of ranges that fits targetSize, or else one record. It returns no run if
// the first record is absent or too large to send.
func (m *Mirror) readChunk(owner string, ranges []recordRange, targetSize int) (runs []*pb.MirrorRun, size int, err error) {
	recordCount := uint64(0)
	for _, next := range ranges[:min(len(ranges), maxChunkRunCount)] {
		endIndex := min(next.endIndex, next.firstIndex+maxChunkRecordCount-recordCount)
		records, runSize, err := m.readRecords(owner, next.incarnation, next.firstIndex, endIndex, targetSize-size)
		if err == nil && len(records) == 0 && len(runs) == 0 {
			records, runSize, err = m.readRecords(owner, next.incarnation, next.firstIndex, next.firstIndex+1, maxRecordSize)
		}
		if err != nil {
			return nil, 0, err
		}
		if len(records) > 0 {
			runs = append(runs, &pb.MirrorRun{Incarnation: next.incarnation[:], FirstIndex: next.firstIndex, Records: records})
			size, recordCount = size+runSize, recordCount+uint64(len(records))
		}
		if next.firstIndex+uint64(len(records)) < next.endIndex {
			break
		}
	}
	return runs, size, nil
}

// send queues message on the link. The protocol has no retransmission, so it closes the link if the queue is full.
func (s *session) send(lane federation.Lane, message *pb.MirrorMessage) {
	payload, err := proto.Marshal(message)
	if err != nil {
		s.link.Close(err)
		return
	}
	isQueued := s.link.Send(lane, payload)
	if !isQueued {
		s.link.Close(errors.New("the queue of a mirror lane is full"))
	}
}

// HandleLinkUp implements federation.Handler.
func (m *Mirror) HandleLinkUp(link federation.Link) {
	name := link.GetPeerName()
	hasOtherNodes := m.options.HasOtherNodes != nil && m.options.HasOtherNodes(name)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sessions[name] = &session{link: link, name: name, hasOtherNodes: hasOtherNodes}
	m.syncSignal.raise()
}

// HandleLinkDown implements federation.Handler.
func (m *Mirror) HandleLinkDown(link federation.Link) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ended := m.sessions[link.GetPeerName()]
	if ended == nil || ended.link != link {
		return
	}
	m.startSilence(ended, m.options.Clock.Now())
	delete(m.sessions, ended.name)
	if ended.source.fetchedAt != 0 {
		m.fetchFailureCounts[ended.name]++
	}
	m.notifySignal.raise()
	m.recoverySignal.raise()
}

// HandleMessages implements federation.Handler.
func (m *Mirror) HandleMessages(link federation.Link, _ federation.Lane, messages []federation.Message) error {
	for _, message := range messages {
		if err := m.handleMessage(link, message.Payload); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mirror) handleMessage(link federation.Link, payload []byte) error {
	m.mutex.Lock()
	s := m.sessions[link.GetPeerName()]
	m.mutex.Unlock()
	if s == nil || s.link != link {
		return errors.New("mirror message on a link that is not up")
	}
	message, err := decodeMessage(payload)
	if err == nil {
		err = m.dispatch(s, message)
	}
	if err != nil {
		return fmt.Errorf("mirror message from %s: %w", s.name, err)
	}
	return nil
}

func (m *Mirror) dispatch(s *session, message *pb.MirrorMessage) error {
	switch body := message.GetBody().(type) {
	case *pb.MirrorMessage_Inventory:
		return m.handleInventory(s, body.Inventory)
	case *pb.MirrorMessage_Push:
		return m.handlePush(s, body.Push)
	case *pb.MirrorMessage_Acknowledgement:
		return m.handleAcknowledgement(s, body.Acknowledgement)
	case *pb.MirrorMessage_Fetch:
		return m.handleFetch(s, body.Fetch)
	case *pb.MirrorMessage_FetchResult:
		return m.handleFetchResult(s, body.FetchResult)
	case *pb.MirrorMessage_Release:
		return m.handleRelease(s)
	case *pb.MirrorMessage_PurgeQuery:
		m.handlePurgeQuery(s, body.PurgeQuery)
		return nil
	case *pb.MirrorMessage_PurgeConfirmation:
		m.handlePurgeConfirmation(s, body.PurgeConfirmation)
		return nil
	default:
		return errors.New("it has no known body")
	}
}
