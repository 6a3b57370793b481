package mirror

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An inventory is no evidence of an old disk, because a peer can list any record count, and a chunk can take minutes
// on a thin link. So each peer that lists missing records is first asked for one of them, as a probe.

// maxProbeSize takes 2 s at 0.25 Mbit/s. Append writes an empty record ahead of a larger payload, in the same batch, so the
// first record that an old disk lacks is small.
const maxProbeSize = 64 << 10

// probeState is the one probe of a link.
type probeState struct {
	isSent, isAnswered bool
	requested          missingRange
	// result waits for the recovery goroutine.
	result *pb.MirrorFetchResult
}

// isMatch reports whether result has exactly the requested record. A chunk on the other lane can overtake it.
func (p *probeState) isMatch(result *pb.MirrorFetchResult) bool {
	runs := result.GetRuns()
	return len(runs) == 1 && len(runs[0].GetRecords()) == 1 && runs[0].GetFirstIndex() == p.requested.firstIndex &&
		bytes.Equal(runs[0].GetIncarnation(), p.requested.header.incarnation[:])
}

// sendProbes probes each peer that lists missing records, unless the disk is known to be old. The caller must hold
// r.mutex.
func (r *recovery) sendProbes() {
	if r.needsRestore {
		return
	}
	for _, s := range r.sessions {
		ranges := r.listFetchable(s, nil)
		if s.source.probe.isSent || len(ranges) == 0 {
			continue
		}
		// A snapshot's records may be large, and a superseded record proves nothing.
		requested := ranges[max(0, slices.IndexFunc(ranges, func(next missingRange) bool { return next.firstIndex == 0 || !next.header.isSnapshot }))]
		requested.firstIndex = max(requested.firstIndex, r.log.superseded[requested.header.incarnation])
		requested.endIndex = requested.firstIndex + 1
		s.source.probe = probeState{isSent: true, requested: requested}
		s.sendFetch([]missingRange{requested}, true)
	}
}

func (s *session) sendFetch(ranges []missingRange, isUrgent bool) {
	fetch := &pb.MirrorFetch{IsUrgent: isUrgent}
	for _, next := range ranges {
		fetch.Ranges = append(fetch.Ranges, &pb.MirrorRange{Incarnation: next.header.incarnation[:], FirstIndex: next.firstIndex, EndIndex: next.endIndex})
	}
	s.send(federation.LaneMirror, &pb.MirrorMessage{Body: &pb.MirrorMessage_Fetch{Fetch: fetch}})
}

// checkProbes durably records the loss if a probe has returned an authentic record that the store lacks. It ignores
// any other result, because the fetch of a chunk judges the peer.
func (r *recovery) checkProbes() error {
	hasEvidence := false
	r.mutex.Lock()
	for _, s := range r.sessions {
		probe := &s.source.probe
		runs, requested, isMatch := probe.result.GetRuns(), probe.requested, probe.isMatch(probe.result)
		probe.result = nil
		if isMatch && !r.needsRestore && !r.log.hasSegment(listedSegment{requested.header, requested.endIndex}) {
			opener := r.newSealer(requested.header.incarnation)
			_, err := opener.open(requested.firstIndex, runs[0].GetRecords()[0])
			hasEvidence = hasEvidence || err == nil
		}
	}
	r.mutex.Unlock()
	if !hasEvidence {
		return nil
	}
	batch := r.options.Store.NewBatch()
	r.recordEvidence(batch)
	return cmp.Or(r.options.Store.Apply(batch), r.options.Store.Sync())
}

// recordEvidence records, in memory and in batch, that a peer has an authentic record which the disk lacked.
func (r *recovery) recordEvidence(batch *store.Batch) {
	isLate := r.isRecovered()
	r.markHeldLogsIncomplete(batch)
	if !isLate {
		batch.RequireRestore()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.needsRestore, r.hasLateEvidence = !isLate, isLate
}
