package wire

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ValidateRosterQuery checks the limits that device.proto states.
func ValidateRosterQuery(query *pb.RosterQuery) error {
	if query.Limit < 1 || query.Limit > limits.MaxRosterPageSize {
		return fmt.Errorf("the limit of a roster query is %d, expected 1 to %d", query.Limit, limits.MaxRosterPageSize)
	}
	if size := len(query.MembershipId); size != 0 && size != sha256.Size {
		return fmt.Errorf("a roster query has a membership_id of %d bytes, expected %d", size, sha256.Size)
	}
	for _, text := range [...]string{query.Search, query.AfterUserId, query.AfterDeviceId} {
		if len(text) > limits.MaxUserIDSize || !utf8.ValidString(text) {
			return fmt.Errorf("a roster query has the text %.40q of %d bytes, expected at most %d bytes of UTF-8", text, len(text), limits.MaxUserIDSize)
		}
	}
	return nil
}

// MatchesSearch reports whether a member's userID or name matches RosterQuery.search.
func MatchesSearch(userID, name, search string) bool {
	search = foldCase(search)
	return strings.Contains(foldCase(userID), search) || strings.Contains(foldCase(name), search)
}

// foldCase maps each code point by itself, and through upper case, so that both sigmas are equal, as are all four forms of i.
func foldCase(text string) string {
	return strings.Map(func(r rune) rune { return unicode.ToLower(unicode.ToUpper(r)) }, text)
}
