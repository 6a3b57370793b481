package mirror

import (
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// NewRunComparator returns the replay order of the first orphaned runs of segments. A run without a header sorts first:
// it continues a segment that the leader has, or whose replay has begun. OpenMissingRecords reports an invalid header.
func NewRunComparator(serverName string, secret []byte) func(a, b *pb.MirrorRun) int {
	opener := &Mirror{options: Options{ServerName: serverName, Secret: secret}}
	decodeHeader := func(run *pb.MirrorRun) (header segmentHeader) {
		if incarnation, err := decodeIncarnation(run.Incarnation); err == nil && run.FirstIndex == 0 {
			header, _ = opener.openHeader(incarnation, run.Records[0])
		}
		return header
	}
	return func(a, b *pb.MirrorRun) int { return decodeHeader(a).compare(decodeHeader(b)) }
}

// OpenMissingRecords returns the payloads of those records of run that the log lacks. run is from the copy of the
// log on another node of this server.
func (m *Mirror) OpenMissingRecords(run *pb.MirrorRun) (payloads [][]byte, _ error) {
	incarnation, err := decodeIncarnation(run.GetIncarnation())
	if err != nil {
		return nil, err
	}
	header, headerError := segmentHeader{}, error(nil)
	if records := run.GetRecords(); run.GetFirstIndex() == 0 && len(records) > 0 {
		header, headerError = m.openHeader(incarnation, records[0])
	}
	if headerError != nil {
		return nil, headerError
	}
	m.mutex.Lock()
	depth := max(m.orphanDepths[incarnation], header.depth)
	m.orphanDepths[incarnation] = depth
	knownCount := max(1, m.log.superseded[incarnation]) // Record 0 is the header.
	if index := slices.IndexFunc(m.log.earlier, func(segment *ownSegment) bool { return segment.stored.Incarnation == incarnation }); index >= 0 {
		knownCount, depth = max(knownCount, m.log.earlier[index].stored.RecordCount), m.log.earlier[index].header.depth
	}
	m.mutex.Unlock()
	opener := m.newSealer(incarnation)
	for offset, record := range run.GetRecords() {
		if index := run.GetFirstIndex() + uint64(offset); index >= knownCount {
			payload, err := opener.open(index, record)
			if err != nil {
				return nil, err
			}
			payloads = append(payloads, m.options.AddDepth(payload, depth))
		}
	}
	return payloads, nil
}
