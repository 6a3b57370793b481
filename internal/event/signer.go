package event

import (
	"crypto/ed25519"
	"sync"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// signatureGroupSize is how many signatures pay for a goroutine's wake-up. Finish computes a smaller remainder itself.
const signatureGroupSize = 4

// Signer computes signatures on other goroutines, while its caller goes on with the events: an ID does not cover the
// signature. Its zero value is ready for use. It is not safe for concurrent use.
type Signer struct {
	pending []*pendingSignature
	workers sync.WaitGroup
}

type pendingSignature struct {
	event     *Event
	key       ed25519.PrivateKey
	signature []byte
}

// StartSigning is Sign, except that the signature consists of zeros until Finish, and IsSignaturePending is set. body must be
// that of a call event. It becomes the event's Body without a copy, so nothing that it refers to may change afterwards.
func (s *Signer) StartSigning(body *pb.Event, key ed25519.PrivateKey) (*Event, error) {
	encoded, err := encodeUnsigned(body, key)
	if err != nil {
		return nil, err
	}
	unsigned, err := newEvent(encoded, body)
	if err != nil {
		return nil, err
	}
	unsigned.Signed.Signature, unsigned.IsSignaturePending = make([]byte, ed25519.SignatureSize), true
	if s.pending = append(s.pending, &pendingSignature{event: unsigned, key: key}); len(s.pending)%signatureGroupSize == 0 {
		group := s.pending[len(s.pending)-signatureGroupSize:]
		s.workers.Go(func() { computeSignatures(group) })
	}
	return unsigned, nil
}

// Finish gives each event of StartSigning its signature.
func (s *Signer) Finish() {
	computeSignatures(s.pending[len(s.pending)-len(s.pending)%signatureGroupSize:])
	s.workers.Wait()
	for _, computed := range s.pending {
		computed.event.Signed.Signature, computed.event.IsSignaturePending = computed.signature, false
	}
	s.pending = nil
}

func computeSignatures(group []*pendingSignature) {
	for _, pending := range group {
		pending.signature = ed25519.Sign(pending.key, encodeStatement(pending.event.ID))
	}
}
