package keyring

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/sframe"
)

const (
	modelMemberCount = 7
	modelOriginCount = 3
	ownNumber        = 0
)

// stay is one uninterrupted presence of a member in the roster. Its confirmation stops at its end.
type stay struct {
	Member
	confirmedAt clock.Time
}

// validityModel restates valid_until without the ring's counters: it keeps a confirmation for each
// stay, and the set of stays that each generation went to.
type validityModel struct {
	ring       *Ring
	now        clock.Time
	stays      map[int]*stay
	origins    map[uint32]clock.Time
	holders    map[uint64][]*stay
	lastHandle uint32
	// originOffset renumbers the origins in each snapshot.
	originOffset uint32
	usedHeaders  map[sframe.Header]bool
	// firstUses has the time of the first frame under each key.
	firstUses map[Index]clock.Time
}

func (m *validityModel) drawAge(t *rapid.T) clock.Time {
	return m.now.Add(-rapid.SampledFrom([]time.Duration{0, 0, 0, time.Second, 5 * time.Second, 6 * time.Second, 7 * time.Second, time.Minute}).Draw(t, "age"))
}

func (m *validityModel) drawMember(t *rapid.T, number int) Member {
	m.lastHandle++
	return Member{
		Handle: m.lastHandle, Origin: m.originOffset + uint32(number%modelOriginCount), ID: event.MembershipID{byte(number)},
		PublicKey: [32]byte{9, byte(number)}, IsSender: rapid.IntRange(0, 9).Draw(t, "role") < 9,
	}
}

func (m *validityModel) drawConfirmations(t *rapid.T) (confirmations []Confirmation) {
	for origin := m.originOffset; origin < m.originOffset+modelOriginCount; origin++ {
		if rapid.IntRange(0, 3).Draw(t, "omission") < 3 {
			confirmation := Confirmation{Origin: origin, ConfirmedAt: m.drawAge(t), LinkEpoch: rapid.Uint32Range(0, 1).Draw(t, "epoch")}
			confirmations, m.origins[origin] = append(confirmations, confirmation), max(m.origins[origin], confirmation.ConfirmedAt)
		}
	}
	for _, present := range m.stays {
		present.confirmedAt = max(present.confirmedAt, m.origins[present.Origin])
	}
	return confirmations
}

func (m *validityModel) applyDelta(t *rapid.T) {
	delta := Update{WrittenAt: m.now}
	number := rapid.IntRange(0, modelMemberCount-1).Draw(t, "member")
	switch present := m.stays[number]; {
	case present == nil:
		m.stays[number] = &stay{Member: m.drawMember(t, number)}
		delta.Members = []Member{m.stays[number].Member}
	case number == ownNumber || rapid.Bool().Draw(t, "update"):
		present.IsSender = m.drawMember(t, number).IsSender
		delta.Members = []Member{present.Member}
	default:
		removal := Removal{Handle: present.Handle, IsByModerator: rapid.Bool().Draw(t, "moderator"), ConfirmedAt: m.drawAge(t)}
		if present.confirmedAt = max(present.confirmedAt, removal.ConfirmedAt); removal.IsByModerator {
			present.confirmedAt = min(present.confirmedAt, m.now.Add(-limits.RemovalBackdating))
		}
		delta.Removals = []Removal{removal}
		delete(m.stays, number)
	}
	delta.Confirmations = m.drawConfirmations(t)
	m.ring.ApplyDelta(m.now, delta)
}

func (m *validityModel) applySnapshot(t *rapid.T) {
	snapshot := Update{WrittenAt: m.now}
	m.originOffset, m.lastHandle = rapid.Uint32Range(1, 3).Draw(t, "offset"), 0
	clear(m.origins)
	for number := range modelMemberCount {
		if number != ownNumber && !rapid.Bool().Draw(t, "listed") {
			if absent := m.stays[number]; absent != nil {
				absent.confirmedAt = min(absent.confirmedAt, m.now.Add(-limits.RemovalBackdating))
			}
			delete(m.stays, number)
			continue
		}
		if m.stays[number] == nil {
			m.stays[number] = &stay{}
		}
		m.stays[number].Member = m.drawMember(t, number)
		snapshot.Members = append(snapshot.Members, m.stays[number].Member)
	}
	snapshot.Confirmations = m.drawConfirmations(t)
	m.ring.ApplySnapshot(m.now, snapshot)
}

func (m *validityModel) pollRing(t *rapid.T) {
	effects := m.ring.Poll(m.now)
	if effects.WakeAt <= m.now {
		t.Fatalf("WakeAt is %d at time %d", effects.WakeAt, m.now)
	}
	stays := slices.Collect(maps.Values(m.stays))
	for _, bundle := range effects.Bundles {
		generation := bundle.Index.GetGeneration()
		for _, handle := range bundle.Recipients {
			index := slices.IndexFunc(stays, func(present *stay) bool { return present.Handle == handle })
			if index < 0 || m.now.Sub(stays[index].confirmedAt) > limits.KeyFreshness {
				t.Fatalf("key %v went to handle %d, which is absent or stale", bundle.Index, handle)
			}
			if usedAt := m.firstUses[bundle.Index]; usedAt != 0 && m.now.Sub(usedAt) > limits.RatchetInterval && !slices.Contains(m.holders[generation], stays[index]) {
				t.Fatalf("a new holder got key %v, first used %v ago", bundle.Index, m.now.Sub(usedAt))
			}
			m.holders[generation] = append(m.holders[generation], stays[index])
		}
		if bundle.ReportID != 0 && rapid.Bool().Draw(t, "report") {
			m.ring.HandleReport(bundle.ReportID, []uint32{1, 2, 3, 4, 5}, nil)
		}
	}
}

// checkFrame reports whether the ring produced a frame.
func (m *validityModel) checkFrame(t *rapid.T) bool {
	frame, err := m.ring.Encrypt(m.now, nil)
	if err != nil {
		return false
	}
	header, _, _ := sframe.ParseHeader(frame)
	index := Index(header.KeyID)
	for _, holder := range append(m.holders[index.GetGeneration()], m.stays[ownNumber]) {
		if age := m.now.Sub(holder.confirmedAt); age >= limits.KeyValidity {
			t.Fatalf("key %v encrypts %v after the confirmation of member %d", index, age, holder.ID[0])
		}
	}
	if m.usedHeaders[header] {
		t.Fatalf("header %+v was used twice", header)
	}
	if m.usedHeaders[header] = true; m.firstUses[index] == 0 {
		m.firstUses[index] = m.now
	}
	return true
}

func TestNoInputEncryptsPastValidUntil(t *testing.T) {
	frameCount := 0
	rapid.Check(t, func(t *rapid.T) {
		m := &validityModel{
			ring: New(Options{RunBatch: runInOrder, FillRandom: func([]byte) {}}), now: clock.Epoch, stays: map[int]*stay{}, origins: map[uint32]clock.Time{},
			holders: map[uint64][]*stay{}, usedHeaders: map[sframe.Header]bool{}, firstUses: map[Index]clock.Time{},
		}
		m.applySnapshot(t)
		actions := []func(*rapid.T){
			m.applyDelta, m.applyDelta, m.applySnapshot, m.pollRing, m.pollRing,
			func(t *rapid.T) { m.ring.ApplyDelta(m.now, Update{Confirmations: m.drawConfirmations(t)}) },
			func(t *rapid.T) {
				m.ring.HandleRequest(Request{[]uint32{rapid.Uint32Range(0, m.lastHandle).Draw(t, "requester")}, rapid.Bool().Draw(t, "isConditional")})
			},
			func(t *rapid.T) {
				m.now = m.now.Add(time.Duration(rapid.IntRange(1, 20).Draw(t, "delay")) * switchMargin)
			},
		}
		for range 300 {
			if actions[rapid.IntRange(0, 1<<20).Draw(t, "action")%len(actions)](t); m.checkFrame(t) {
				frameCount++
			}
		}
	})
	if frameCount == 0 {
		t.Error("no sequence produced a frame")
	}
}
