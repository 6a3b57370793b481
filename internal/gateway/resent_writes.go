package gateway

import (
	"net/http"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// recordAdmission takes the result of the token's check and the rate limit. It returns that refusal, or nil, unless this
// node has admitted an earlier copy of the refused request, whose result is unknown.
func (g *Gateway) recordAdmission(request *http.Request, refusal error) error {
	// A refused token names no user. The epoch's interceptor refuses an invalid query.
	write, _ := writeepoch.ParseWrite("", request.URL.Query())
	if refusal == nil {
		g.admittedWrites.AddRequest(write)
	} else if g.admittedWrites.HasRequest(write) {
		return apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", writeepoch.ErrDuplicate)
	}
	return refusal
}
