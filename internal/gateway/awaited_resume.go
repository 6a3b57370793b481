package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P6: a client may wait for Welcome before it sends its resume. So a Hello that is alone in its frame gets the limit of a
// resume if its device may have a membership, and its connection is closed unless the resume follows.

// lacksMembershipPath is served only to other nodes. Its answer is 1 or 0, the result of Options.LacksMembership.
const lacksMembershipPath = "/v1/nodes/lacks-membership"

// awaitedResume is the condition on which a connection exceeds its account's limit.
type awaitedResume struct {
	deadline clock.Time
	refusal  error
}

func isResumeRequest(message *pb.ClientMessage) bool { return message.GetJoin().GetIsResume() }

// countConnection adds the connection to its account, and fails if that exceeds the limit. closeSession removes it in either case.
func (r *reader) countConnection(ctx context.Context, deviceID string, pipelined []*pb.ClientMessage) error {
	g := r.gateway
	counted := g.accounts.addConnection(r.userID)
	refusal := g.checkConnectionLimit(ctx, r.userID, counted, slices.ContainsFunc(pipelined, isResumeRequest))
	if refusal == nil || len(pipelined) > 0 || g.checkConnectionLimit(ctx, r.userID, counted, true) != nil || !g.mayResume(ctx, r.userID, deviceID) {
		return refusal
	}
	r.awaitedResume = &awaitedResume{deadline: g.options.Clock.Now().Add(helloTimeout), refusal: refusal}
	return nil
}

// checkAwaitedResume takes the messages of each frame, and fails if the connection must close.
func (r *reader) checkAwaitedResume(messages []*pb.ClientMessage, now clock.Time) error {
	switch awaited := r.awaitedResume; {
	case awaited == nil:
	case slices.ContainsFunc(messages, isResumeRequest):
		r.awaitedResume = nil
	case slices.ContainsFunc(messages, isRequest) || now > awaited.deadline:
		return awaited.refusal
	}
	return nil
}

// mayResume is false only if the leader knows that the device has no membership.
func (g *Gateway) mayResume(ctx context.Context, userID, deviceID string) bool {
	if g.lacksMembership(ctx, userID, deviceID) {
		return false
	}
	query := url.Values{"user_id": {userID}, "device_id": {deviceID}}
	return g.options.Nodes == nil || !slices.Contains(g.queryNodes(ctx, g.options.Nodes.ListOtherAddresses(), lacksMembershipPath, query), 1)
}

func (g *Gateway) lacksMembership(ctx context.Context, userID, deviceID string) bool {
	ctx, cancel := context.WithTimeout(ctx, nodeQueryTimeout)
	defer cancel()
	return g.options.LacksMembership == nil || g.options.LacksMembership(ctx, userID, deviceID)
}

func (g *Gateway) serveLacksMembership(writer http.ResponseWriter, request *http.Request) {
	answer := 0
	if query := request.URL.Query(); g.lacksMembership(request.Context(), query.Get("user_id"), query.Get("device_id")) {
		answer = 1
	}
	fmt.Fprintln(writer, answer)
}
