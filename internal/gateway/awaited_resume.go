package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P6: a client may wait for Welcome before it sends its resume. So a Hello that is alone in its frame gets the limit of a
// resume if its device may have a membership, and its connection is closed unless the resume follows.

// lacksMembershipPath is served only to other nodes.
const lacksMembershipPath = "/v1/nodes/lacks-membership"

// The answers at lacksMembershipPath.
const (
	// membershipUnknown is from a follower, or from a leader that is busy or may still recover the membership. It is also the
	// result of queryNode for a node that does not answer.
	membershipUnknown = 0
	membershipAbsent  = 1
	membershipPresent = 2
)

// awaitedResume is the condition on which a connection exceeds its account's limit.
type awaitedResume struct {
	deadline clock.Time
	refusal  error
}

func isResumeRequest(message *pb.ClientMessage) bool { return message.GetJoin().GetIsResume() }

// countConnection adds the connection to its account and its sponsor, and fails if that exceeds a limit. closeSession removes it in either case.
func (r *reader) countConnection(ctx context.Context, deviceID string, pipelined []*pb.ClientMessage) error {
	g := r.gateway
	counted, shareRefusal := g.accounts.addConnection(r.userID), g.shares.addConnection(r.identity)
	isResume := slices.ContainsFunc(pipelined, isResumeRequest)
	refusal := g.checkConnectionLimit(ctx, r.userID, counted, isResume)
	if refusal == nil && !isResume {
		refusal = shareRefusal
	}
	if refusal == nil || len(pipelined) > 0 || g.checkConnectionLimit(ctx, r.userID, counted, true) != nil {
		return refusal
	}
	if err := g.checkMayResume(ctx, r.userID, deviceID, refusal); err != nil {
		return err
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

// checkMayResume returns nil if a resume may follow the device's Hello, and refusal if the leader knows that it has no
// membership. Without the leader's answer, a device that this node's rosters lack must redial.
func (g *Gateway) checkMayResume(ctx context.Context, userID, deviceID string, refusal error) error {
	answers := []int{g.queryMembership(ctx, userID, deviceID)}
	if g.options.Nodes != nil && answers[0] != membershipAbsent {
		query := url.Values{"user_id": {userID}, "device_id": {deviceID}}
		answers = append(answers, g.queryNodes(ctx, g.options.Nodes.ListOtherAddresses(), lacksMembershipPath, query)...)
	}
	switch {
	case slices.Contains(answers, membershipAbsent):
		return refusal
	case slices.Contains(answers, membershipPresent), g.options.IsDeviceListed(userID, deviceID):
		return nil
	}
	// P6: a membership that a restore returns must last until the redial.
	g.options.ReportResumeProbe(g.marks.computeDeviceDigest(userID, deviceID).toUint32())
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "%s has reached its limit of %d connections, and the server does not know yet whether device %s can resume",
		userID, g.options.Config.Limits.MaxConnectionsPerUser, deviceID)
}

// queryMembership returns this node's answer at lacksMembershipPath.
func (g *Gateway) queryMembership(ctx context.Context, userID, deviceID string) int {
	ctx, cancel := context.WithTimeout(ctx, nodeQueryTimeout)
	defer cancel()
	switch isLacking, err := g.options.LacksMembership(ctx, userID, deviceID); {
	case err == nil && isLacking:
		return membershipAbsent
	case err == nil:
		return membershipPresent
	}
	return membershipUnknown
}

func (g *Gateway) serveLacksMembership(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	fmt.Fprintln(writer, g.queryMembership(request.Context(), query.Get("user_id"), query.Get("device_id")))
}
