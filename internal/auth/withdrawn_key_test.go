package auth

import "testing"

func TestHasKeyFollowsTheProvidersKeys(t *testing.T) {
	p := startProvider(t)
	a, token := p.newAuthenticator("sub"), p.signToken(p.Keypair, nil)
	identity := checkToken(t, a, "first fetch", token, accepted)
	p.clock.elapsed.Add(int64(maxKeyAge))
	if checkToken(t, a, "second fetch", token, accepted); !a.HasKey(identity) {
		t.Error("HasKey is false after a fetch of the same keys")
	}
	p.runLocked(func() { p.Keypair = generateKeys(t) })
	p.clock.elapsed.Add(int64(maxKeyAge))
	if checkToken(t, a, "new key", p.signToken(p.Keypair, nil), accepted); a.HasKey(identity) {
		t.Error("HasKey is true after the provider has withdrawn the key")
	}
}
