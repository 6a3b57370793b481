package edge

import pb "github.com/rollcall/rollcall/proto/rollcall/v1"

// ExtractKeepAlives moves the keep-alives of batch to a batch of their own. It returns nil if batch is nil or has none.
func ExtractKeepAlives(batch *pb.EdgeBatch) *pb.EdgeBatch {
	if len(batch.GetKeepAliveSessions())+len(batch.GetDormantKeepAlives()) == 0 {
		return nil
	}
	extracted := &pb.EdgeBatch{KeepAliveSessions: batch.KeepAliveSessions, KeepAliveTimesUs: batch.KeepAliveTimesUs, DormantKeepAlives: batch.DormantKeepAlives}
	batch.KeepAliveSessions, batch.KeepAliveTimesUs, batch.DormantKeepAlives = nil, nil, nil
	return extracted
}

// TakeKeepAlives returns the keep-alives that wait for the next batch, or nil. Only Core.SendBatch may call it, and must apply
// them before it returns, so that they precede their sessions' closes (P6).
func (l *Link) TakeKeepAlives() *pb.EdgeBatch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return ExtractKeepAlives(l.batch)
}
