package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var operatorActions = []hallAction{{3, removeRandomLocalMembers}, {1, diagnoseRandomServer}}

// hallRemovals has the devices that an operator has removed with a mirrored receipt.
type hallRemovals struct {
	mutex   sync.Mutex
	devices []*device
}

// newAdminClient returns a client that knows every node of server.
func (f *fixture) newAdminClient(server int) *client.Services {
	endpoint := f.GetEndpoint(server)
	services, err := client.NewServices(client.Options{
		ServerURL: endpoint.URL, FallbackURLs: endpoint.OtherURLs, Token: client.NewStaticToken(f.Servers[server].identity.Secrets.AdminToken), Dial: f.Servers[server].dialAPI,
	})
	f.requireNoError(err)
	f.Cleanup(services.Close)
	return services
}

// removeRandomLocalMembers removes a device, a user, or all users of a server. One in three times, the target's lease has fired.
func removeRandomLocalMembers(h *townHall, random *rand.Rand) {
	target, scope := selectRandom(random, h.residents), random.IntN(4)
	if d := target.getDevice(); random.IntN(3) == 0 && d.filterFrame == nil && d.GetState().Phase == client.Joined {
		d.disconnectFromNodes()
		defer func() {
			for _, node := range h.Servers[d.server].Nodes {
				h.Network.Heal(d.hostName, node.Name)
			}
		}()
		time.Sleep(limits.LeaseDelay + limits.KeepAliveInterval)
	}
	var selected []*device
	for _, user := range h.listUsers() {
		// The time of a pending first join is not mirrored.
		if d := user.getDevice(); (user == target || scope == 0 && user.server == target.server) && (d.GetState().Phase != client.Joining || d.GetState().Reason != 0) {
			selected = append(selected, d)
		}
	}
	ctx, cancel := context.WithTimeout(h.ctx, hallRequestTimeout)
	defer cancel()
	var receipt *pb.Receipt
	if admin := h.newAdminClient(target.server).Admin; scope == 0 {
		response, _ := admin.EndLocalCall(ctx, &pb.EndLocalCallRequest{RoomId: h.roomID})
		receipt = response.GetReceipt()
	} else {
		response, _ := admin.RemoveLocalMember(ctx, &pb.RemoveLocalMemberRequest{RoomId: h.roomID, UserId: target.userID, DeviceId: []string{"", target.id}[scope%2]})
		receipt = response.GetReceipt()
	}
	for _, d := range selected {
		if receipt.GetIsMirrored() {
			appendLocked(&h.removals.mutex, &h.removals.devices, d)
		}
	}
}

// diagnoseRandomServer checks that no fault is taken for a stale pin, since no device of the hall has one.
func diagnoseRandomServer(h *townHall, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(h.ctx, hallRequestTimeout)
	defer cancel()
	response, _ := h.newAdminClient(random.IntN(len(h.Servers))).Admin.DiagnoseCall(ctx, &pb.DiagnoseCallRequest{RoomId: h.roomID})
	for _, finding := range response.GetFindings() {
		if finding.Cause == pb.FindingCause_FINDING_CAUSE_STALE_PIN {
			h.Errorf("a call without pins has the finding %v", finding)
		}
	}
}

// verifyFinalRemovals checks that no removed device has stayed or rejoined, and that the healed call has no finding and no cause.
func verifyFinalRemovals(h *townHall) {
	for _, d := range h.removals.devices {
		if state := d.GetState(); state.Phase != client.Ended {
			h.Errorf("device %s has the state %+v after its operator removed it", d.hostName, state)
		}
	}
	h.setSetting("join_call_level", "")
	h.waitUntil(hallSettleTimeout, h.verifyAllJoined)
	for server := range h.Servers {
		admin := h.newAdminClient(server).Admin
		h.waitUntil(hallSettleTimeout, func() error {
			response, err := admin.DiagnoseCall(h.ctx, &pb.DiagnoseCallRequest{RoomId: h.roomID})
			if len(response.GetFindings()) > 0 {
				return fmt.Errorf("server %d has the findings %v", server, response.Findings)
			}
			return err
		})
	}
	h.waitUntil(hallSettleTimeout, func() (err error) {
		for _, user := range h.residents[1:] {
			for _, sender := range user.getDevice().GetDiagnostics().Senders {
				if sender.Cause != "" && sender.Cause != client.CauseNotPermitted {
					err = errors.Join(err, fmt.Errorf("%s has the diagnosis %+v", user.userID, sender))
				}
			}
		}
		return err
	})
}
