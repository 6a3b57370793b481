package keyring

import (
	"crypto/ecdh"
	"sync"
	"testing"

	"github.com/rollcall/rollcall/internal/kdf"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// The members fill several groups and end in a partial one. Some have keys of low order.
func TestConcurrentAgreementsMatchTheStandardLibrary(t *testing.T) {
	ring := newLobbyRing()
	ring.options.RunBatch = func(count int, run func(index int)) {
		var workers sync.WaitGroup
		for index := range count {
			workers.Go(func() { run(index) })
		}
		workers.Wait()
	}
	var peers []Member
	for handle := range uint32(3*agreementGroupSize + 3) {
		peer := newLobbyMember(handle+1, 1)
		if handle%7 == 0 {
			peer.PublicKey = [32]byte{byte(handle % 2)}
		}
		peers = append(peers, peer)
	}
	ring.ApplySnapshot(clock.Epoch, Update{Members: append(peers, newLobbyMember(100, 1)), Confirmations: confirmOrigins(clock.Epoch)})
	ring.Poll(clock.Epoch)

	privateKey, _ := ecdh.X25519().NewPrivateKey(ring.options.PrivateKey[:]) // Both constructors check only the length.
	for _, peer := range peers {
		publicKey, _ := ecdh.X25519().NewPublicKey(peer.PublicKey[:])
		expected := member{Member: peer, agreement: agreementFailed}
		if shared, err := privateKey.ECDH(publicKey); err == nil {
			secret := kdf.Extract(shared)
			expected.deriveKeys(&ring.options, &secret)
		}
		actual := ring.findByHandle(peer.Handle)
		if actual.agreement != expected.agreement || actual.sendKey != expected.sendKey || actual.receiveKey != expected.receiveKey {
			t.Errorf("member %d has the agreement state %d and the keys %x, %x; expected %d and %x, %x", peer.Handle,
				actual.agreement, actual.sendKey, actual.receiveKey, expected.agreement, expected.sendKey, expected.receiveKey)
		}
	}
}
