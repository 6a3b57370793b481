package auth

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestOnlyUsedMembersCanRefuseAKey(t *testing.T) {
	const publicKey = `"kid": "k", "kty": "OKP", "crv": "Ed25519", "x": "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"`
	for members, expectedRefusal := range map[string]string{
		publicKey + `, "x5c": ["bm90IERFUg=="], "x5t": "00:11", "x5t#S256": 1, "x5u": ":", "n": "*", "key_ops": "verify"`: "",
		publicKey + `, "d": "nWGxne_9WmC6hEr0kuwsxERJxWl7MmkZcDusAxyuf2A"`:                                                "private key",
		`"kid": "k", "kty": "RSA", "e": "AQAB"`:                                                                           "missing n/e",
		`"kid": "k", "kty": "oct", "k": "c2VjcmV0"`:                                                                       `"kty" is "oct"`,
	} {
		keys, refusals := decodeKeySet([]json.RawMessage{[]byte("{" + members + "}"), []byte(`{"use": "enc"}`)})
		if expectedRefusal == "" && (len(keys) != 1 || len(refusals) != 0) ||
			expectedRefusal != "" && (len(keys) != 0 || len(refusals) != 1 || !strings.Contains(refusals[0], expectedRefusal) || !strings.Contains(refusals[0], `kid "k"`)) {
			t.Errorf("{%s} gives %d keys and the refusals %q, expected %q", members, len(keys), refusals, expectedRefusal)
		}
	}
}
