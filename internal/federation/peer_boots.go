package federation

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A server that has rebooted counts its downtime from its peers' measurements. See journal/decisions/roster/reboot-downtime.md.

// MeasurePeerBoots updates Options.PeerBoots from the latest link with each peer.
func (n *Network) MeasurePeerBoots() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, p := range n.peers {
		p.measureBoot(n.options.PeerBoots, n.options.Clock.Now())
	}
}

// measureBoot needs Network.mutex. The echo of a closed link goes on bounding the peer's uptime.
func (p *peer) measureBoot(boots *elapsed.PeerBoots, now clock.Time) {
	s := p.session
	if s == nil {
		return
	}
	s.mutex.Lock()
	hello, peerTime := s.newest.peerHello, s.echo.BoundPeerTime(now)
	s.mutex.Unlock()
	uptime := time.Duration(hello.GetUptimeOffsetUs()+int64(peerTime)) * time.Microsecond
	boots.Record(p.name, elapsed.Measurement{BootID: hello.GetBootId(), Uptime: uptime}, !s.isClosed.Load(), now)
}

func encodeMeasurements(measurements []elapsed.Measurement) (encoded []*pb.BootMeasurement) {
	for _, measured := range measurements {
		encoded = append(encoded, &pb.BootMeasurement{BootId: measured.BootID, UptimeUs: measured.Uptime.Microseconds(), IsPartial: measured.IsPartial})
	}
	return encoded
}

func decodeMeasurements(encoded []*pb.BootMeasurement) (measurements []elapsed.Measurement) {
	for _, measured := range encoded[:min(len(encoded), elapsed.MaxMeasurementCount)] {
		uptime := time.Duration(measured.UptimeUs) * time.Microsecond
		measurements = append(measurements, elapsed.Measurement{BootID: measured.BootId, Uptime: uptime, IsPartial: measured.IsPartial})
	}
	return measurements
}
