package notices

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Each stored ring is in memory, and each closed notice writes a tombstone to the mirrored log. So an announcer has a rate for them.
// Beyond it, its acknowledgement or subscription waits. An honest announcer then sends no page and loses nothing, and another's is ignored.
const (
	pacedNoticeInterval = 5 * time.Millisecond
	// PacedNoticeBurstCount lets a server ring a whole hall at once.
	PacedNoticeBurstCount = 10_000
)

// noticePacer outlives a peer's links, so a new one gains nothing.
type noticePacer struct {
	allowance clock.Allowance
	resumesAt clock.Time
}

// chargeNotice follows a new ring, or the tombstone of a new invitation.
func (n *noticePacer) chargeNotice(now clock.Time) {
	n.resumesAt = now.Add(n.allowance.Spend(now, pacedNoticeInterval, PacedNoticeBurstCount*pacedNoticeInterval))
}

func (p *peer) isPaused() bool { return p.table.options.Now < p.pacer.resumesAt }

// sendAcknowledgement sends the held acknowledgement, if there is one and it is due.
func (p *peer) sendAcknowledgement() {
	if p.heldAcknowledgement != nil && !p.isPaused() {
		p.send(p.heldAcknowledgement)
		p.heldAcknowledgement = nil
	}
}

func newAcknowledgement(closedIDs [][]byte) *pb.NoticeMessage {
	return &pb.NoticeMessage{Body: &pb.NoticeMessage_Acknowledgement{Acknowledgement: true}, ClosedIds: closedIDs}
}
