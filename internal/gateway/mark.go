package gateway

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/kdf"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	markPrefix = "rollcall-resume-"
	// markLifetime bounds the use of a mark that was seen on the network. It applies in both directions,
	// because the wall clock may step back across a restart.
	markLifetime = 24 * time.Hour
	// markRefreshInterval is how often a connection gets a new mark.
	markRefreshInterval = time.Hour
	// markBurst is the time of dials that an account's budget holds for a repeatedDial.
	markBurst = 4 * time.Second
	// markReserve is what each dialKind leaves to the next better one. It holds one dial of each device.
	markReserve = limits.RedialInterval / 2

	// wrapInitialValue is the initial value of RFC 5649, section 3, for a plaintext of 8 bytes.
	wrapInitialValue = "\xa6\x59\x59\xa6\x00\x00\x00\x08"
	// The wrapped block is wrapInitialValue, a markDigest, and the issue time in Unix seconds.
	markAccountOffset, markTimeOffset = len(wrapInitialValue), 12
)

// accountDigest is a keyed hash of a user ID. Two accounts whose digests collide share a budget.
type accountDigest [3]byte

// markDigest is an accountDigest and one byte of a keyed hash of the device.
type markDigest [markTimeOffset - markAccountOffset]byte

// toUint32 returns the form in EdgeBatch.resume_probes.
func (d markDigest) toUint32() uint32 { return binary.BigEndian.Uint32(d[:]) }

// budgetKey selects one of an account's two budgets. Joiners at a member's address can spend only the one without hasMark.
type budgetKey struct {
	account accountDigest
	hasMark bool
}

// resumeMark is the content of an authentic mark.
type resumeMark struct {
	digest markDigest
	// issuedAt is in Unix seconds.
	issuedAt uint32
}

// dialKind ranks a marked dial by the evidence that it is the device's own. Each resume gives a device a new mark, which
// nobody else sees before that device dials with it.
type dialKind int8

const (
	// firstDial has a later mark than any that its device has dialled with.
	firstDial dialKind = iota
	// repeatedDial has the mark and the source address of the last firstDial.
	repeatedDial
	// otherDial is a replay, or the dial of a device that has changed its address or lost its latest mark.
	otherDial
)

// markUse is a device's last firstDial.
type markUse struct {
	issuedAt uint32
	address  string
	// dialledAt is the time of the last dial of any kind.
	dialledAt clock.Time
}

// markAuthority issues and checks resume marks, which give a connection priority before its TLS handshake. A mark is
// markPrefix and one block of AES Key Wrap with Padding (RFC 5649) in hexadecimal, which fits a DNS label. Its
// key survives a restart. Marks travel in clear and can be replayed, so each account has a budget of marked
// connections, in which no dialKind can use up the part of a better one. See journal/decisions/failures/resume-mark.md.
// It is safe for concurrent use.
type markAuthority struct {
	cipher         cipher.Block
	accountKey     kdf.Key
	connectionCost time.Duration

	mutex sync.Mutex
	// budgets may omit a full budget.
	budgets map[budgetKey]clock.Allowance
	uses    map[markDigest]markUse
}

func newMarkAuthority(secret []byte, settings config.Limits) *markAuthority {
	rootKey := kdf.Extract(secret)
	cipherKey := kdf.Expand(&rootKey, []byte("rollcall.v1 resume mark cipher"))
	block, _ := aes.NewCipher(cipherKey[:]) // It fails only for a key of another size.
	return &markAuthority{
		cipher:         block,
		accountKey:     kdf.Expand(&rootKey, []byte("rollcall.v1 resume mark account")),
		connectionCost: limits.RedialInterval / 2 / time.Duration(settings.MaxDevicesPerUser),
		budgets:        map[budgetKey]clock.Allowance{},
		uses:           map[markDigest]markUse{},
	}
}

func (a *markAuthority) computeDigest(text string) markDigest {
	digest := kdf.Expand(&a.accountKey, []byte(text))
	return markDigest(digest[:])
}

func (a *markAuthority) computeAccountDigest(userID string) accountDigest {
	digest := a.computeDigest(userID)
	return accountDigest(digest[:])
}

func (a *markAuthority) computeDeviceDigest(userID, deviceID string) markDigest {
	digest, account := a.computeDigest(userID+"\x00"+deviceID), a.computeAccountDigest(userID)
	copy(digest[:], account[:])
	return digest
}

// ComputeMarkDigest returns the argument of Options.ReportResumeProbe that stands for a device.
func (g *Gateway) ComputeMarkDigest(userID, deviceID string) uint32 {
	return g.marks.computeDeviceDigest(userID, deviceID).toUint32()
}

func (a *markAuthority) issueMark(digest markDigest, wallTime time.Time) string {
	var block [aes.BlockSize]byte
	copy(block[:], wrapInitialValue)
	copy(block[markAccountOffset:markTimeOffset], digest[:])
	binary.BigEndian.PutUint32(block[markTimeOffset:], uint32(wallTime.Unix()))
	a.cipher.Encrypt(block[:], block[:])
	return markPrefix + hex.EncodeToString(block[:])
}

// decodeMark is verifyMark for the digest alone.
func (a *markAuthority) decodeMark(input []byte, wallTime time.Time) (digest markDigest, isValid bool) {
	mark, isValid := a.verifyMark(input, wallTime)
	return mark.digest, isValid
}

// verifyMark returns the first mark in input, if that is authentic and has not expired.
func (a *markAuthority) verifyMark(input []byte, wallTime time.Time) (mark resumeMark, isValid bool) {
	const encodedSize = 2 * aes.BlockSize
	_, encoded, _ := bytes.Cut(input, []byte(markPrefix))
	if len(encoded) < encodedSize {
		return mark, false
	}
	block, err := hex.AppendDecode(nil, encoded[:encodedSize])
	if err != nil {
		return mark, false
	}
	a.cipher.Decrypt(block, block)
	mark = resumeMark{markDigest(block[markAccountOffset:]), binary.BigEndian.Uint32(block[markTimeOffset:])}
	isAuthentic := subtle.ConstantTimeCompare(block[:markAccountOffset], []byte(wrapInitialValue)) == 1
	return mark, isAuthentic && wallTime.Sub(time.Unix(int64(mark.issuedAt), 0)).Abs() <= markLifetime
}

// admitMarked counts one connection with priority for the account of mark, or reports false without counting.
func (a *markAuthority) admitMarked(mark resumeMark, address string, now clock.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	use, kind := a.uses[mark.digest], otherDial
	if mark.issuedAt > use.issuedAt {
		use, kind = markUse{issuedAt: mark.issuedAt, address: address}, firstDial
	} else if mark.issuedAt == use.issuedAt && address == use.address {
		kind = repeatedDial
	}
	use.dialledAt = now
	a.uses[mark.digest] = use
	return a.spendBudget(budgetKey{accountDigest(mark.digest[:]), true}, markBurst+time.Duration(repeatedDial-kind)*markReserve, now)
}

// admitUnmarked is admitMarked for a connection from the address of a member of account.
func (a *markAuthority) admitUnmarked(account accountDigest, now clock.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.spendBudget(budgetKey{account, false}, markBurst, now)
}

func (a *markAuthority) spendBudget(key budgetKey, burst time.Duration, now clock.Time) bool {
	budget := a.budgets[key]
	isAdmitted := budget.TrySpend(now, a.connectionCost, burst)
	a.budgets[key] = budget
	return isAdmitted
}

// removeFullBudgets also removes the uses that are older than any lease.
func (a *markAuthority) removeFullBudgets(now clock.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.budgets, func(_ budgetKey, b clock.Allowance) bool { return b.IsFull(now) })
	maps.DeleteFunc(a.uses, func(_ markDigest, use markUse) bool { return now.Sub(use.dialledAt) > limits.MaxSilence })
}
