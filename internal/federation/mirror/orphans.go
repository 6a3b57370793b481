package mirror

import (
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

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
