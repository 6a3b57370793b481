package wire

import (
	_ "embed"
	"encoding/json"
	"testing"
)

// The TypeScript SDK is tested with the same cases.
//
//go:embed testdata/searches.json
var encodedSearches []byte

func TestSearchIgnoresCase(t *testing.T) {
	var cases []struct {
		Search, Name string
		IsMatch      bool
	}
	if err := json.Unmarshal(encodedSearches, &cases); err != nil || len(cases) == 0 {
		t.Fatalf("got %d cases and the error %v", len(cases), err)
	}
	for _, c := range cases {
		if isMatch := MatchesSearch("", c.Name, c.Search); isMatch != c.IsMatch {
			t.Errorf("search %q in name %q: got %t, expected %t", c.Search, c.Name, isMatch, c.IsMatch)
		}
	}
}
