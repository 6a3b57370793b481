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
	// markBurst is the time of dials that an account's budget holds.
	markBurst = 4 * time.Second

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

// markAuthority issues and checks resume marks, which give a connection priority before its TLS handshake. A mark is
// markPrefix and one block of AES Key Wrap with Padding (RFC 5649) in hexadecimal, which fits a DNS label. Its
// key survives a restart. Marks travel in clear and can be replayed, so each account has a budget of marked
// connections. See journal/decisions/failures/resume-mark.md. It is safe for concurrent use.
type markAuthority struct {
	cipher         cipher.Block
	accountKey     kdf.Key
	connectionCost time.Duration

	mutex sync.Mutex
	// budgets may omit a full budget.
	budgets map[budgetKey]clock.Allowance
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

// verifyMark is decodeMark for the account alone.
func (a *markAuthority) verifyMark(input []byte, wallTime time.Time) (account accountDigest, isValid bool) {
	digest, isValid := a.decodeMark(input, wallTime)
	return accountDigest(digest[:]), isValid
}

// decodeMark returns the digest of the first mark in input, if that is authentic and has not expired.
func (a *markAuthority) decodeMark(input []byte, wallTime time.Time) (digest markDigest, isValid bool) {
	const encodedSize = 2 * aes.BlockSize
	_, encoded, _ := bytes.Cut(input, []byte(markPrefix))
	if len(encoded) < encodedSize {
		return digest, false
	}
	block, err := hex.AppendDecode(nil, encoded[:encodedSize])
	if err != nil {
		return digest, false
	}
	a.cipher.Decrypt(block, block)
	issuedAt := time.Unix(int64(binary.BigEndian.Uint32(block[markTimeOffset:])), 0)
	isAuthentic := subtle.ConstantTimeCompare(block[:markAccountOffset], []byte(wrapInitialValue)) == 1
	return markDigest(block[markAccountOffset:]), isAuthentic && wallTime.Sub(issuedAt).Abs() <= markLifetime
}

// admitConnection counts one connection with priority for account, or reports false without counting.
func (a *markAuthority) admitConnection(account accountDigest, hasMark bool, now clock.Time) bool {
	key := budgetKey{account, hasMark}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	budget := a.budgets[key]
	isAdmitted := budget.TrySpend(now, a.connectionCost, markBurst)
	a.budgets[key] = budget
	return isAdmitted
}

func (a *markAuthority) removeFullBudgets(now clock.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.budgets, func(_ budgetKey, b clock.Allowance) bool { return b.IsFull(now) })
}
