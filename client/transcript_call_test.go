package client_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	transcriptUserID = "@user:a.test"
	// redialDuration keeps a redial, whose delay is random, from completing before the next wait.
	redialDuration = 20 * time.Millisecond
)

// callPlayer plays a transcript of a call.
type callPlayer struct {
	t     *testing.T
	clock clock.Clock
	host  *memnet.Host
	call  *client.Call
	// abortable is the context of the application's calls since the last abort.
	abortable context.Context
	abort     context.CancelFunc
	callCount int
	isLeaving bool
	// states has the last reported value of each state.
	states [3]string

	// mutex guards the fields below.
	mutex sync.Mutex
	// dialAnswer is "accept", "fail", or the code with which the server answers a Hello.
	dialAnswer string
	// socket is the last welcomed connection, or nil once that has hung or was closed.
	socket net.Conn
	// request is the unanswered one on socket, or nil. join and update are the last ones of their kind.
	request      *pb.ClientMessage
	join         *pb.Join
	update       *pb.Update
	role         pb.StageRole
	isSender     bool
	data         []byte
	isAttached   bool
	receiptCount byte
	sent         []string
	results      map[int]string
}

func newCallPlayer(t *testing.T) *callPlayer {
	network := memnet.New(memnet.Conditions{Latency: time.Microsecond})
	p := &callPlayer{
		t: t, clock: clock.NewRuntime(), host: network.GetHost("device"), dialAnswer: "accept", results: map[int]string{},
		states: [3]string{"", "silent", "stage speaker 0/0"},
	}
	p.abortable, p.abort = context.WithCancel(t.Context())
	server := network.GetHost("127.0.0.1")
	listener := requireValue(server.Listen("tcp", ":80"))
	go func() { _ = (&http.Server{Handler: p}).Serve(listener) }()
	t.Cleanup(server.Crash)
	return p
}

func (p *callPlayer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	p.mutex.Lock()
	fails, isRedial := p.dialAnswer == "fail", p.join != nil
	p.mutex.Unlock()
	if isRedial {
		time.Sleep(redialDuration)
	}
	if fails {
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	socket, _, _, err := ws.HTTPUpgrader{Protocol: func(string) bool { return true }}.Upgrade(request, writer)
	for err == nil {
		var data []byte
		if data, err = wsutil.ReadClientBinary(socket); err == nil {
			frame := new(pb.ClientFrame)
			requireSuccess(proto.Unmarshal(data, frame))
			p.mutex.Lock()
			for _, message := range frame.Messages {
				p.handleMessage(socket, message)
			}
			p.mutex.Unlock()
		}
	}
}

func (p *callPlayer) handleMessage(socket net.Conn, message *pb.ClientMessage) {
	if message.GetHello() != nil {
		if p.socket, p.request, p.isAttached = socket, nil, false; p.dialAnswer != "accept" {
			p.closeWithError([]string{p.dialAnswer})
			return
		}
		p.sent = append(p.sent, "Hello")
		p.sendMessages(&pb.ServerMessage{Body: &pb.ServerMessage_Welcome{Welcome: &pb.Welcome{UserId: transcriptUserID, HasStage: true}}})
	}
	if socket != p.socket {
		return
	}
	switch body := message.Body.(type) {
	case *pb.ClientMessage_KeepAlive:
		p.sendEntry(false)
	case *pb.ClientMessage_Join:
		p.request, p.join, p.update = message, body.Join, nil
		p.recordRequest("Join", body.Join.ApplicationData, map[string]bool{"sender": body.Join.IsSender, "resume": body.Join.IsResume, "rejoin": body.Join.IsRejoin})
	case *pb.ClientMessage_Update:
		p.request, p.update = message, body.Update
		p.recordRequest("Update", p.update.ApplicationData, map[string]bool{
			"sender": p.update.IsSender, "raise": p.update.Hand == pb.HandChange_HAND_CHANGE_RAISE, "lower": p.update.Hand == pb.HandChange_HAND_CHANGE_LOWER,
			fmt.Sprintf("repeats-after-%x", p.update.PreviousEventId): p.update.IsRepetition,
		})
	case *pb.ClientMessage_Leave:
		p.request = message
		p.recordRequest("Leave", nil, nil)
	}
}

func (p *callPlayer) recordRequest(name string, data []byte, flags map[string]bool) {
	for _, flag := range slices.Sorted(maps.Keys(flags)) {
		if flags[flag] {
			name += " " + flag
		}
	}
	p.sent = append(p.sent, strings.TrimSpace(name+" "+string(data)))
}

func (p *callPlayer) sendMessages(messages ...*pb.ServerMessage) {
	if now := int64(p.clock.Now()); p.socket != nil {
		frame := &pb.ServerFrame{Stamp: &pb.Stamp{SentAtUs: now, NotBeforeUs: now}, Messages: messages}
		_ = wsutil.WriteServerBinary(p.socket, requireValue(proto.Marshal(frame)))
	}
}

// sendEntry sends a confirmation, and the own entry if hasEntry is set.
func (p *callPlayer) sendEntry(hasEntry bool) {
	if !p.isAttached {
		p.sendMessages()
		return
	}
	delta := &pb.RosterDelta{Confirmations: p.listConfirmations()}
	if hasEntry {
		delta.Members = p.listMembers()[:1]
	}
	p.sendMessages(&pb.ServerMessage{Body: &pb.ServerMessage_Delta{Delta: delta}})
}

func (p *callPlayer) listConfirmations() []*pb.Confirmation {
	return []*pb.Confirmation{{ConfirmedAtUs: int64(p.clock.Now())}}
}

func (p *callPlayer) listMembers() []*pb.Member {
	return []*pb.Member{
		{
			Handle: 1, UserId: transcriptUserID, DeviceId: "device", PublicKey: p.join.PublicKey,
			IsSender: p.isSender && event.MayDistributeKeys(p.role), StageRole: p.role, ApplicationData: p.data,
		},
		{Handle: 2, UserId: "@other:a.test", DeviceId: "device", PublicKey: bytes.Repeat([]byte{9}, 32)},
	}
}

func (p *callPlayer) applyRequest() {
	if p.request.GetJoin() != nil {
		p.isSender, p.data, p.isAttached = p.join.IsSender, p.join.ApplicationData, true
		snapshot := &pb.RosterSnapshot{Members: p.listMembers(), Confirmations: p.listConfirmations()}
		p.sendMessages(&pb.ServerMessage{Body: &pb.ServerMessage_Snapshot{Snapshot: snapshot}})
	} else if p.update != nil {
		p.isSender, p.data = p.update.IsSender, p.update.ApplicationData
		p.sendEntry(true)
	}
}

func (p *callPlayer) sendReply(reply *pb.Reply) {
	if p.request != nil {
		reply.RequestId, p.request = p.request.RequestId, nil
		p.sendMessages(&pb.ServerMessage{Body: &pb.ServerMessage_Reply{Reply: reply}})
	}
}

func parseError(arguments []string) *pb.Error {
	return &pb.Error{Code: pb.ErrorCode(pb.ErrorCode_value["ERROR_CODE_"+arguments[0]]), RetryAfterMs: parseNumber(getArgument(arguments, 1))}
}

func (p *callPlayer) closeWithError(arguments []string) {
	if len(arguments) > 0 {
		p.sendMessages(&pb.ServerMessage{Body: &pb.ServerMessage_Error{Error: parseError(arguments)}})
	}
	if p.socket != nil {
		_ = p.socket.Close()
	}
	p.socket, p.request = nil, nil
}

func (p *callPlayer) runServerStep(name string, arguments []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch name {
	case "apply":
		p.applyRequest()
	case "answer", "acknowledge":
		if p.request == nil {
			return
		}
		if name == "answer" {
			p.applyRequest()
		}
		p.receiptCount++
		p.sendReply(&pb.Reply{Result: &pb.Reply_Receipt{Receipt: &pb.Receipt{EventId: []byte{p.receiptCount}}}})
	case "refuse":
		p.update = nil
		p.sendReply(&pb.Reply{Result: &pb.Reply_Error{Error: parseError(arguments)}})
	case "role":
		p.role = pb.StageRole(pb.StageRole_value["STAGE_ROLE_"+strings.ToUpper(arguments[0])])
		p.sendEntry(true)
	case "queue":
		state := &pb.StageState{HandPosition: parseNumber(arguments[0]), HandCount: parseNumber(arguments[1])}
		p.sendMessages(&pb.ServerMessage{Body: &pb.ServerMessage_StageState{StageState: state}})
	case "end":
		ended := &pb.MembershipEnded{PublicKey: p.join.GetPublicKey(), Reason: pb.LeaveReason(pb.LeaveReason_value["LEAVE_REASON_"+arguments[0]])}
		p.isAttached = false
		p.sendMessages(&pb.ServerMessage{Body: &pb.ServerMessage_MembershipEnded{MembershipEnded: ended}})
	case "disconnect":
		p.closeWithError(arguments)
	case "hang":
		p.socket, p.request = nil, nil
	case "dials":
		p.dialAnswer = arguments[0]
	default:
		p.t.Fatalf("unknown step %q", name)
	}
}

// startCall runs one of the application's calls, and records its result.
func (p *callPlayer) startCall(name string, run func(context.Context) error) {
	p.callCount++
	go func(ctx context.Context, number int) {
		outcome := "ok"
		if run(ctx) != nil {
			outcome = "fails"
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.results[number] = name + " " + outcome
	}(p.abortable, p.callCount)
}

func (p *callPlayer) runStep(name string, arguments []string) {
	isSender, data := getArgument(arguments, 0) == "sender", []byte(getArgument(arguments, 1))
	switch name {
	case "join":
		device := requireValue(client.New(client.Options{
			ServerURL: "http://127.0.0.1", Token: client.NewStaticToken("token"), DeviceID: "device", UserID: transcriptUserID, Dial: p.host.Dial, Clock: p.clock,
		}))
		p.call = requireValue(device.StartJoin("!"+strings.Repeat("A", 43)+":a.test", client.JoinOptions{IsSender: isSender, ApplicationData: data}))
		p.t.Cleanup(p.call.Close)
		p.startCall(name, func(ctx context.Context) error { _, err := p.call.WaitJoined(ctx); return err })
	case "start":
		p.startCall(name, p.call.StartSpeaking)
	case "prepare":
		p.startCall(name, p.call.PrepareToSpeak)
	case "stop":
		p.call.StopSpeaking()
	case "update":
		p.startCall(name, func(ctx context.Context) error { _, err := p.call.Update(ctx, isSender, data); return err })
	case "raise":
		p.startCall(name, p.call.RaiseHand)
	case "lower":
		p.startCall(name, p.call.LowerHand)
	case "leave":
		p.isLeaving = true
		p.startCall(name, func(context.Context) error { _, err := p.call.Leave(p.t.Context()); return err })
	case "close":
		p.call.Close()
	case "abort":
		p.abort()
		p.abortable, p.abort = context.WithCancel(p.t.Context())
	default:
		p.runServerStep(name, arguments)
	}
}

func (p *callPlayer) readStates() [3]string {
	phase, sending, stage := p.call.GetState().Phase.String(), "sends", p.call.GetStage()
	if p.isLeaving && phase != "ended" {
		phase = "leaving"
	}
	if _, err := p.call.Encrypt(nil); err != nil {
		sending = "silent"
	}
	role := strings.NewReplacer("stage_role_", "", "unspecified", "speaker").Replace(strings.ToLower(stage.Role.String()))
	return [3]string{phase, sending, fmt.Sprintf("stage %s %d/%d", role, stage.HandPosition, stage.HandCount)}
}

func (p *callPlayer) takeEffects() []string {
	p.mutex.Lock()
	effects := p.sent
	for _, number := range slices.Sorted(maps.Keys(p.results)) {
		effects = append(effects, p.results[number])
	}
	p.sent, p.results = nil, map[int]string{}
	p.mutex.Unlock()
	if p.call == nil {
		return effects
	}
	for index, state := range p.readStates() {
		if state != p.states[index] {
			effects, p.states[index] = append(effects, state), state
		}
	}
	return effects
}
