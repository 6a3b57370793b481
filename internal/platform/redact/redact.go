// Package redact removes credentials from text that quotes input, such as an error of a library.
package redact

import "regexp"

var (
	// token matches a JWT, and a metrics or roster token.
	token = regexp.MustCompile(`\beyJ[\w-]{8,}\.[\w-]+\.[\w-]*|\b(metrics|roster)-[\w-]{43}`)
	// keyFile matches the rest of a text from the content of a key file, which a mistaken setting has in place of its path.
	keyFile = regexp.MustCompile(`(?s)(PRIVATE KEY-----|\b(signing_keys|storage_secret|token_key|admin_token) ?= ?['"[\\]).*`)
	// urlUserInfo also matches a password with unescaped delimiters, and one in a URL without a scheme.
	urlUserInfo = regexp.MustCompile(`(://)[^\s/?#"]+@|(://|^|")[\w.-]+:[^\s"@/\d][^\s"@]*@`)
	guestSecret = regexp.MustCompile(`([#&]guest=)[\w-]+`)
	urlQuery    = regexp.MustCompile(`(://[^\s?"]+\?)[^\s"\\]+`)
)

// RemoveSecrets replaces each token, key and secret of a guest link in text, and the user information and query of each URL.
func RemoveSecrets(text string) string {
	text = token.ReplaceAllLiteralString(text, "[redacted]")
	text = keyFile.ReplaceAllString(text, "${1}[redacted]")
	text = urlUserInfo.ReplaceAllString(text, "$1$2[redacted]@")
	text = guestSecret.ReplaceAllString(text, "${1}[redacted]")
	return urlQuery.ReplaceAllString(text, "${1}[redacted]")
}
