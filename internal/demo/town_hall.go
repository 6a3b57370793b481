package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// stageLimit is the time in which P9 ends a member's right to send.
const stageLimit = 10 * time.Second

// townHall is a script in a room of its own. Its first participant is the chair, and the others are guests.
type townHall struct {
	script
	chair *client.Services
	link  client.GuestURL
}

func (s *script) playTownHall(ctx context.Context) error {
	deployment := &Deployment{Federation: s.Federation, MediaURL: s.MediaURL}
	h := &townHall{script: script{Deployment: deployment, output: s.output}}
	defer h.closeParticipants()
	for _, playStep := range []func(context.Context) error{h.playOpening, h.playKnocks, h.playHands, h.playSilence, h.playGuestBan, h.playEnd} {
		if err := playStep(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (h *townHall) playOpening(ctx context.Context) error {
	h.printHeading("7. %s opens a town hall, in which only moderators may send, and shares a link", Moderator)
	server := h.Federation.Servers[0]
	token, err := server.IssueNamedToken(Moderator, event.Profile{Name: "Alice Moreau", Kind: pb.MemberKind_MEMBER_KIND_PERSON})
	if err != nil {
		return err
	}
	if h.chair, err = client.NewServices(h.newClientOptions(server, token)); err != nil {
		return err
	}
	room, err := h.chair.Rooms.CreateRoom(ctx, &pb.CreateRoomRequest{Name: "Budget hearing", JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC})
	if err != nil {
		return err
	}
	h.RoomID = room.RoomId
	if _, err := h.chair.Rooms.SetRoomSetting(ctx, &pb.SetRoomSettingRequest{RoomId: h.RoomID, Name: "send_level", Value: "50"}); err != nil {
		return err
	}
	created, err := h.chair.Guests.CreateGuestLink(ctx, &pb.CreateGuestLinkRequest{RoomId: h.RoomID})
	if err != nil {
		return err
	}
	h.link = client.GuestURL{ServerURL: server.URL, RoomID: h.RoomID, Secret: created.Link.Secret}
	h.printDetail("%s", h.link.Format())
	return h.addParticipant(ctx, Moderator, token)
}

func (h *townHall) playKnocks(ctx context.Context) error {
	names, tokens := []string{"Ana", "Ben", "Cyril"}, map[string]string{}
	for _, name := range names {
		var err error
		if tokens[name], err = h.knockAsGuest(ctx, name); err != nil {
			return err
		}
	}
	if err := h.showKnocks(ctx); err != nil {
		return err
	}
	admitted, err := h.chair.Guests.AdmitKnocks(ctx, &pb.AdmitKnocksRequest{RoomId: h.RoomID, All: true})
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := h.addParticipant(ctx, name, tokens[name]); err != nil {
			return err
		}
	}
	h.printDetail("%s admits %d guests, who join as listeners.", Moderator, admitted.Count)
	return nil
}

func (h *townHall) playHands(ctx context.Context) error {
	h.printHeading("8. Guests raise their hands, and get the floor in that order")
	ana, ben, cyril := h.participants[1], h.participants[2], h.participants[3]
	for _, guest := range []*participant{ben, ana, cyril} {
		if err := guest.call.RaiseHand(ctx); err != nil {
			return err
		}
	}
	hands, err := h.chair.Stage.ListHands(ctx, &pb.ListHandsRequest{RoomId: h.RoomID})
	if err != nil {
		return err
	}
	h.printDetail("Hands, in order: %s", joinNames(hands.Entries))
	for _, speaker := range []*participant{ben, ana} {
		if _, err := h.chair.Stage.GiveFloor(ctx, &pb.GiveFloorRequest{RoomId: h.RoomID}); err != nil {
			return err
		}
		if err := h.showSpeech(ctx, speaker, speaker.name+" has a question."); err != nil {
			return err
		}
	}
	return nil
}

func (h *townHall) playSilence(ctx context.Context) error {
	ana := h.participants[1]
	h.printHeading("9. %s is silenced, and her modified client sends a frame all the same", ana.name)
	frame, err := ana.call.Encrypt([]byte("And another thing!"))
	if err != nil {
		return err
	}
	member, _ := ana.call.GetMember(frame.Sender)
	if _, err := h.chair.Stage.SetSilenced(ctx, &pb.SetSilencedRequest{RoomId: h.RoomID, UserId: member.UserID, IsSilenced: true}); err != nil {
		return err
	}
	if err := waitUntil(ctx, time.Now().Add(stageLimit), func(context.Context) error { return h.checkSilenced(frame.Sender) }); err != nil {
		return err
	}
	if err := ana.connection.Send(ctx, frame.Sender, frame.Data); err != nil {
		return err
	}
	receptions, err := h.receiveFrame(ctx, ana)
	if err != nil {
		return err
	}
	for _, result := range receptions {
		if !errors.Is(result.decryptErr, client.ErrNoRightToSend) {
			return errors.Join(fmt.Errorf("%s does not refuse the silenced %s for her role", result.receiver.name, ana.name), result.decryptErr)
		}
		h.printDetail("  %-5s refuses it: %s", result.receiver.name, result.decryptErr)
	}
	return h.showSpeech(ctx, h.participants[0], "Please keep to the agenda.")
}

func (h *townHall) playGuestBan(ctx context.Context) error {
	ben := h.participants[2]
	h.printHeading("10. %s is banned, and tries the link again", ben.name)
	member, _ := ben.call.GetMember(ben.call.GetMembershipID())
	if _, err := h.chair.Rooms.BanUser(ctx, &pb.BanUserRequest{RoomId: h.RoomID, UserId: member.UserID}); err != nil {
		return err
	}
	ben.hasLeft = true
	token, err := h.knockAsGuest(ctx, ben.name+" again")
	if err != nil {
		return err
	}
	if err := h.showRefusal("His join", h.addParticipant(ctx, ben.name, token), pb.DenialCause_DENIAL_CAUSE_MUST_KNOCK); err != nil {
		return err
	}
	return h.showKnocks(ctx)
}

func (h *townHall) playEnd(ctx context.Context) error {
	h.printHeading("11. %s locks the hall, ends it, and reads its attendance", Moderator)
	if _, err := h.chair.Rooms.SetJoinRule(ctx, &pb.SetJoinRuleRequest{RoomId: h.RoomID, JoinRule: pb.JoinRule_JOIN_RULE_INVITE}); err != nil {
		return err
	}
	_, err := h.knockAsGuest(ctx, "Dana")
	if err := h.showRefusal("Dana", err, pb.DenialCause_DENIAL_CAUSE_NOT_INVITED); err != nil {
		return err
	}
	if _, err := h.chair.Rooms.EndCall(ctx, &pb.EndCallRequest{RoomId: h.RoomID, ClosesCall: true}); err != nil {
		return err
	}
	return waitUntil(ctx, time.Now().Add(replicationLimit), h.showAttendance)
}

func (h *townHall) addParticipant(ctx context.Context, name, token string) error {
	joined, err := joinCall(ctx, h.Deployment, name, h.Federation.Servers[0], token)
	if err == nil {
		h.participants = append(h.participants, joined)
	}
	return err
}

// knockAsGuest redeems the link, and returns the token of a guest whose knock lasts for the next steps.
func (h *townHall) knockAsGuest(ctx context.Context, name string) (string, error) {
	guest, err := client.RedeemGuestLink(ctx, client.Options{TLSConfig: h.Federation.NewTLSConfig()}, h.link, name)
	if err != nil {
		return "", err
	}
	services, err := client.NewServices(h.newClientOptions(h.Federation.Servers[0], guest.Token))
	if err != nil {
		return "", err
	}
	_, err = services.Guests.WatchAdmission(ctx, &pb.WatchAdmissionRequest{RoomId: h.RoomID, ReturnsAtOnce: true})
	return guest.Token, err
}

func (h *townHall) showKnocks(ctx context.Context) error {
	listed, err := h.chair.Guests.ListKnocks(ctx, &pb.ListKnocksRequest{RoomId: h.RoomID})
	if err == nil {
		h.printDetail("Waiting room: %s", joinNames(listed.Knocks))
	}
	return err
}

func (h *townHall) showRefusal(subject string, err error, expected pb.DenialCause) error {
	var refusal *client.ServerError
	if !errors.As(err, &refusal) || refusal.Denial.Cause != expected {
		return errors.Join(fmt.Errorf("%s is not refused with %s", subject, expected), err)
	}
	h.printDetail("%s is refused: %s", subject, refusal.Message)
	return nil
}

// showSpeech waits until every other participant decrypts speaker.
func (h *townHall) showSpeech(ctx context.Context, speaker *participant, text string) error {
	var receptions []reception
	err := waitUntil(ctx, time.Now().Add(decryptLimit), func(ctx context.Context) (err error) {
		if receptions, err = h.exchangeFrame(ctx, speaker, text); err != nil {
			return err
		}
		return checkReceptions(speaker, text, receptions)
	})
	if err == nil {
		h.printReceptions(speaker, text, receptions)
	}
	return err
}

func (h *townHall) checkSilenced(id client.MembershipID) error {
	for _, p := range h.participants {
		if member, isListed := p.call.GetMember(id); !isListed || member.MaySend() {
			return fmt.Errorf("the roster of %s does not list %s as silenced", p.name, id)
		}
	}
	return nil
}

// showAttendance prints nothing unless the history has the leave of every participant.
func (h *townHall) showAttendance(ctx context.Context) error {
	history, err := h.chair.Rooms.ListEvents(ctx, &pb.ListEventsRequest{RoomId: h.RoomID})
	if err != nil {
		return err
	}
	profiles, reasons := map[string]event.Profile{}, map[string]pb.LeaveReason{}
	for _, listed := range history.Events {
		if entry := listed.Event.GetCallEntry(); entry != nil {
			profiles[string(listed.MembershipId)] = event.ReadProfile(entry)
		} else if leave := listed.Event.GetCallLeave(); leave != nil {
			reasons[string(listed.MembershipId)] = leave.Reason
		}
	}
	var lines []string
	for id, profile := range profiles {
		if reason, hasLeft := reasons[id]; hasLeft {
			lines = append(lines, fmt.Sprintf("%-12s  %-6s  %s", profile.Name, event.FormatKind(profile.Kind), terminal.FormatEnum(reason)))
		}
	}
	if len(lines) != len(h.participants) {
		return fmt.Errorf("the history has %d ended stays, expected %d", len(lines), len(h.participants))
	}
	slices.Sort(lines)
	for _, line := range lines {
		h.printDetail("%s", line)
	}
	return nil
}

func joinNames[Person interface{ GetName() string }](persons []Person) string {
	var names []string
	for _, person := range persons {
		names = append(names, person.GetName())
	}
	return strings.Join(names, ", ")
}
