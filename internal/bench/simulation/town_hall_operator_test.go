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
	return f.newServerServices(server, f.Servers[server].identity.Secrets.AdminToken)
}

// removeRandomLocalMembers removes a device, a user, or all users of a server. In one case of three the target's lease has fired,
// and in another its first join cannot reach the server.
func removeRandomLocalMembers(h *townHall, random *rand.Rand) {
	target, scope := selectRandom(random, h.residents), random.IntN(4)
	if d := target.getDevice(); d.filterFrame == nil && d.GetState().Phase == client.Joined {
		switch random.IntN(3) {
		case 0:
			d.host.Crash()
			defer h.cutHost(d.hostName, d.server)()
			time.Sleep(limits.LeaseDelay + limits.KeepAliveInterval)
		case 1:
			defer h.cutHost(target.formatNextHostName(), d.server)()
			ctx, cancel := h.newRequestContext()
			_, _ = d.Leave(ctx) // The next device of target starts whatever the result is.
			cancel()
			time.Sleep(2 * hallRejoinDelay)
		}
	}
	var selected, pending []*device
	for _, user := range h.listUsers() {
		if d := user.getDevice(); user == target || scope == 0 && user.server == target.server {
			if state := d.GetState(); state.Phase == client.Joining && state.Reason == 0 {
				pending = append(pending, d)
			} else {
				selected = append(selected, d)
			}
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
	if !receipt.GetIsMirrored() {
		return
	}
	for _, d := range selected {
		appendLocked(&h.removals.mutex, &h.removals.devices, d)
	}
	for _, d := range pending {
		h.guests.visits.Go(func() { h.recordRemovedFirstJoin(d) })
	}
}

// recordRemovedFirstJoin waits for the result of the first join of d, which was pending at its removal.
func (h *townHall) recordRemovedFirstJoin(d *device) {
	if _, err := d.WaitJoined(h.ctx); err == nil {
		appendLocked(&h.removals.mutex, &h.removals.devices, d)
	}
}

// cutHost cuts hostName off from the nodes of server until heal is called.
func (h *townHall) cutHost(hostName string, server int) (heal func()) {
	for _, node := range h.Servers[server].Nodes {
		h.Network.Cut(hostName, node.Name)
	}
	return func() {
		for _, node := range h.Servers[server].Nodes {
			h.Network.Heal(hostName, node.Name)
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
	h.removals.mutex.Lock()
	removed := h.removals.devices
	h.removals.mutex.Unlock()
	for _, d := range removed {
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
