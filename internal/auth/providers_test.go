package auth

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestSeveralProviders(t *testing.T) {
	staff, residents, dataDirectory := startProvider(t), startProvider(t), t.TempDir()
	residents.Keypair = generateKeys(t)
	settings := config.Config{
		OIDC:           config.OIDC{Issuer: staff.Issuer(), Audience: staff.ClientID, UserClaim: "sub"},
		OIDCNamespaces: map[string]*config.OIDC{"city": {Issuer: residents.Issuer(), Audience: residents.ClientID}},
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, isDown := range []bool{false, true} {
		staff.runLocked(func() { staff.isDown = isDown })
		residents.runLocked(func() { residents.isDown = isDown })
		a := New(Options{ServerName: "a.example", Secrets: config.GenerateSecrets(), Providers: settings.ListProviders(), DataDirectory: dataDirectory})
		_, err := a.CheckAccountOwners(nil, true)
		checkNoError(t, err)
		for expected, token := range map[string]string{
			alice:                      staff.signToken(staff.Keypair, nil),
			"@city=/alice:a.example":   residents.signToken(residents.Keypair, nil),
			"@city=3d/alice:a.example": staff.signToken(staff.Keypair, map[string]any{"sub": "city=/alice"}),
		} {
			if identity := checkToken(t, a, expected, token, accepted); identity.UserID != expected || !a.HasKey(identity) {
				t.Errorf("user ID = %q and HasKey = %t, expected %q and true", identity.UserID, a.HasKey(identity), expected)
			}
		}
		checkToken(t, a, "an unlisted issuer", staff.signToken(staff.Keypair, map[string]any{"iss": "https://other.example"}), unauthenticated)
		if !isDown {
			checkToken(t, a, "another provider's key", staff.signToken(residents.Keypair, nil), unauthenticated)
		}
		a.MonitorProviders(ended)
	}

	checkNoError(t, CheckSavedOwners(dataDirectory, settings.ListProviders()))
	settings.OIDCNamespaces["city"].Issuer = "https://other.example"
	if err := CheckSavedOwners(dataDirectory, settings.ListProviders()); err == nil || !strings.Contains(err.Error(), "under [oidc_namespaces.city]") {
		t.Errorf("a replaced provider: error = %v, expected one that names its table", err)
	}
}

func TestProfileClaims(t *testing.T) {
	p := startProvider(t)
	token := p.signToken(p.Keypair, map[string]any{"name": " Zoë\u202e ", "legal_name": "Zoë Adler", "kind": "access", "role": "recorder", "list": []int{1}})
	for _, test := range []struct {
		nameClaim, kindClaim string
		expected             event.Profile
		code                 pb.ErrorCode
	}{
		{"", "", event.Profile{Name: "Zoë", Kind: pb.MemberKind_MEMBER_KIND_PERSON}, accepted},
		{"legal_name", "role", event.Profile{Name: "Zoë Adler", Kind: pb.MemberKind_MEMBER_KIND_RECORDER}, accepted},
		{"list", "absent", event.Profile{Kind: pb.MemberKind_MEMBER_KIND_PERSON}, accepted},
		{"", "kind", event.Profile{}, unauthenticated},
		{"", "list", event.Profile{}, unauthenticated},
	} {
		a := p.newCheckedAuthenticator(config.OIDC{Issuer: p.Issuer(), Audience: p.ClientID, UserClaim: "sub", NameClaim: test.nameClaim, KindClaim: test.kindClaim}, "")
		if identity := checkToken(t, a, test.nameClaim+" "+test.kindClaim, token, test.code); identity.Profile != test.expected {
			t.Errorf("claims %q and %q: profile = %+v, expected %+v", test.nameClaim, test.kindClaim, identity.Profile, test.expected)
		}
	}

	a, expected := p.newAuthenticator("sub"), event.Profile{Name: "Captions", Kind: pb.MemberKind_MEMBER_KIND_CAPTIONER}
	token, err := IssueNamedToken(a.secrets.Load(), alice, expected, time.Now().Add(time.Hour))
	checkNoError(t, err)
	if identity := checkToken(t, a, "local token", token, accepted); identity.Profile != expected {
		t.Errorf("local token: profile = %+v, expected %+v", identity.Profile, expected)
	}
}
