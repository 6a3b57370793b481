package auth

import (
	"bytes"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
)

// checkTokenType refuses what a provider signs for the same audience and subject, but not as a credential.
func checkTokenType(header jose.Header, claims claimSet) error {
	// An explicit type ends with "+jwt" (RFC 8725, section 3.11), such as "logout+jwt" and "secevent+jwt".
	mediaType, _ := header.ExtraHeaders[jose.HeaderType].(string)
	subtype, isExplicit := strings.CutSuffix(strings.TrimPrefix(strings.ToLower(mediaType), "application/"), "+jwt")
	if isExplicit && !slices.Contains([]string{"at", "id", "id_token"}, subtype) && !strings.HasSuffix(subtype, "-at") {
		return refuseToken("the token's type is %.80q, expected an ID token or an access token", mediaType)
	}
	// Every security event token has this object (RFC 8417, section 2.2), and its type is optional.
	if bytes.HasPrefix(claims["events"], []byte("{")) {
		return refuseToken(`the token has an "events" claim, so it is a logout or security event token, not an ID token or an access token`)
	}
	// Keycloak and other providers state the type in a claim.
	for _, name := range []string{"typ", "token_use", "token_type"} {
		if slices.Contains([]string{`"logout"`, `"refresh"`, `"refresh_token"`, `"offline"`}, strings.ToLower(string(claims[name]))) {
			return refuseToken("the token's %q claim is %s, expected an ID token or an access token", name, claims[name])
		}
	}
	return nil
}
