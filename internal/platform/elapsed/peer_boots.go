package elapsed

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// MaxMeasurementCount is the number of a peer's boots that are kept. A rollback returns its store to an earlier one.
	MaxMeasurementCount = 4
	// rateErrorDivisor bounds the rate difference of two machines' clocks to one part in this many.
	rateErrorDivisor = 1000
	// A stored measurement loses the rate error as it ages. It is replaced once that is maxOpenDrift, which takes 500 s,
	// or maxClosedDrift if the link is closed, as it is during the peer's reboot.
	maxOpenDrift, maxClosedDrift = 500 * time.Millisecond, 10 * time.Millisecond
)

// Measurement is a lower bound of the uptime that a boot would have, had it lasted until now.
type Measurement struct {
	BootID uint64
	Uptime time.Duration
	// IsPartial is set if the bound may lack more than a network delay.
	IsPartial bool
}

// sample is a peer's uptime at an uptime of a boot of this server. So it is valid in every run, also after a rollback.
type sample struct {
	PeerBootID, OwnBootID uint64
	PeerUptime, OwnUptime time.Duration
}

// PeerBoots measures the boots of other servers, which learn their downtime from it. It is safe for concurrent use.
type PeerBoots struct {
	source *Source

	mutex sync.Mutex // guards the fields below
	// samples has each peer's latest boots, newest first. stored has the newest as of the last TakeChanges.
	samples map[string][]sample
	stored  map[string]sample
	// loadedAt follows each sample of another boot.
	loadedAt  clock.Time
	isChanged bool
}

// NewPeerBoots returns the table of TakeChanges, which may be empty, in a run that began at now.
func NewPeerBoots(source *Source, encoded []byte, now clock.Time) (*PeerBoots, error) {
	p := &PeerBoots{source: source, samples: map[string][]sample{}, stored: map[string]sample{}, loadedAt: now}
	if len(encoded) > 0 {
		if err := json.Unmarshal(encoded, &p.samples); err != nil {
			return nil, fmt.Errorf("decode the measurements of the peers' boots: %w", err)
		}
	}
	return p, nil
}

// Record takes what a link with peerName, which may be closed, measures at now.
func (p *PeerBoots) Record(peerName string, measured Measurement, isLinkOpen bool, now clock.Time) {
	if measured.BootID == 0 {
		return // The hello states no boot.
	}
	own := p.source.boot
	added := sample{PeerBootID: measured.BootID, PeerUptime: measured.Uptime, OwnBootID: own.ID, OwnUptime: own.UptimeAtEpoch + now.Sub(clock.Epoch)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	others := slices.DeleteFunc(p.samples[peerName], func(other sample) bool { return other.PeerBootID == added.PeerBootID })
	p.samples[peerName] = slices.Insert(others[:min(len(others), MaxMeasurementCount-1)], 0, added)
	stored := p.extrapolate(p.stored[peerName], now)
	drift := measured.Uptime - stored.Uptime
	p.isChanged = p.isChanged || stored.BootID != measured.BootID || drift > maxOpenDrift || !isLinkOpen && drift > maxClosedDrift
}

func (p *PeerBoots) extrapolate(from sample, now clock.Time) Measurement {
	age, isExact := p.source.getAge(Checkpoint{reading: Epoch, bootID: from.OwnBootID, uptime: from.OwnUptime}, now)
	if from.OwnBootID != p.source.boot.ID {
		age = max(age, now.Sub(p.loadedAt))
	}
	return Measurement{BootID: from.PeerBootID, Uptime: from.PeerUptime + age - age/rateErrorDivisor, IsPartial: !isExact}
}

// ListMeasurements returns those of the latest boots of peerName.
func (p *PeerBoots) ListMeasurements(peerName string, now clock.Time) (measurements []Measurement) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, listed := range p.samples[peerName] {
		measurements = append(measurements, p.extrapolate(listed, now))
	}
	return measurements
}

// TakeChanges returns the table to store, or nil if the previous result is still good enough.
func (p *PeerBoots) TakeChanges() []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isChanged {
		return nil
	}
	p.isChanged = false
	for name, samples := range p.samples {
		p.stored[name] = samples[0]
	}
	encoded, _ := json.Marshal(p.samples) // Every field has an encoding.
	return encoded
}
