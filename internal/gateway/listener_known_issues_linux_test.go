//go:build knownissues

package gateway

import (
	"bufio"
	"flag"
	"fmt"
	"net/http"
	"testing"
	"time"
)

var omitsTrigger = flag.Bool("omit-trigger", false, "leave out the trigger of each known issue that supports it, whose test must then pass")

// P6: the other connections have no membership, like those of joiners that wait for a retry.
func TestMarkedConnectionPassesWaitingJoinersThatHoldEveryDescriptor(t *testing.T) {
	const connectionLimit = 3
	h, joinerCount := startTCPHarness(t, connectionLimit, nil), connectionLimit
	if *omitsTrigger {
		joinerCount--
	}
	for index := range joinerCount {
		joiner := h.dial(binarySubprotocol)
		joiner.send(newHello(h.issueToken(fmt.Sprint("joiner", index), time.Hour), "laptop"))
		joiner.receiveMessage()
	}
	marked := h.sendInput(formatHealthRequest(h.issueMark()))
	response, err := http.ReadResponse(bufio.NewReader(marked), &http.Request{Method: http.MethodHead})
	if err != nil {
		t.Fatalf("the connection with a resume mark got no answer: %v", err)
	}
	checkNoError(t, response.Body.Close())
}
