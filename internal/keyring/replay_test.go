package keyring

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/sframe"
)

// maxFrameDelay is the longest time that P5 allows a frame in transit.
const maxFrameDelay = 5 * time.Second

func TestReplayWindowMatchesASetOfArrivalTimes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var window replayWindow
		now, arrivalTimes := clock.Epoch, map[uint64]clock.Time{}
		for range 200 {
			now = now.Add(time.Duration(rapid.IntRange(0, 2).Draw(t, "delay")) * 100 * time.Millisecond)
			sequence := rapid.Uint64Range(0, 2).Draw(t, "export")*exportedCounterCount + rapid.Uint64Range(0, 40).Draw(t, "offset")
			expected := true
			for seen, arrivedAt := range arrivalTimes {
				if seen == sequence || (seen > sequence && now.Sub(arrivedAt) >= reorderRetention) {
					expected = false
				}
			}
			if actual := window.isAcceptable(now, sequence); actual != expected {
				t.Fatalf("isAcceptable(%d) is %t, expected %t", sequence, actual, expected)
			}
			if expected {
				window.markSeen(now, sequence)
				arrivalTimes[sequence] = now
			}
		}
	})
}

func TestReplayWindowIsBounded(t *testing.T) {
	var window replayWindow
	for sequence := range uint64(2 * maxGapCount) {
		window.markSeen(clock.Epoch, 2*sequence+1)
	}
	requireAtMost(t, "gap count", len(window.gaps), maxGapCount)
	window.markSeen(clock.Epoch.Add(reorderRetention), window.next)
	requireAtMost(t, "gap count after the retention", len(window.gaps), 0)
}

// sealExported encrypts as a media engine does that restarts its counter at each export.
func sealExported(t *testing.T, source *device, now clock.Time, track Track) []byte {
	key, firstCounter, err := source.ring.ExportSenderKey(now, track)
	if err != nil {
		t.Fatal(err)
	}
	return sframe.NewCipher(uint64(key.Index), key.Secret[:]).Seal(nil, firstCounter, key.Sender[:], nil)
}

func TestLateFramesDecryptOnceWhileADeviceRejoinsInALoop(t *testing.T) {
	for name, stay := range map[string]time.Duration{"rotations": 50 * time.Millisecond, "ratchet steps": time.Hour} {
		t.Run(name, func(t *testing.T) {
			f := newFederation(t, 2, 11)
			source, receiver, random := f.joinDevice(0), f.joinDevice(1), rand.New(f.random)
			f.advanceTime(time.Second)
			f.repeatAction(200*time.Millisecond, func() {
				looping := f.joinPassive(1)
				f.scheduleAction(stay, func() { f.removeDevice(looping, false) })
			})
			headers := map[sframe.Header]bool{}
			f.repeatAction(10*time.Millisecond, func() {
				var frame []byte
				if track := Track(random.IntN(3) * 127); random.IntN(10) == 0 {
					frame = sealExported(t, source, f.now, track)
				} else {
					frame = requireValue(source.ring.EncryptTrack(f.now, track, nil))
				}
				header, _, _ := sframe.ParseHeader(frame)
				if headers[header] {
					t.Fatalf("header %+v was used twice", header)
				}
				headers[header] = true
				f.scheduleAction(time.Duration(random.Int64N(int64(maxFrameDelay))), func() {
					requireResult(t, receiver, source, f, frame, nil)
					requireResult(t, receiver, source, f, frame, ErrReplay)
					f.decryptedCount++
				})
			})
			f.advanceTime(30 * time.Second)
			f.requireNoLostFrame()
		})
	}
}

func TestTracksHaveIndependentWindows(t *testing.T) {
	source, receiver, _ := newCheckedPair(t)
	video, audio := requireValue(source.EncryptTrack(clock.Epoch, 1, nil)), requireValue(source.EncryptTrack(clock.Epoch, 2, nil))
	requireValue(receiver.Decrypt(clock.Epoch, source.options.ID, audio))
	if _, err := receiver.Decrypt(clock.Epoch.Add(time.Minute), source.options.ID, video); err != nil {
		t.Errorf("Decrypt returned %v for a track that lags another, expected the plaintext", err)
	}
}

func TestExhaustedTrackRotatesAndNeverEntersTheNext(t *testing.T) {
	source, _, _ := newCheckedPair(t)
	*source.current.sequences.ensureEntry(1) = sequenceLimit - exportedCounterCount
	if _, firstCounter, err := source.ExportSenderKey(clock.Epoch, 1); err != nil || firstCounter != 2*sequenceLimit-exportedCounterCount {
		t.Fatalf("ExportSenderKey returned counter %#x and %v, expected the last range of track 1", firstCounter, err)
	}
	if _, err := source.EncryptTrack(clock.Epoch, 1, nil); !errors.Is(err, ErrMuted) {
		t.Errorf("EncryptTrack returned %v, expected %v", err, ErrMuted)
	}
	if bundles := source.Poll(clock.Epoch.Add(minRotationSpacing)).Bundles; len(bundles) != 1 || bundles[0].Index.GetGeneration() != 2 {
		t.Errorf("bundles are %v, expected one of generation 2", bundles)
	}
}

func TestHeldKeysAreBoundedForASenderThatRotatesWithoutSpacing(t *testing.T) {
	var generations []uint64
	for number := range uint64(maxHeldKeyCount + 10) {
		generations = append(generations, number+1)
	}
	receiver := newTestRing(2, 2)
	receiver.ReceiveKeys(clock.Epoch, sealRecords(newTestRing(1, 2), generations...), nil)
	keys := receiver.ExportReceiverKeys(clock.Epoch)
	oldest := slices.MinFunc(keys, func(a, b Key) int { return cmp.Compare(a.Index, b.Index) })
	if len(keys) != maxHeldKeyCount || oldest.Index.GetGeneration() != 11 {
		t.Errorf("%d keys from %v are held, expected %d from generation 11", len(keys), oldest.Index, maxHeldKeyCount)
	}
}

func TestRejoinLoopAddsLittleKeyTraffic(t *testing.T) {
	const memberCount, loopCount = 120, 300
	h := newLargeCall(t, memberCount, 4, 12)
	h.startMeasuring()
	var departed []*device
	for range loopCount {
		looping := h.joinPassive(1)
		h.advanceTime(50 * time.Millisecond)
		h.removeDevice(looping, false)
		h.advanceTime(50 * time.Millisecond)
		departed = append(departed, looping)
	}
	h.advanceTime(15 * time.Second)
	h.requireNoLostFrame()
	t.Logf("%d deliveries of one sender, longest lockout %v", h.deliveryCount/len(h.sample), getMaxLockoutTime(departed))
	// Each join needs one key of each sender.
	requireAtMost(t, "deliveries of one sender", h.deliveryCount/len(h.sample), 4*loopCount)
}
