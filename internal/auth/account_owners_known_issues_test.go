//go:build knownissues

package auth

import (
	"testing"

	"github.com/rollcall/rollcall/internal/config"
)

// Release 0.3 ran with the claim sub, and wrote the same file for every claim.
func TestChangeOfTheClaimInTheUpgradeFromRelease03IsRefused(t *testing.T) {
	const issuer = "https://id.example"
	dataDirectory := t.TempDir()
	checkNoError(t, writeKeys(getKeyFile(dataDirectory), savedKeys{Issuer: issuer}))
	if CheckSavedOwners(dataDirectory, []config.OIDC{{Issuer: issuer, UserClaim: "email"}}) == nil {
		t.Error("the server starts with user_claim email on the accounts of user_claim sub")
	}
}
