// Package slow separates the two tiers of tests: "make test" runs the fast one, and "make test-all" both.
package slow

import "testing"

// SkipIfShort skips a test that needs more than about 2 s, if the flag -short is set.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("this test is slow, and -short is set")
	}
}
