package wire

import (
	"net/http"
	"strings"

	"github.com/gobwas/ws"
)

// HasHeaderToken reports whether the comma-separated lists in the lines of header with name contain token, in any case.
func HasHeaderToken(header http.Header, name, token string) bool {
	for listed := range strings.SplitSeq(strings.Join(header.Values(name), ","), ",") {
		if strings.EqualFold(strings.TrimSpace(listed), token) {
			return true
		}
	}
	return false
}

// ParseCloseFrame returns the status and the reason in the payload of a WebSocket Close frame. The status is
// ws.StatusNormalClosure if payload is empty, and ws.StatusProtocolError if it is invalid, so the answer can repeat it.
func ParseCloseFrame(payload []byte) (status ws.StatusCode, reason string) {
	if len(payload) == 0 {
		return ws.StatusNormalClosure, ""
	}
	status, reason = ws.ParseCloseFrameData(payload)
	// The library lacks the statuses that IANA has registered since RFC 6455, and accepts those above the last range.
	const firstRegistered, lastRegistered, lastPrivate = 1012, 1014, 4999
	if isRegistered := status >= firstRegistered && status <= lastRegistered; status > lastPrivate || !isRegistered && ws.CheckCloseFrameData(status, reason) != nil {
		return ws.StatusProtocolError, ""
	}
	return status, reason
}
