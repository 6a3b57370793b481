package diagnosis

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const localCount = 3

// newHealthyInput has the senders "@user0:a" to "@user2:a" on the node "n1", and remoteCount on the server "b". Each prefix is the user's number.
func newHealthyInput(remoteCount int) Input {
	input := Input{
		ServerName: "a", HiddenUsers: map[string][]string{"a": nil, "b": nil}, Nodes: map[string]*pb.NodeInspection{"n1": {}, "n2": {}},
		Servers: []*pb.ServerInspection{{ServerName: "a", ConfirmationAgeMs: proto.Uint32(0)}, {ServerName: "b", ConfirmationAgeMs: proto.Uint32(1000)}},
		Links:   []*pb.PeerStatus{{ServerName: "b", Path: pb.PeerPath_PEER_PATH_DIRECT}, {ServerName: "unrelated", Path: pb.PeerPath_PEER_PATH_DOWN}},
	}
	for index := range uint64(localCount + remoteCount) {
		member := &pb.MemberInspection{MembershipId: make([]byte, 32), UserId: fmt.Sprintf("@user%d:b", index), IsSender: true}
		if binary.BigEndian.PutUint64(member.MembershipId, index); index < localCount {
			member.UserId, member.Device = fmt.Sprintf("@user%d:a", index), &pb.DeviceInspection{MembershipPrefix: index}
			input.Nodes["n1"].Devices = append(input.Nodes["n1"].Devices, &pb.DeviceInspection{MembershipPrefix: index, IsConnected: true, KeepAliveAgeMs: proto.Uint32(4000)})
		}
		input.Members = append(input.Members, member)
	}
	return input
}

func TestFindingsNameOnlyWhatWasObserved(t *testing.T) {
	newRequests := func(senderPrefix uint64, lastAgeMs uint32, isAnswered bool) []*pb.KeyRequestInspection {
		return []*pb.KeyRequestInspection{{SenderPrefix: senderPrefix, FirstAgeMs: lastAgeMs + 4000, LastAgeMs: lastAgeMs, IsAnswered: isAnswered}}
	}
	type devices = []*pb.DeviceInspection
	for name, test := range map[string]struct {
		change   func(*Input, devices)
		expected string
	}{
		"healthy": {func(*Input, devices) {}, ""},
		"a moved device": {func(input *Input, _ devices) {
			input.Nodes["n2"].Devices = devices{{MembershipPrefix: 0, UnacknowledgedKeyAgeMs: 20_000}}
		}, ""},
		"a closed connection": {func(_ *Input, local devices) { local[1].IsConnected = false }, "DEVICE_DISCONNECTED  [@user1:a]"},
		"a node without an answer": {func(input *Input, _ devices) {
			input.Nodes["n1"] = nil
			for index, member := range input.Members[:localCount] {
				member.Device.KeepAliveAgeMs = proto.Uint32(4000 * uint32(index))
			}
		}, "NODE_SILENT n1 []; DEVICE_SILENT  [@user2:a]"},
		"a silent device has no second finding": {func(_ *Input, local devices) {
			local[0].KeepAliveAgeMs, local[0].UnacknowledgedKeyAgeMs = proto.Uint32(12_000), 12_000
		}, "DEVICE_SILENT  [@user0:a]"},
		"a slow downlink": {func(_ *Input, local devices) { local[0].UnacknowledgedKeyAgeMs = 12_000 }, "KEYS_UNACKNOWLEDGED  [@user0:a]"},
		"requests that are open, answered and abandoned": {func(_ *Input, local devices) {
			local[0].KeyRequests, local[1].KeyRequests, local[2].KeyRequests = newRequests(3, 0, false), newRequests(3, 0, true), newRequests(3, 16_000, false)
		}, "MISSING_KEY @user3:b [@user0:a]"},
		"a pin explains the request": {func(_ *Input, local devices) {
			local[0].RejectedPrefixes, local[1].KeyRequests = []uint64{1}, newRequests(0, 0, false)
		}, "STALE_PIN @user1:a [@user0:a]"},
		"a stalled server": {func(input *Input, _ devices) { input.Servers[1].ConfirmationAgeMs = proto.Uint32(7000) }, "SERVER_UNCONFIRMED b [@user3:b]"},
		"another user's pin": {func(input *Input, local devices) {
			input.UserIDs, local[0].RejectedPrefixes = []string{"@user2:a"}, []uint64{1}
		}, ""},
		"a pin of the selected user": {func(input *Input, local devices) {
			input.UserIDs, local[0].RejectedPrefixes = []string{"@user3:b"}, []uint64{3}
		}, "STALE_PIN @user3:b [@user0:a]"},
		"a silenced user": {func(input *Input, _ devices) {
			input.UserIDs, input.Members[3].StageRole = []string{"@user3:b"}, pb.StageRole_STAGE_ROLE_SILENCED
		}, "NOT_PERMITTED  [@user3:b]"},
		"a listener": {func(input *Input, _ devices) { input.UserIDs, input.Members[0].IsSender = []string{"@user0:a"}, false }, "NOT_SENDER  [@user0:a]"},
	} {
		input := newHealthyInput(1)
		test.change(&input, input.Nodes["n1"].Devices)
		var findings []string
		for _, finding := range Diagnose(input).Findings {
			findings = append(findings, fmt.Sprint(strings.TrimPrefix(finding.Cause.String(), "FINDING_CAUSE_"), " ", finding.Subject, " ", finding.UserIds))
		}
		if actual := strings.Join(findings, "; "); actual != test.expected {
			t.Errorf("%s: the findings are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestResponseIsBoundedAndBeginsWithTheAffectedMembers(t *testing.T) {
	input := newHealthyInput(5000)
	input.Links[0].Path = pb.PeerPath_PEER_PATH_DOWN
	response := Diagnose(input)
	if len(response.Members) != defaultMemberLimit || response.MemberCount != 5003 || slices.ContainsFunc(response.Members, func(member *pb.MemberInspection) bool { return member.Device != nil }) {
		t.Errorf("the response has %d of %d members, expected %d remote ones of 5003", len(response.Members), response.MemberCount, defaultMemberLimit)
	}
	if finding := response.Findings[0]; len(finding.UserIds) != maxListedUserCount || finding.MemberCount != 5000 || !strings.Contains(finding.Message, "and 4997 more") {
		t.Errorf("the finding is %v, expected %d of 5000 users", finding, maxListedUserCount)
	}
}
