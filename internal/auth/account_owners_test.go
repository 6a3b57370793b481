package auth

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The operator states only what is true: the providers "a1" and "a2" have the same users, and so have "b1" and "b2".
func TestNamespaceKeepsOnePopulation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var owners []*pb.AccountOwner
		populations := map[string]string{}
		for range 12 {
			settings := config.OIDC{
				Issuer: rapid.StringMatching("[ab][12]").Draw(t, "issuer"), Namespace: rapid.StringMatching("[xy]?").Draw(t, "namespace"),
				UserClaim: rapid.SampledFrom([]string{"sub", "email"}).Draw(t, "claim"),
			}
			settings.SameUsersAs = settings.Issuer[:1] + rapid.StringMatching("[123]").Draw(t, "previous") + strings.TrimSuffix("#"+settings.UserClaim, "#sub")
			population := settings.Issuer[:1] + settings.UserClaim
			next, _, err := addOwner(owners, settings)
			previous, isUsed := populations[settings.Namespace]
			switch {
			case err != nil && !isUsed:
				t.Fatalf("an unused namespace was refused: %v", err)
			case err == nil && isUsed && previous != population:
				t.Fatalf("%v got the accounts of %v", settings, owners)
			case err == nil:
				owners, populations[settings.Namespace] = next, population
			}
		}
	})
}

func TestTokenWaitsForTheCheckOfOwners(t *testing.T) {
	p := startProvider(t)
	settings := config.OIDC{Issuer: p.Issuer(), Audience: p.ClientID, UserClaim: "sub", Namespace: "city"}
	a, token := New(Options{ServerName: "a.example", Secrets: config.GenerateSecrets(), Providers: []config.OIDC{settings}, Clock: &p.clock}), p.signToken(p.Keypair, nil)
	_, err := a.CheckAccountOwners(nil, false)
	checkNoError(t, err)
	checkToken(t, a, "during a restore", token, unavailable)
	_, err = a.CheckAccountOwners([]*pb.AccountOwner{{Issuer: "https://previous.example", UserClaim: "sub"}}, true)
	checkNoError(t, err)
	if identity := checkToken(t, a, "after the restore", token, accepted); identity.UserID != "@city=/alice:a.example" {
		t.Errorf("user ID = %q, expected one in the namespace", identity.UserID)
	}
}
