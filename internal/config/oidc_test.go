package config

import (
	"slices"
	"testing"
)

const providersFile = minimalFile + `[oidc]
issuer = 'https://staff.example'
audience = 'rollcall'
[oidc_namespaces.city]
issuer = ' https://city.example '
audience = 'app'
`

func TestProviderTables(t *testing.T) {
	text := providersFile + "[oidc]\nkind_claim = 'role'\n[oidc_namespaces.a-b]\nissuer = 'https://b.example'\n[oidc_namespaces.city]\nuser_claim = 'email'\n"
	c, err := parse("f", []byte(text), []string{"ROLLCALL_OIDC_NAMESPACES_A_B_AUDIENCE=b"})
	checkNoError(t, err)
	expected := []OIDC{
		{Issuer: "https://staff.example", Audience: "rollcall", UserClaim: "sub", KindClaim: "role"},
		{Issuer: "https://b.example", Audience: "b", UserClaim: "sub", Namespace: "a-b", Table: "oidc_namespaces.a-b"},
		{Issuer: "https://city.example", Audience: "app", UserClaim: "email", Namespace: "city", Table: "oidc_namespaces.city"},
	}
	encoded, err := c.Encode()
	checkNoError(t, err)
	decoded, err := parse("f", encoded, nil)
	checkNoError(t, err)
	if !slices.Equal(c.ListProviders(), expected) || !slices.Equal(decoded.ListProviders(), expected) {
		t.Errorf("providers = %+v, and %+v after Encode; expected %+v", c.ListProviders(), decoded.ListProviders(), expected)
	}
}

func TestProviderTableErrors(t *testing.T) {
	for addition, expected := range map[string]string{
		"[oidc]\nnamespace = 'city'":                           "f:9: oidc_namespaces.city: [oidc] has the same namespace",
		"[oidc_namespaces.x]\nissuer = 'https://city.example'": "f:13: oidc_namespaces.x.issuer: [oidc_namespaces.city] has the same issuer",
		"[oidc_namespaces.x]":                                  "oidc_namespaces.x.issuer: expected an https URL",
		"[oidc_namespaces.City]":                               `oidc_namespaces.City: expected at most 32 lower-case`,
		"[oidc_namespaces.'']":                                 `oidc_namespaces.: expected at most 32 lower-case`,
		"namespace = 'other'":                                  "f:12: oidc_namespaces.city.namespace: remove this key",
		"name_claim = ''":                                      "f:12: oidc_namespaces.city.name_claim: a value is required",
		"isuer = 'x'":                                          `f:12: "oidc_namespaces.city.isuer": unknown key`,
		"[oidc_namespaces.city]\nissuer = 'https://other.example'": "f:13: oidc_namespaces.city.issuer: line 10 sets another value",
		"[oidc]\nissuer = 'https://other.example'":                 "f:13: oidc.issuer: line 7 sets another value",
		"[[oidc_namespaces]]\nissuer = 'https://other.example'":    "f:12: ",
	} {
		_, err := parse("f", []byte(providersFile+addition), nil)
		checkError(t, err, expected)
	}
}
