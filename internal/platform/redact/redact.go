// Package redact removes credentials from text that quotes input, such as an error of a library.
package redact

import "regexp"

var (
	// token matches a JWT, and a metrics or roster token.
	token       = regexp.MustCompile(`\beyJ[\w-]{8,}\.[\w-]+\.[\w-]*|\b(metrics|roster)-[\w-]{43}`)
	urlUserInfo = regexp.MustCompile(`(://)[^\s/?#"]+@`)
	urlQuery    = regexp.MustCompile(`(://[^\s?"]+\?)[^\s"\\]+`)
)

// RemoveSecrets replaces each token in text, and the user information and query of each URL.
func RemoveSecrets(text string) string {
	text = token.ReplaceAllLiteralString(text, "[redacted]")
	text = urlUserInfo.ReplaceAllString(text, "${1}[redacted]@")
	return urlQuery.ReplaceAllString(text, "${1}[redacted]")
}
