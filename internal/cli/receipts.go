package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// receiptResponse is the response to a call that changes state.
type receiptResponse interface{ GetReceipt() *pb.Receipt }

// unsavedError is the result of a restriction that is in force, and not saved yet.
type unsavedError struct{ missingMirrors []string }

func (e unsavedError) Error() string {
	return fmt.Sprintf("in force here, not saved yet: the change has not reached the mirrors %s, and would be lost with this server's disk\n"+
		"it is copied when they return; the same command then confirms that", strings.Join(e.missingMirrors, ", "))
}

// findReceipt returns the receipt of a change that is in force, saved or not, and otherwise nil.
func findReceipt(response receiptResponse, err error) *pb.Receipt {
	if err != nil {
		return client.FindUnsavedReceipt(err)
	}
	return response.GetReceipt()
}

// checkReceipt returns err, or an unsavedError in its place. It warns about a change that only one disk holds, or whose user is unknown.
func (c *Console) checkReceipt(response receiptResponse, err error) error {
	receipt := findReceipt(response, err)
	if result := receipt.GetModeration(); len(result.GetUserIds()) > 0 && !result.IsKnownUser {
		c.printNotice("Warning: applied to %s, of which the server had no matching record. Check the spelling.", strings.Join(result.UserIds, " and "))
	}
	switch {
	case err != nil && receipt != nil:
		return unsavedError{receipt.MissingMirrors}
	case err == nil && !receipt.GetIsMirrored():
		c.printNotice("Saved, but possibly on this server's disk only: too few mirrors were reachable.")
	}
	return err
}

// reportRemoval is like checkReceipt, and also prints the number of memberships that the change ended.
func (c *Console) reportRemoval(response receiptResponse, err error) error {
	if result := findReceipt(response, err).GetModeration(); result != nil {
		c.printLine("Memberships ended for %s: %d.", cmp.Or(strings.Join(result.UserIds, " and "), "everyone"), result.EndedMembershipCount)
	}
	return c.checkReceipt(response, err)
}
