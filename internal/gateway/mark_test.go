package gateway

import (
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var markIssueTime = time.Unix(1_800_000_000, 0)

func newTestAuthority(secret string) *markAuthority {
	return newMarkAuthority([]byte(secret), config.NewDefault().Limits)
}

// The expected value is from `openssl enc -id-aes256-wrap-pad`, with the keys and the digest from Python's hmac.
func TestMarkIsAnAESKeyWrapWithPadding(t *testing.T) {
	const expected = markPrefix + "10e7e720c47021b3778b680eb2f6aec4"
	marks := newTestAuthority("secret")
	if mark := marks.issueMark(marks.computeDigest("@alice:a.example"), markIssueTime); mark != expected {
		t.Errorf("the mark is %q, expected %q", mark, expected)
	}
}

func TestMarkIsValidOnlyUnchangedUnderItsSecretAndWithinItsLifetime(t *testing.T) {
	mark := newTestAuthority("secret").issueMark(markDigest{1, 2, 3, 4}, markIssueTime)
	if !regexp.MustCompile(`^[a-z][a-z0-9-]{0,62}$`).MatchString(mark) {
		t.Errorf("the mark %q is no DNS label", mark)
	}
	checkValidity := func(secret, input string, age time.Duration, expected bool) {
		t.Helper()
		if _, isValid := newTestAuthority(secret).verifyMark([]byte(input), markIssueTime.Add(age)); isValid != expected {
			t.Errorf("secret %q, input %q, age %v: isValid is %t", secret, input, age, isValid)
		}
	}
	for _, sign := range []time.Duration{1, -1} {
		checkValidity("secret", mark, sign*markLifetime, true)
		checkValidity("secret", mark, sign*(markLifetime+time.Second), false)
	}
	checkValidity("another secret", mark, 0, false)
	for index := range len(mark) {
		checkValidity("secret", mark[:index], 0, false)
		for _, digit := range "0123456789abcdefx" {
			changed := mark[:index] + string(digit) + mark[index+1:]
			checkValidity("secret", changed, 0, changed == mark)
		}
	}
}

func TestMarksOfOneAccountShareABudget(t *testing.T) {
	marks := newTestAuthority("secret")
	checkAdmittedCount := func(userID string, elapsed time.Duration, expected int) {
		t.Helper()
		now, admittedCount := clock.Epoch.Add(elapsed), 0
		marks.removeFullBudgets(now)
		for index := range 1000 {
			mark := marks.issueMark(marks.computeDeviceDigest(userID, strconv.Itoa(index)), markIssueTime.Add(1000*elapsed+time.Duration(index)*time.Second))
			if decoded, isValid := marks.verifyMark([]byte(mark), markIssueTime); isValid && marks.admitMarked(decoded, "", now) {
				admittedCount++
			}
		}
		if admittedCount != expected {
			t.Errorf("%s after %v: admittedCount is %d, expected %d", userID, elapsed, admittedCount, expected)
		}
	}
	const reservedCount = 32 // Each of these dials is the first with its mark.
	checkAdmittedCount("@alice:a.example", 0, 256+reservedCount)
	checkAdmittedCount("@bob:a.example", 0, 256+reservedCount)
	checkAdmittedCount("@alice:a.example", time.Second, 64)
	if marks.removeFullBudgets(clock.Epoch.Add(time.Second + markBurst + markReserve)); len(marks.budgets) != 0 {
		t.Errorf("%d full budgets remain, expected 0", len(marks.budgets))
	}
}

// P6: in an overload, a dial without priority waits among the joiners. The device dials twice a second, as a browser does.
func TestReplaysLeaveADeviceItsPriority(t *testing.T) {
	const deviceAddress = "192.0.2.1"
	for name, test := range map[string]struct {
		replayedAge uint32
		getAddress  func(index int) string
	}{
		"the latest mark from many addresses":       {0, func(index int) string { return "2001:db8::" + strconv.Itoa(index) }},
		"an earlier mark from the device's address": {1, func(int) string { return deviceAddress }},
	} {
		t.Run(name, func(t *testing.T) {
			marks := newTestAuthority("secret")
			latest := resumeMark{marks.computeDeviceDigest("@alice:a.example", "laptop"), 1000}
			replayMark := func(issuedAt uint32, now clock.Time) {
				for index := range 1000 {
					marks.admitMarked(resumeMark{latest.digest, issuedAt}, test.getAddress(index), now)
				}
			}
			replayMark(latest.issuedAt-1, clock.Epoch)
			for index := range 200 {
				now := clock.Epoch.Add(time.Duration(index) * time.Second / 2)
				if marks.removeFullBudgets(now); index > 0 {
					replayMark(latest.issuedAt-test.replayedAge, now)
				}
				if !marks.admitMarked(latest, deviceAddress, now) {
					t.Fatalf("dial %d of the device has no priority", index)
				}
			}
			if marks.removeFullBudgets(clock.Epoch.Add(time.Hour)); len(marks.uses) != 0 {
				t.Errorf("%d uses remain, expected 0", len(marks.uses))
			}
		})
	}
}

func TestConnectionAlwaysHasAMarkThatOutlastsAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t, func(options *Options) { options.Config.Devices.HasWildcardDomain = true })
		d := h.connect(binarySubprotocol, "laptop")
		d.send(&pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{}}})
		mark, markCount := d.receiveMessage().GetResumeMark(), 1
		const interval = idleTimeout / 2
		for range 3 * markRefreshInterval / interval {
			time.Sleep(interval)
			d.send(newKeepAlive())
			for message := d.receiveMessage(); message.GetDelta() == nil; message = d.receiveMessage() {
				mark, markCount = message.GetResumeMark(), markCount+1
			}
			_, isValid := h.gateway.marks.verifyMark([]byte(mark.GetText()), time.Now().Add(markLifetime-markRefreshInterval))
			if !isValid || !mark.GetIsSubdomain() {
				t.Fatalf("mark %d is %v and isValid is %t, expected a valid subdomain", markCount, mark, isValid)
			}
		}
		if markCount != 4 {
			t.Errorf("markCount is %d, expected 4", markCount)
		}
	})
}

func FuzzVerifyMark(f *testing.F) {
	marks := newTestAuthority("secret")
	mark := marks.issueMark(markDigest{1, 2, 3, 4}, markIssueTime)
	f.Add("GET /v1/device?" + mark + " HTTP/1.1")
	f.Add("\x16\x03\x01\x00\x20" + markPrefix)
	f.Fuzz(func(t *testing.T, input string) {
		isPartialTLSRecord([]byte(input))
		if _, isValid := marks.verifyMark([]byte(input), markIssueTime); isValid && !strings.Contains(strings.ToLower(input), mark) {
			t.Errorf("the input %q is valid without the issued mark", input)
		}
	})
}

// BenchmarkMark is the server's work on marks for one resume.
func BenchmarkMark(b *testing.B) {
	marks := newTestAuthority("secret")
	hello := []byte(strings.Repeat("x", 1900) + marks.issueMark(markDigest{1, 2, 3, 4}, markIssueTime))
	for b.Loop() {
		mark, _ := marks.verifyMark(hello, markIssueTime)
		marks.admitMarked(mark, "", clock.Epoch)
		encodeMessage(&pb.ServerMessage{Body: &pb.ServerMessage_ResumeMark{ResumeMark: &pb.ResumeMark{Text: marks.issueMark(markDigest{1, 2, 3, 4}, markIssueTime)}}})
	}
}

func TestProbeStandsForItsDevice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const userID = "@alice:a.example"
		reported := make(chan uint32, 1)
		h := startHarness(t, func(options *Options) { options.ReportResumeProbe = func(digest uint32) { reported <- digest } })
		d := h.connect(binarySubprotocol, "laptop")
		d.send(&pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{}}})
		h.checkResponse("/healthz?"+d.receiveMessage().GetResumeMark().GetText(), "", "", 200, "ok")
		digest := <-reported
		for device, expected := range map[[2]string]bool{{userID, "laptop"}: true, {userID, "phone"}: false, {"@bob:a.example", "laptop"}: false} {
			if isMatch := h.gateway.ComputeMarkDigest(device[0], device[1]) == digest; isMatch != expected {
				t.Errorf("isMatch is %t for %v, expected %t", isMatch, device, expected)
			}
		}
	})
}
