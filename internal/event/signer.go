package event

import (
	"crypto/ed25519"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// signatureGroupSize is how many signatures pay for a goroutine's wake-up. Finish computes a smaller remainder itself.
const signatureGroupSize = 4

// Signer computes signatures on other goroutines, while its caller goes on with the events: an ID does not cover the
// signature. Its zero value is ready for use. Only ComputePending is safe for concurrent use.
type Signer struct {
	// mutex guards the writes of pending, and its reads by ComputePending.
	mutex   sync.Mutex
	pending []*pendingSignature
	// uncomputed counts the elements of pending without a signature.
	uncomputed sync.WaitGroup
}

type pendingSignature struct {
	event     *Event
	key       ed25519.PrivateKey
	signature []byte
	// isClaimed is set by the goroutine that computes signature.
	isClaimed atomic.Bool
}

// StartSigning is Sign, except that the signature consists of zeros until Finish, and IsSignaturePending is set. The body of
// a call event becomes the event's Body without a copy, so nothing that it refers to may change afterwards.
func (s *Signer) StartSigning(body *pb.Event, key ed25519.PrivateKey) (*Event, error) {
	encoded, err := encodeUnsigned(body, key)
	if err != nil {
		return nil, err
	}
	var unsigned *Event
	if GetClass(body) == ClassCall {
		unsigned, err = newEvent(encoded, body)
	} else {
		unsigned, err = Decode(encoded)
	}
	if err != nil {
		return nil, err
	}
	unsigned.Signed.Signature, unsigned.IsSignaturePending = make([]byte, ed25519.SignatureSize), true
	s.uncomputed.Add(1)
	s.mutex.Lock()
	s.pending = append(s.pending, &pendingSignature{event: unsigned, key: key})
	s.mutex.Unlock()
	if len(s.pending)%signatureGroupSize == 0 {
		go s.computeSignatures(slices.All(s.pending[len(s.pending)-signatureGroupSize:]))
	}
	return unsigned, nil
}

// Finish gives each event of StartSigning its signature. It computes those itself that no goroutine has begun, since on a busy
// machine one may not run for milliseconds.
func (s *Signer) Finish() {
	if len(s.pending) == 0 {
		return
	}
	s.computeSignatures(slices.Backward(s.pending))
	s.uncomputed.Wait()
	for _, computed := range s.pending {
		computed.event.Signed.Signature, computed.event.IsSignaturePending = computed.signature, false
	}
	s.mutex.Lock()
	s.pending = nil
	s.mutex.Unlock()
}

// ComputePending computes the signatures that no goroutine has begun, so that the next Finish has few left.
func (s *Signer) ComputePending() {
	s.mutex.Lock()
	pending := s.pending
	s.mutex.Unlock()
	s.computeSignatures(slices.Backward(pending))
}

func (s *Signer) computeSignatures(group iter.Seq2[int, *pendingSignature]) {
	for _, pending := range group {
		if !pending.isClaimed.Swap(true) {
			pending.signature = ed25519.Sign(pending.key, encodeStatement(pending.event.ID))
			s.uncomputed.Done()
		}
	}
}
