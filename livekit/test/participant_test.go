package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/livekit/protocol/livekit"
	"github.com/pion/ice/v4"
	"github.com/pion/webrtc/v4"
	"google.golang.org/protobuf/proto"
)

// participant is a LiveKit client with a signalling connection and a peer connection, and without tracks. It never reconnects,
// so its peer connection outlives a restart of the gateway.
type participant struct {
	site       *site
	connection *webrtc.PeerConnection
	// connected is closed once the peer connection is, and ended once LiveKit has closed that or has sent a leave.
	connected, ended chan struct{}
	markEnded        func()

	mutex  sync.Mutex // guards the fields below
	info   *livekit.ParticipantInfo
	roomID string
	// couldPublish is the permission in the answer to the join.
	couldPublish bool
	// token is the last one that LiveKit has sent, or the first one.
	token       string
	isRefreshed bool
	leave       *livekit.LeaveRequest
	endedAt     time.Time
}

// dialSignalling fails with the status and the body of a refusal. endpoint ends with "?" or "&".
func dialSignalling(ctx context.Context, endpoint, token string) (*websocket.Conn, error) {
	socket, response, err := websocket.Dial(ctx, endpoint+"protocol=15&auto_subscribe=1&access_token="+token, nil) //nolint:bodyclose // Dial closes it.
	if err != nil && response != nil {
		body, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%d %s", response.StatusCode, body)
	}
	return socket, err
}

// dialParticipant returns once the participant is connected, or has been removed.
func (s *site) dialParticipant(ctx context.Context, endpoint, token string) (*participant, error) {
	socket, err := dialSignalling(ctx, endpoint, token)
	if err != nil {
		return nil, err
	}
	s.Cleanup(func() { _ = socket.CloseNow() }) // LiveKit may have closed it.
	socket.SetReadLimit(-1)
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	p := &participant{site: s, token: token, connected: make(chan struct{}), ended: make(chan struct{})}
	if p.connection, err = webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}); err != nil {
		return nil, err
	}
	s.Cleanup(func() { p.connection.Close() })
	p.markEnded = sync.OnceFunc(func() { p.endedAt = time.Now(); close(p.ended) })
	markConnected := sync.OnceFunc(func() { close(p.connected) })
	p.connection.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		switch state {
		case webrtc.PeerConnectionStateConnected:
			markConnected()
		case webrtc.PeerConnectionStateClosed, webrtc.PeerConnectionStateFailed:
			p.markEnded()
		}
	})
	go p.readSignals(socket)
	select {
	case <-p.connected:
	case <-p.ended:
	case <-ctx.Done():
		return nil, errors.New("the peer connection was not established")
	}
	return p, nil
}

func (p *participant) readSignals(socket *websocket.Conn) {
	ctx := p.site.Context()
	for {
		var response livekit.SignalResponse
		_, encoded, err := socket.Read(ctx)
		if err != nil || proto.Unmarshal(encoded, &response) != nil {
			return
		}
		// A failure shows as a peer connection that is not established.
		if offer := response.GetOffer(); offer != nil {
			_ = p.answerOffer(ctx, socket, offer)
		}
		if candidate := (webrtc.ICECandidateInit{}); json.Unmarshal([]byte(response.GetTrickle().GetCandidateInit()), &candidate) == nil {
			_ = p.connection.AddICECandidate(candidate)
		}
		p.recordSignal(&response)
	}
}

func (p *participant) answerOffer(ctx context.Context, socket *websocket.Conn, offer *livekit.SessionDescription) error {
	if err := p.connection.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: offer.Sdp}); err != nil {
		return err
	}
	answer, err := p.connection.CreateAnswer(nil)
	if err != nil {
		return err
	}
	encoded, err := proto.Marshal(&livekit.SignalRequest{Message: &livekit.SignalRequest_Answer{Answer: &livekit.SessionDescription{Type: "answer", Sdp: answer.SDP, Id: offer.Id}}})
	return errors.Join(err, p.connection.SetLocalDescription(answer), socket.Write(ctx, websocket.MessageBinary, encoded))
}

func (p *participant) recordSignal(response *livekit.SignalResponse) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch message := response.Message.(type) {
	case *livekit.SignalResponse_Join:
		p.info, p.roomID = message.Join.Participant, message.Join.Room.Name
		p.couldPublish = p.info.Permission.CanPublish
	case *livekit.SignalResponse_Update:
		for _, info := range message.Update.Participants {
			if info.Sid == p.info.GetSid() && info.Version >= p.info.Version {
				p.info = info
			}
		}
	case *livekit.SignalResponse_RefreshToken:
		p.token, p.isRefreshed = message.RefreshToken, true
	case *livekit.SignalResponse_Leave:
		p.leave = message.Leave
		p.markEnded()
	}
}

// waitForState waits until hasState, which holds p.mutex, is true.
func (p *participant) waitForState(description string, hasState func() bool) {
	p.site.Helper()
	p.site.waitUntil(func() error {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if !hasState() {
			return fmt.Errorf("expected %s, found the leave {%v} and the participant {%v}", description, p.leave, p.info)
		}
		return nil
	})
}

func (p *participant) waitForRefreshedToken() (token string) {
	p.site.Helper()
	p.waitForState("a refreshed token", func() bool { token = p.token; return p.isRefreshed })
	return token
}

func (p *participant) requireFirstPermission(canPublish bool) {
	p.site.Helper()
	p.waitForState(fmt.Sprintf("a join with can_publish %t", canPublish), func() bool { return p.info != nil && p.couldPublish == canPublish })
}

func (p *participant) waitForPermission(canPublish bool) {
	p.site.Helper()
	p.waitForState(fmt.Sprintf("can_publish %t", canPublish), func() bool { return p.info.GetPermission().GetCanPublish() == canPublish })
}

// waitForEviction returns when the participant learnt of it.
func (p *participant) waitForEviction() time.Time {
	p.site.Helper()
	p.waitForState("an eviction", func() bool { return p.leave.GetReason() == livekit.DisconnectReason_PARTICIPANT_REMOVED })
	return p.endedAt
}

// waitForEnd is waitForEviction for a participant without a signalling connection.
func (p *participant) waitForEnd() {
	p.site.Helper()
	p.waitForState("the end of the peer connection", p.hasEnded)
}

func (p *participant) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

func (p *participant) requireConnected() {
	p.site.Helper()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasEnded() {
		p.site.Fatalf("participant %s has ended with the leave {%v}", p.info.GetIdentity(), p.leave)
	}
}

// formatEndpoint returns the first parameter of dialSignalling for the gateway's or LiveKit's URL.
func formatEndpoint(baseURL string) string {
	return strings.Replace(baseURL, "http", "ws", 1) + "/rtc?"
}
