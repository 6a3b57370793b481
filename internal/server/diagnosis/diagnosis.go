// Package diagnosis derives the findings of AdminService.DiagnoseCall from what the core, the links and each node's edge know
// of a call. It is pure.
//
// A finding states only what was observed. So a healthy call has none, a device that has stopped has one and not also those
// that follow from it, and a member is not called disconnected while a node has not answered.
package diagnosis

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	defaultMemberLimit, maxMemberLimit = 100, 1000
	maxFindingCount                    = 100
	maxListedUserCount, maxNamedCount  = 20, 3

	// silenceAge is a keep-alive interval, and the error of dating a keep-alive on a slow link.
	silenceAge = limits.KeepAliveInterval + 3*time.Second
	// acknowledgementAge is two keep-alives, each of which acknowledges the keys, and a batch's delay.
	acknowledgementAge = 2*limits.KeepAliveInterval + 2*time.Second
	// answerAge is a request's round trip, and the batch delays of both edges.
	answerAge = 3 * time.Second
)

// Input is modified by Diagnose.
type Input struct {
	ServerName string
	// UserIDs is empty, or the IDs that DiagnoseCallRequest.user_id stands for.
	UserIDs []string
	Limit   uint32
	// Members and Servers are the leader's edge's.
	Members []*pb.MemberInspection
	Servers []*pb.ServerInspection
	// HiddenUsers has each server of the room, with the user of each entry that has expired.
	HiddenUsers map[string][]string
	Links       []*pb.PeerStatus
	// Nodes has the answer of each node by its address, and nil for one that gave none.
	Nodes map[string]*pb.NodeInspection
}

type findingKey struct {
	cause   pb.FindingCause
	subject string
}

// evidence collects the affected memberships of one finding.
type evidence struct {
	userIDs []string
	// ageMs is the longest duration among them.
	ageMs uint32
}

type diagnosis struct {
	Input
	byPrefix      map[uint64]*pb.MemberInspection
	servers       map[string]*pb.ServerInspection
	findings      map[findingKey]*evidence
	isAffected    map[*pb.MemberInspection]bool
	hasSilentNode bool
}

// Diagnose returns the response for input.
func Diagnose(input Input) *pb.DiagnoseCallResponse {
	d := diagnosis{
		Input: input, byPrefix: make(map[uint64]*pb.MemberInspection, len(input.Members)), servers: map[string]*pb.ServerInspection{},
		findings: map[findingKey]*evidence{}, isAffected: map[*pb.MemberInspection]bool{},
	}
	for _, member := range d.Members {
		d.byPrefix[event.MembershipID(member.MembershipId).GetPrefix()] = member
	}
	d.mergeNodes()
	d.mergeServers()
	for _, member := range d.Members {
		d.checkMember(member)
	}
	d.checkUser()
	response := &pb.DiagnoseCallResponse{Findings: d.listFindings()}
	for _, name := range slices.Sorted(maps.Keys(d.servers)) {
		response.Servers = append(response.Servers, d.servers[name])
	}
	response.Members, response.MemberCount = d.selectMembers()
	return response
}

func isOlder(ageMs uint32, limit time.Duration) bool {
	return time.Duration(ageMs)*time.Millisecond > limit
}

func (d *diagnosis) isSelected(userID string) bool {
	return len(d.UserIDs) == 0 || slices.Contains(d.UserIDs, userID)
}

// addEvidence accepts no userIDs.
func (d *diagnosis) addEvidence(cause pb.FindingCause, subject string, ageMs uint32, userIDs ...string) {
	key := findingKey{cause, subject}
	if d.findings[key] == nil {
		d.findings[key] = &evidence{}
	}
	found := d.findings[key]
	found.userIDs, found.ageMs = append(found.userIDs, userIDs...), max(found.ageMs, ageMs)
}

// addMember skips a member that is not selected, unless the selected user is the subject.
func (d *diagnosis) addMember(cause pb.FindingCause, subject string, ageMs uint32, member *pb.MemberInspection) {
	if d.isSelected(member.UserId) || d.isSelected(subject) {
		d.addEvidence(cause, subject, ageMs, member.UserId)
		d.isAffected[member] = true
	}
}

// mergeNodes gives each local member the description of the node that has its connection. A device that has moved has an outbox on
// its former node too.
func (d *diagnosis) mergeNodes() {
	for _, address := range slices.Sorted(maps.Keys(d.Nodes)) {
		if d.Nodes[address] == nil {
			d.hasSilentNode = true
			d.addEvidence(pb.FindingCause_FINDING_CAUSE_NODE_SILENT, address, 0)
		}
		for _, device := range d.Nodes[address].GetDevices() {
			member := d.byPrefix[device.MembershipPrefix]
			if known := member.GetDevice(); known != nil && (device.IsConnected || !known.IsConnected) {
				if known.KeepAliveAgeMs != nil && (device.KeepAliveAgeMs == nil || *known.KeepAliveAgeMs < *device.KeepAliveAgeMs) {
					device.KeepAliveAgeMs = known.KeepAliveAgeMs
				}
				device.NodeAddress, member.Device = address, device
			}
		}
	}
}

func (d *diagnosis) mergeServers() {
	for _, server := range d.Servers {
		if _, isInRoom := d.HiddenUsers[server.ServerName]; isInRoom || server.MemberCount > 0 {
			d.servers[server.ServerName] = server
		}
	}
	for name, hidden := range d.HiddenUsers {
		d.servers[name] = cmp.Or(d.servers[name], &pb.ServerInspection{ServerName: name})
		d.servers[name].HiddenMemberCount = uint32(len(hidden))
	}
	for _, link := range d.Links {
		if server := d.servers[link.ServerName]; server != nil {
			server.Link = link
		}
	}
	for name, server := range d.servers {
		// The server may have members that this one has never heard of.
		if cause := getServerCause(server); server.HiddenMemberCount > 0 || cause == pb.FindingCause_FINDING_CAUSE_LINK_DOWN {
			d.addEvidence(cause, name, server.GetConfirmationAgeMs(), d.HiddenUsers[name]...)
		}
	}
}

func getServerCause(server *pb.ServerInspection) pb.FindingCause {
	if server.Link.GetPath() == pb.PeerPath_PEER_PATH_DOWN {
		return pb.FindingCause_FINDING_CAUSE_LINK_DOWN
	}
	return pb.FindingCause_FINDING_CAUSE_SERVER_UNCONFIRMED
}

func (d *diagnosis) checkServer(member *pb.MemberInspection) {
	server := d.servers[event.GetServerName(member.UserId)]
	if server == nil {
		return
	}
	cause := getServerCause(server)
	isUnconfirmed := cause == pb.FindingCause_FINDING_CAUSE_LINK_DOWN || server.ConfirmationAgeMs == nil || isOlder(*server.ConfirmationAgeMs, limits.KeyFreshness)
	// A server's problem affects the selected user too, whichever server that is on.
	if isUnconfirmed {
		d.addEvidence(cause, server.ServerName, server.GetConfirmationAgeMs(), member.UserId)
		d.isAffected[member] = true
	} else if member.IsUnconfirmed && member.Device == nil {
		d.addMember(pb.FindingCause_FINDING_CAUSE_DEVICE_DISCONNECTED, "", 0, member)
	}
}

func (d *diagnosis) checkMember(member *pb.MemberInspection) {
	d.checkServer(member)
	device := member.Device
	if device == nil {
		return
	}
	// The selected user cannot hear a sender that has stopped.
	addDevice := func(cause pb.FindingCause, ageMs uint32) {
		if d.isSelected(member.UserId) || member.IsSender {
			d.addEvidence(cause, "", ageMs, member.UserId)
			d.isAffected[member] = true
		}
	}
	switch isSilent := device.KeepAliveAgeMs == nil || isOlder(*device.KeepAliveAgeMs, silenceAge); {
	case !device.IsConnected && !d.hasSilentNode:
		addDevice(pb.FindingCause_FINDING_CAUSE_DEVICE_DISCONNECTED, device.GetKeepAliveAgeMs())
	case isSilent:
		addDevice(pb.FindingCause_FINDING_CAUSE_DEVICE_SILENT, device.GetKeepAliveAgeMs())
	case device.IsConnected && isOlder(device.UnacknowledgedKeyAgeMs, acknowledgementAge):
		addDevice(pb.FindingCause_FINDING_CAUSE_KEYS_UNACKNOWLEDGED, device.UnacknowledgedKeyAgeMs)
	}
	for _, prefix := range device.RejectedPrefixes {
		if rejected := d.byPrefix[prefix]; rejected != nil {
			d.addMember(pb.FindingCause_FINDING_CAUSE_STALE_PIN, rejected.UserId, 0, member)
		}
	}
	for _, request := range device.KeyRequests {
		sender := d.byPrefix[request.SenderPrefix]
		request.SenderUserId = sender.GetUserId()
		isExplained := slices.Contains(sender.GetDevice().GetRejectedPrefixes(), device.MembershipPrefix)
		if sender.GetIsSender() && !isExplained && !request.IsAnswered && isOlder(request.FirstAgeMs, answerAge) && !isOlder(request.LastAgeMs, limits.MaxKeyRequestGap) {
			d.addMember(pb.FindingCause_FINDING_CAUSE_MISSING_KEY, sender.UserId, request.FirstAgeMs, member)
		}
	}
}

// checkUser explains why nobody hears the selected user, where that is no fault.
func (d *diagnosis) checkUser() {
	if len(d.UserIDs) == 0 {
		return
	}
	var own []*pb.MemberInspection
	for _, member := range d.Members {
		if d.isSelected(member.UserId) {
			own = append(own, member)
		}
	}
	switch userID := d.UserIDs[0]; {
	case len(own) == 0 && !slices.ContainsFunc(d.HiddenUsers[event.GetServerName(userID)], d.isSelected):
		d.addEvidence(pb.FindingCause_FINDING_CAUSE_NOT_IN_CALL, userID, 0)
	case len(own) == 0:
	case !slices.ContainsFunc(own, func(member *pb.MemberInspection) bool { return event.MaySend(member.StageRole) }):
		d.addEvidence(pb.FindingCause_FINDING_CAUSE_NOT_PERMITTED, "", 0, own[0].UserId)
	case !slices.ContainsFunc(own, (*pb.MemberInspection).GetIsSender):
		d.addEvidence(pb.FindingCause_FINDING_CAUSE_NOT_SENDER, "", 0, own[0].UserId)
	}
}

func (d *diagnosis) selectMembers() (members []*pb.MemberInspection, memberCount uint32) {
	// The members of each rank are sorted only if the limit reaches them.
	var byRank [4][]*pb.MemberInspection
	for _, member := range d.Members {
		if d.isSelected(member.UserId) {
			rank := slices.Index([]bool{d.isAffected[member], member.IsSender, member.Device != nil, true}, true)
			byRank[rank], memberCount = append(byRank[rank], member), memberCount+1
		}
	}
	limit := int(min(cmp.Or(d.Limit, defaultMemberLimit), maxMemberLimit))
	for rank := 0; rank < len(byRank) && len(members) < limit; rank++ {
		slices.SortFunc(byRank[rank], func(a, b *pb.MemberInspection) int {
			return cmp.Or(cmp.Compare(a.UserId, b.UserId), cmp.Compare(a.DeviceId, b.DeviceId))
		})
		members = append(members, byRank[rank][:min(len(byRank[rank]), limit-len(members))]...)
	}
	return members, memberCount
}

// listFindings returns them by cause, and those with the most members first.
func (d *diagnosis) listFindings() (findings []*pb.CallFinding) {
	keys := slices.SortedFunc(maps.Keys(d.findings), func(a, b findingKey) int {
		return cmp.Or(cmp.Compare(a.cause, b.cause), cmp.Compare(len(d.findings[b].userIDs), len(d.findings[a].userIDs)), cmp.Compare(a.subject, b.subject))
	})
	countByCause := map[pb.FindingCause]int{}
	for _, key := range keys {
		if countByCause[key.cause]++; countByCause[key.cause] > maxFindingCount {
			continue
		}
		found := d.findings[key]
		// The selected user is always named.
		var selected, others []string
		for _, userID := range slices.Compact(slices.Sorted(slices.Values(found.userIDs))) {
			if d.isSelected(userID) {
				selected = append(selected, userID)
			} else {
				others = append(others, userID)
			}
		}
		userIDs := slices.Concat(selected, others)
		findings = append(findings, &pb.CallFinding{
			Cause: key.cause, Subject: key.subject, MemberCount: uint32(len(found.userIDs)), UserIds: userIDs[:min(len(userIDs), maxListedUserCount)],
			Message: d.formatFinding(key, formatUsers(userIDs), found.ageMs/1000),
		})
	}
	return findings
}

func formatUsers(userIDs []string) string {
	switch count := len(userIDs); {
	case count == 0:
		return "its members, if it has any"
	case count > maxNamedCount:
		return fmt.Sprintf("%s and %d more", strings.Join(userIDs[:maxNamedCount], ", "), count-maxNamedCount)
	}
	return strings.Join(userIDs, ", ")
}

func (d *diagnosis) formatFinding(key findingKey, users string, ageSeconds uint32) string {
	subject, duration := key.subject, ""
	if ageSeconds > 0 {
		duration = fmt.Sprintf(" for %d s", ageSeconds)
	}
	switch key.cause {
	case pb.FindingCause_FINDING_CAUSE_LINK_DOWN:
		return fmt.Sprintf("The link to %s is down (%s), so no key passes to or from %s. `rollcall doctor %[1]s` shows why.", subject, cmp.Or(d.servers[subject].Link.LastError, "no error yet"), users)
	case pb.FindingCause_FINDING_CAUSE_SERVER_UNCONFIRMED:
		return fmt.Sprintf("Server %s has not confirmed its members%s, so senders withhold their keys from %s. It is stalled, recovering or cut off.", subject, duration, users)
	case pb.FindingCause_FINDING_CAUSE_NODE_SILENT:
		return fmt.Sprintf("Node %s did not answer, so its devices are described only by their keep-alives. It is down or cut off.", subject)
	case pb.FindingCause_FINDING_CAUSE_STALE_PIN:
		return fmt.Sprintf("Stale pin: the identity key of %s contradicts the pin of %s, so neither side decrypts the other. They must compare that key, and pin it again.", subject, users)
	case pb.FindingCause_FINDING_CAUSE_DEVICE_DISCONNECTED:
		return fmt.Sprintf("No connection to the home server: %s. The device neither gets nor sends keys, and is removed %v after its last keep-alive.", users, limits.LeaseDelay)
	case pb.FindingCause_FINDING_CAUSE_DEVICE_SILENT:
		return fmt.Sprintf("Silent device: no keep-alive%s from %s. It is suspended or its network is down, and it is removed after %v.", duration, users, limits.LeaseDelay)
	case pb.FindingCause_FINDING_CAUSE_KEYS_UNACKNOWLEDGED:
		return fmt.Sprintf("Keys unacknowledged%s by %s, despite keep-alives. The downlink or the device is too slow.", duration, users)
	case pb.FindingCause_FINDING_CAUSE_MISSING_KEY:
		return fmt.Sprintf("Missing key: %s has not answered the key requests of %s%s. Inspect %[1]s on its own server: it is silent, is cut off, or has a stale pin.", subject, users, duration)
	case pb.FindingCause_FINDING_CAUSE_NOT_IN_CALL:
		return fmt.Sprintf("%s is not in the call, as far as server %s knows.", subject, d.ServerName)
	case pb.FindingCause_FINDING_CAUSE_NOT_PERMITTED:
		return fmt.Sprintf("The stage gives %s no right to send, so nobody decrypts that user.", users)
	default:
		return fmt.Sprintf("%s is a listener, and sends nothing.", users)
	}
}
