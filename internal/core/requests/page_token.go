package requests

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/rollcall/rollcall/internal/kdf"
)

// The store's page token is the key of the next event, with its origin and a part of its ID. That event may be hidden
// from a restricted reader, who therefore gets the token encrypted.

const (
	// sealedTokenPrefix begins no key of an event.
	sealedTokenPrefix = "\x00\x00"
	// paddedTokenSize hides the length of the origin's name.
	paddedTokenSize = 320
)

func (s *Service) newTokenCipher() cipher.AEAD {
	secret := kdf.Extract(s.rooms.GetSigningKey().Seed())
	key := kdf.Expand(&secret, []byte("rollcall.v1 page token"))
	block, _ := aes.NewCipher(key[:])              // The key has a valid size.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // The cipher is AES.
	return aead
}

// sealPageToken returns nil for the empty token that follows the last page.
func (s *Service) sealPageToken(roomID string, token []byte) []byte {
	if len(token) == 0 {
		return nil
	}
	padded := append(binary.BigEndian.AppendUint16(nil, uint16(len(token))), token...)
	padded = append(padded, make([]byte, max(paddedTokenSize-len(padded), 0))...)
	return s.newTokenCipher().Seal([]byte(sealedTokenPrefix), nil, padded, []byte(roomID))
}

// openPageToken returns token unchanged unless it is a result of sealPageToken for roomID under the current signing key.
func (s *Service) openPageToken(roomID string, token []byte) (_ []byte, wasSealed bool) {
	if sealed, hasPrefix := bytes.CutPrefix(token, []byte(sealedTokenPrefix)); hasPrefix {
		if padded, err := s.newTokenCipher().Open(nil, nil, sealed, []byte(roomID)); err == nil {
			return padded[2:][:binary.BigEndian.Uint16(padded)], true
		}
	}
	return token, false
}
