package keyring

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/sframe"
)

var shouldRewrite = flag.Bool("rewrite", false, "rewrite the transcripts in testdata")

type object = map[string]any

// recordedRing is a Ring that can write its inputs and outputs as a transcript, in the format that
// README.md describes.
type recordedRing struct {
	*Ring
	isRecording bool
	// isFrameOmitted keeps decryptions out of the transcript.
	isFrameOmitted bool
	steps          []object
	// random is what the ring has drawn during the present step.
	random []byte
}

func (r *recordedRing) recordStep(operation string, now clock.Time, fields object) {
	fields["op"], fields["now"] = operation, now
	r.steps = append(r.steps, fields)
}

func (r *recordedRing) applyUpdate(now clock.Time, update Update, isSnapshot bool) {
	operation, apply := "delta", r.ApplyDelta
	if isSnapshot {
		operation, apply = "snapshot", r.ApplySnapshot
	}
	if apply(now, update); !r.isRecording {
		return
	}
	removals, members, confirmations := []object{}, []object{}, []object{}
	for _, removal := range update.Removals {
		removals = append(removals, object{"handle": removal.Handle, "is_by_moderator": removal.IsByModerator, "confirmed_at": removal.ConfirmedAt})
		if removal.MayReturn {
			removals[len(removals)-1]["may_return"] = true
		}
	}
	for _, entry := range update.Members {
		members = append(members, object{"handle": entry.Handle, "origin": entry.Origin, "id": entry.ID.String(),
			"public_key": hex.EncodeToString(entry.PublicKey[:]), "is_sender": entry.IsSender, "is_blocked": entry.IsBlocked})
		if entry.AcceptsBuckets {
			members[len(members)-1]["accepts_buckets"] = true
		}
	}
	for _, confirmation := range update.Confirmations {
		confirmations = append(confirmations, object{"origin": confirmation.Origin, "confirmed_at": confirmation.ConfirmedAt, "link_epoch": confirmation.LinkEpoch})
		if confirmation.RefusesBuckets {
			confirmations[len(confirmations)-1]["refuses_buckets"] = true
		}
	}
	r.recordStep(operation, now, object{"written_at": update.WrittenAt, "removals": removals, "members": members, "confirmations": confirmations})
}

func (r *recordedRing) receiveKeys(now clock.Time, records []byte) []Key {
	return r.recordKeys("keys", r.ReceiveKeys, now, records)
}

func (r *recordedRing) receiveRecords(now clock.Time, records []byte) []Key {
	return r.recordKeys("short_keys", r.ReceiveRecords, now, records)
}

func (r *recordedRing) recordKeys(operation string, receive func(clock.Time, []byte, func(Key)), now clock.Time, records []byte) (keys []Key) {
	if receive(now, records, func(key Key) { keys = append(keys, key) }); r.isRecording {
		expected := []object{}
		for _, key := range keys {
			expected = append(expected, object{"sender": key.Sender.String(), "index": key.Index, "secret": hex.EncodeToString(key.Secret[:])})
		}
		r.recordStep(operation, now, object{"records": hex.EncodeToString(records), "expected": expected})
	}
	return keys
}

func (r *recordedRing) handleRequest(now clock.Time, handle uint32, isConditional bool) {
	if r.HandleRequest(Request{[]uint32{handle}, isConditional}); r.isRecording {
		r.recordStep("request", now, object{"handles": []uint32{handle}, "is_conditional": isConditional})
	}
}

func (r *recordedRing) handleReport(now clock.Time, reportID, origin uint32, unconfirmedHandles []uint32) {
	if r.HandleReport(reportID, []uint32{origin}, unconfirmedHandles); r.isRecording {
		r.recordStep("report", now, object{"report_id": reportID, "origins": []uint32{origin}, "unconfirmed": append([]uint32{}, unconfirmedHandles...)})
	}
}

func (r *recordedRing) setBlocked(now clock.Time, handle uint32, isBlocked bool) {
	if r.SetBlocked(now, handle, isBlocked); r.isRecording {
		r.recordStep("block", now, object{"handle": handle, "is_blocked": isBlocked})
	}
}

func (r *recordedRing) resumeRing(now clock.Time) {
	if r.Resume(now); r.isRecording {
		r.recordStep("resume", now, object{})
	}
}

func (r *recordedRing) setPace(now clock.Time, pace time.Duration) {
	if r.SetPace(pace); r.isRecording {
		r.recordStep("pace", now, object{"pace": pace.Microseconds()})
	}
}

func (r *recordedRing) pollRing(now clock.Time) Effects {
	r.random = nil
	effects := r.Poll(now)
	if !r.isRecording {
		return effects
	}
	bundles := []object{}
	for _, bundle := range effects.Bundles {
		digest := sha256.Sum256(bundle.Ciphertexts)
		bundles = append(bundles, object{"index": bundle.Index, "recipients": bundle.Recipients, "report_id": bundle.ReportID,
			"can_defer_report": bundle.CanDeferReport, "ciphertexts_sha256": hex.EncodeToString(digest[:])})
		if bundle.Slack != 0 {
			bundles[len(bundles)-1]["slack_ms"] = bundle.Slack.Milliseconds()
		}
		if described := bundles[len(bundles)-1]; !bundle.IsPlain() {
			described["recipients"], described["enrolment_count"] = bundle.EncodeGaps(bundle.Recipients), bundle.EnrolmentCount
			described["bucket_sizes"] = append([]uint32{}, bundle.BucketSizes...)
		}
	}
	requests := []object{}
	for _, request := range effects.Requests {
		requests = append(requests, object{"handles": request.Handles, "is_conditional": request.IsConditional})
	}
	index, validUntil := r.GetSenderIndex()
	expected := object{"bundles": bundles, "requests": requests,
		"needs_keep_alive": effects.NeedsKeepAlive, "wake_at": effects.WakeAt, "index": index, "valid_until": validUntil}
	if effects.WakeAt == Never {
		expected["wake_at"] = nil
	}
	r.recordStep("poll", now, object{"random": hex.EncodeToString(r.random), "expected": expected})
	return effects
}

func (r *recordedRing) encryptFrame(now clock.Time, plaintext []byte) ([]byte, error) {
	frame, err := r.Encrypt(now, plaintext)
	if r.isRecording {
		r.recordStep("encrypt", now, object{"plaintext": hex.EncodeToString(plaintext), "expected": describeResult("frame", frame, err)})
	}
	return frame, err
}

func (r *recordedRing) decryptFrame(now clock.Time, senderID event.MembershipID, frame []byte) ([]byte, error) {
	plaintext, err := r.Decrypt(now, senderID, frame)
	if r.isRecording && !r.isFrameOmitted {
		r.recordStep("decrypt", now, object{"sender": senderID.String(), "frame": hex.EncodeToString(frame), "expected": describeResult("plaintext", plaintext, err)})
	}
	return plaintext, err
}

func describeResult(name string, value []byte, err error) object {
	for code, sentinel := range map[string]error{
		"muted": ErrMuted, "unknown_sender": ErrUnknownSender, "blocked_sender": ErrBlockedSender, "missing_key": ErrMissingKey,
		"replay": ErrReplay, "authentication": sframe.ErrAuthentication, "malformed": sframe.ErrMalformed,
	} {
		if errors.Is(err, sentinel) {
			return object{"error": code}
		}
	}
	return object{name: hex.EncodeToString(value)}
}

// checkTranscript compares what the ring has recorded with the file testdata/transcripts/name.json.
func (r *recordedRing) checkTranscript(t *testing.T, name string) {
	t.Helper()
	header := requireValue(json.Marshal(object{"room_id": r.options.RoomID, "id": r.options.ID.String(), "private_key": hex.EncodeToString(r.options.PrivateKey[:])}))
	var lines [][]byte
	for _, step := range r.steps {
		lines = append(lines, requireValue(json.Marshal(step)))
	}
	actual := bytes.Join([][]byte{header[:len(header)-1], []byte(",\"steps\":[\n"), bytes.Join(lines, []byte(",\n")), []byte("\n]}\n")}, nil)
	path := filepath.Join("testdata", "transcripts", name+".json")
	if *shouldRewrite {
		if err := os.WriteFile(path, actual, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if expected, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("%s differs from the ring's behaviour (read error: %v); if that is intended, run the test with -rewrite and update the TypeScript SDK", path, err)
	}
}
