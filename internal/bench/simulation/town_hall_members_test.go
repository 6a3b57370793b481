package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var memberActions = []hallAction{{8, sendRandomMessage}, {8, presentRandomTicket}, {3, verifyRandomRoster}, {2, removeRandomMember}, {2, transferHall}}

// hallMembers is the state of the actions that residents and guests share.
type hallMembers struct {
	sfu *simulatedSFU
	// profiles has the event.Profile of each user ID.
	profiles sync.Map
	// receipts has a hallReceipt as the key for each received message.
	receipts sync.Map
}

type hallReceipt struct{ text, recipientID string }

// selectDevice returns the last device of a resident, or one in two times that of a guest.
func (h *townHall) selectDevice(random *rand.Rand) *device {
	if guests := h.listJoinedGuests(); len(guests) > 0 && random.IntN(2) == 0 {
		return selectRandom(random, guests)
	}
	return h.selectResident(random).getDevice()
}

func (h *townHall) getUserID(d *device) string { return h.formatUserID(d.server, d.user) }

func (h *townHall) listSkewedServers() (servers []int) {
	for _, fault := range h.faults {
		if fault.Kind == scenario.FaultClockSkew {
			servers = append(servers, fault.Servers...)
		}
	}
	return servers
}

func (h *townHall) verifyProfile(member client.Member) {
	if expected, _ := h.members.profiles.Load(member.UserID); expected != (event.Profile{Name: member.Name, Kind: member.Kind}) {
		h.Errorf("a device shows the member %+v, expected the profile %+v", member, expected)
	}
}

func verifyRandomRoster(h *townHall, random *rand.Rand) {
	for _, change := range h.selectDevice(random).getObservations().changes {
		if change.Member.UserID != "" {
			h.verifyProfile(change.Member)
		}
	}
}

// sendRandomMessage sends the text "NUMBER SENDER RECIPIENT", whose RECIPIENT is empty for the moderators.
func sendRandomMessage(h *townHall, random *rand.Rand) {
	sender, recipient := h.selectDevice(random), h.selectDevice(random)
	text := fmt.Sprintf("%d %s ", random.Uint64(), h.getUserID(sender))
	var results []client.MessageResult
	if random.IntN(2) == 0 {
		results, _ = sender.SendToModerators(h.ctx, []byte(text))
	} else {
		text += h.getUserID(recipient)
		results, _ = sender.SendMessage(h.ctx, []byte(text), recipient.GetMembershipID())
	}
	for _, result := range results {
		if _, isReceived := h.members.receipts.Load(hallReceipt{text, result.Member.UserID}); !isReceived && result.Status == client.MessageDelivered {
			h.Errorf("message %q is reported as delivered to %s, who has not received it", text, result.Member.UserID)
		}
	}
}

// newMessageHandler checks each message that a device of recipientID receives.
func (h *townHall) newMessageHandler(recipientID string) func(client.Message) {
	return func(message client.Message) {
		h.verifyProfile(message.Sender)
		fields := strings.Split(string(message.Data), " ")
		isModerator := slices.ContainsFunc(h.moderators, func(user *hallUser) bool { return user.userID == recipientID })
		isAddressed := message.IsForModerators && isModerator && fields[2] == "" || !message.IsForModerators && fields[2] == recipientID
		if _, isDuplicate := h.members.receipts.LoadOrStore(hallReceipt{string(message.Data), recipientID}, true); isDuplicate || !isAddressed || fields[1] != message.Sender.UserID {
			h.Errorf("%s has received %q from %s, with is_for_moderators=%t and is_duplicate=%t", recipientID, message.Data, message.Sender.UserID, message.IsForModerators, isDuplicate)
		}
	}
}

// presentRandomTicket skips the servers with a clock skew, since a ticket expires by its issuer's wall clock.
func presentRandomTicket(h *townHall, random *rand.Rand) {
	if d := h.selectDevice(random); !slices.Contains(h.listSkewedServers(), d.server) {
		_ = h.members.sfu.admitDevice(d, hallRequestTimeout)
	}
}

func removeRandomMember(h *townHall, random *rand.Rand) {
	h.removeMember(random, func() string { return h.getUserID(h.selectDevice(random)) })
}

func (h *townHall) removeMember(random *rand.Rand, selectUserID func() string) {
	h.moderate(random, func(ctx context.Context, services *client.Services) (*pb.Receipt, []check.StageWrite) {
		userID := selectUserID()
		response, _ := services.Rooms.RemoveFromCall(ctx, &pb.RemoveFromCallRequest{RoomId: h.roomID, UserId: userID})
		return response.GetReceipt(), []check.StageWrite{{Fact: check.HasAdmission, UserID: userID}}
	})
}

// transferHall lets each moderator try a transfer to the other. Both stay moderators, so their grants and links must stay valid.
func transferHall(h *townHall, random *rand.Rand) {
	for _, index := range random.Perm(2) {
		ctx, cancel := h.newRequestContext()
		_, _ = h.moderators[index].services.Rooms.TransferRoom(ctx, &pb.TransferRoomRequest{RoomId: h.roomID, UserId: h.moderators[1-index].userID})
		cancel()
	}
}

// verifyFinalParticipants checks that the SFU has exactly the memberships that are in the call, with their rights to send.
func verifyFinalParticipants(h *townHall) { h.waitUntil(time.Minute, h.members.sfu.verifyParticipants) }
