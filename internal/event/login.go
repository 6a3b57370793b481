package event

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/rollcall/rollcall/internal/limits"
)

// MapUserID returns the user ID for a non-empty value of the user claim. Distinct values give
// distinct IDs: a byte that is not visible ASCII, and each ":" and "=", becomes "=" and two
// hexadecimal digits. If the ID would be too long, the user part is "==" and 192 bits of the value's
// SHA-256, which no escaped value can equal.
func MapUserID(claim, serverName string) string { return MapNamespacedUserID("", claim, serverName) }

// MapNamespacedUserID is MapUserID with the prefix "namespace=/", unless namespace is empty. No escaped value has "=/", so no
// claim gives the ID of another namespace.
func MapNamespacedUserID(namespace, claim, serverName string) string {
	var user strings.Builder
	hashedValue := claim
	if namespace != "" {
		user.WriteString(namespace + "=/")
		hashedValue = namespace + "\xff" + claim // A claim is UTF-8, which lacks that byte.
	}
	for _, b := range []byte(claim) {
		if b <= ' ' || b > '~' || b == ':' || b == '=' {
			fmt.Fprintf(&user, "=%02x", b)
		} else {
			user.WriteByte(b)
		}
	}
	if userID := "@" + user.String() + ":" + serverName; len(userID) <= limits.MaxUserIDSize {
		return userID
	}
	digest := sha256.Sum256([]byte(hashedValue))
	return "@==" + hex.EncodeToString(digest[:24]) + ":" + serverName
}

var (
	escapeSequence = regexp.MustCompile(`=[0-9a-f]{2}`)
	namespacedUser = regexp.MustCompile(`(?s)^([a-z0-9-]{1,32})=/(.+)`)
	hashedUser     = regexp.MustCompile(`^==[0-9a-f]{48}$`)
)

func unescapeUser(user string) string {
	return escapeSequence.ReplaceAllStringFunc(user, func(sequence string) string {
		decoded, _ := hex.DecodeString(sequence[1:]) // The pattern admits only hexadecimal digits.
		return string(decoded)
	})
}

// isText is false for the bytes that result from unescaping a name such as "uid=david" or "uid=1001".
func isText(claim string) bool {
	return utf8.ValidString(claim) && !strings.ContainsFunc(claim, unicode.IsControl)
}

// ListLoginIDs returns the one or two user IDs that a login as typedID, "@name:server", can have: typedID
// itself with a local token, and its escaped form with an OIDC token. An ID that is the escaped form of a text has only
// itself: otherwise a user whose claim is spelt like that ID would get the other's invites and power levels.
func ListLoginIDs(typedID string) ([]string, error) {
	separator := strings.LastIndexByte(typedID, ':')
	if separator < 2 || typedID[0] != '@' || len(typedID) > limits.MaxEventSize || ValidateServerName(typedID[separator+1:]) != nil {
		return nil, ValidateUserID(typedID)
	}
	name, serverName := typedID[1:separator], typedID[separator+1:]
	namespace := ""
	if match := namespacedUser.FindStringSubmatch(name); match != nil {
		namespace, name = match[1], match[2]
	}
	isValid, claim := ValidateUserID(typedID) == nil, unescapeUser(name)
	switch {
	case !isValid:
		return []string{MapNamespacedUserID(namespace, name, serverName)}, nil
	case IsGuestUserID(typedID) || namespace == "" && hashedUser.MatchString(name) || isText(claim) && MapNamespacedUserID(namespace, claim, serverName) == typedID:
		return []string{typedID}, nil
	default:
		return []string{typedID, MapNamespacedUserID(namespace, name, serverName)}, nil
	}
}

// FoldUserID returns one value for all IDs that differ only in case, escaping or Unicode normalisation.
func FoldUserID(userID string) string {
	if !strings.ContainsFunc(userID, func(r rune) bool { return r == '=' || r > '~' }) {
		return strings.ToLower(userID)
	}
	// A claim can itself contain what looks like an escape sequence.
	unescaped := strings.ToLower(userID)
	for escapeSequence.MatchString(unescaped) {
		unescaped = unescapeUser(unescaped)
	}
	return cases.Fold().String(norm.NFKC.String(unescaped))
}
