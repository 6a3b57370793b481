package gateway

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/gobwas/ws"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// welcomeDelay lets Welcome and the resume mark share a write with the snapshot of a pipelined Join.
const welcomeDelay = 200 * time.Millisecond

// moveDelay is the time after a first Join from which its device may be asked to move. Its next keep-alive is due after about 4 s.
const moveDelay = 3 * time.Second

// errClosing ends the reader of a connection that something else began to close.
var errClosing = errors.New("the connection is closing")

// reader is the state of a connection that only its reader touches, on one goroutine at a time.
type reader struct {
	*connection
	webSocket webSocketReader
	// frame holds the fragments read so far, and is nil between frames.
	frame *inboundFrame
	// reservation is nil unless frame is large.
	reservation *frameReservation
	input       clock.Allowance
	// registration is nil if the connection keeps its goroutine.
	registration *tcp.Registration

	markDigest markDigest
	// userID is set while the connection counts against its account, and session once Hello succeeded.
	userID     string
	session    Session
	hasResumed bool
	// awaitedResume is nil unless the connection may stay only for a resume that it has yet to send.
	awaitedResume *awaitedResume
	// hasLeft is set from a Leave until the next Join.
	hasLeft bool
	// identity is that of the token in Hello, and joinedRoomID is the room that the last Join named.
	identity     auth.Identity
	joinedRoomID string
	// markSentAt is zero until the connection has had a resume mark.
	markSentAt clock.Time
	// sourceAddress is set with markSentAt, and is the connection's key in Gateway.memberAddresses.
	sourceAddress string
	// nodeURLs is the last result of Nodes.ListURLs that the device was sent.
	nodeURLs []string
	// moveDecisionAt is zero unless requestMove has yet to decide about a first Join.
	moveDecisionAt clock.Time
}

// serve processes input until there is none or the connection has closed. It delays the other connections of a
// poller's worker only by maxInlineFrameCount small frames without a request, and detaches for anything else.
func (r *reader) serve(ctx context.Context) {
	for count := 0; !r.registration.Park(r.webSocket.peekInput); count++ {
		if count == maxInlineFrameCount {
			r.registration.Detach()
		}
		if err := r.handleInput(ctx); err != nil {
			r.finishReading(err)
			return
		}
	}
}

// handleInput waits for one fragment or control frame, and processes it.
func (r *reader) handleInput(ctx context.Context) error {
	if r.closing.Load() != nil {
		return errClosing
	}
	header, err := r.webSocket.readHeader(r.frame != nil)
	if err != nil {
		return err
	}
	messageCount := 0
	if header.OpCode.IsControl() {
		err = r.handleControl(header)
	} else {
		messageCount, err = r.handleFragment(ctx, header)
	}
	if err != nil {
		return err
	}
	return r.throttle(ctx, time.Duration(max(messageCount, 1))*messageCost+time.Duration(header.Length)*byteCost)
}

func (r *reader) getTimeout() time.Duration {
	if r.session == nil {
		return helloTimeout
	}
	return idleTimeout
}

// throttle charges for input after it was processed, so the first frame after a pause never waits,
// and a flood backs up into the device's own socket.
func (r *reader) throttle(ctx context.Context, cost time.Duration) error {
	overdraft := r.input.Spend(r.gateway.options.Clock.Now(), cost, inputBurst)
	if overdraft == 0 {
		return nil
	}
	r.registration.Detach()
	r.gateway.metrics.throttledSeconds.Add(overdraft.Seconds())
	if r.gateway.options.Clock.Sleep(ctx, overdraft) != nil {
		return errStopping
	}
	return nil
}

func (r *reader) handleControl(header ws.Header) error {
	var payload bytes.Buffer
	if err := r.webSocket.readPayload(header, &payload, nil); err != nil {
		return err
	}
	if header.OpCode == ws.OpClose {
		status, _ := wire.ParseCloseFrame(payload.Bytes())
		return closeError{errDeviceClosed, status}
	}
	if header.OpCode == ws.OpPing {
		r.sendPong(append([]byte{}, payload.Bytes()...))
	}
	return nil
}

// handleFragment reads one fragment, and processes the frame if that completes it.
func (r *reader) handleFragment(ctx context.Context, header ws.Header) (messageCount int, err error) {
	if r.frame == nil {
		if header.OpCode != r.codec.getOpCode() {
			return 0, newInvalidError("%s uses binary WebSocket messages, and %s uses text messages", binarySubprotocol, jsonSubprotocol)
		}
		r.frame = inboundFrames.Get().(*inboundFrame)
	}
	if size := int64(r.frame.Len()); r.session == nil && header.Length > maxHelloFrameSize-size {
		return 0, newTooLargeError("the first frame is larger than %d bytes", maxHelloFrameSize)
	} else if header.Length > limits.MaxClientFrameSize-size {
		return 0, newTooLargeError("the frame is larger than %d bytes", limits.MaxClientFrameSize)
	}
	if int64(r.frame.Len())+header.Length > maxSmallFrameSize {
		r.registration.Detach()
	}
	if err := r.reserveFrameMemory(ctx, header); err != nil {
		return 0, err
	}
	if err := r.webSocket.readPayload(header, &r.frame.Buffer, r.reservation); err != nil || !header.Fin {
		return 0, err
	}
	if r.reservation != nil {
		r.reservation.isComplete.Store(true)
	}

	r.gateway.metrics.framesReceived.Inc()
	r.gateway.metrics.bytesReceived.Add(float64(r.frame.Len()))
	defer r.releaseFrame()
	if r.codec.getOpCode() == ws.OpText && !utf8.Valid(r.frame.Bytes()) {
		return 0, closeError{newInvalidError("the frame is not a ClientFrame in JSON: it is not UTF-8"), ws.StatusInvalidFramePayloadData}
	}
	frame, err := r.codec.decodeFrame(r.frame)
	if err != nil {
		return 0, err
	}
	return len(frame.GetMessages()), r.handleFrame(ctx, frame)
}

// reserveFrameMemory waits until the account may buffer the frame that header continues. The rest of the frame stays in the
// socket meanwhile. A frame reserves once, for its greatest possible size, so no two frames wait for each other.
func (r *reader) reserveFrameMemory(ctx context.Context, header ws.Header) error {
	size := int64(r.frame.Len()) + header.Length
	if size <= maxHelloFrameSize || r.reservation != nil {
		return nil
	}
	if !header.Fin {
		size = limits.MaxClientFrameSize
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.cancelWait.Store(&cancel); r.closing.Load() != nil {
		return errClosing
	}
	var err error
	if r.reservation, err = r.gateway.accounts.getFrameMemory(r.userID).reserve(ctx, size, r.closeStalled); err != nil {
		return errStopping
	}
	return nil
}

// closeStalled closes a connection whose incomplete frame blocks other frames of its account.
func (c *connection) closeStalled() {
	c.beginClose(reasonTimeout, apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"no byte of an incomplete frame arrived for %v, while other frames of the account were waiting", stallCheckCount*stallCheckInterval))
	_ = c.socket.SetReadDeadline(time.Now()) // It fails on a closed socket, as the read does.
}

func (r *reader) releaseFrame() {
	if r.reservation != nil {
		r.reservation.release()
		r.reservation = nil
	}
	r.frame.Reset()
	inboundFrames.Put(r.frame)
	r.frame = nil
}

func (r *reader) handleFrame(ctx context.Context, frame *pb.ClientFrame) error {
	now := r.gateway.options.Clock.Now()
	writtenAt := r.observeFrame(frame.GetStamp(), now)

	messages := frame.GetMessages()
	if r.session == nil {
		if len(messages) == 0 || messages[0].GetHello() == nil {
			return apierror.New(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "the first message must be Hello")
		}
		if err := r.openSession(ctx, messages[0].GetHello(), messages[1:]); err != nil {
			return err
		}
		messages = messages[1:]
	}
	if err := r.checkAwaitedResume(messages, now); err != nil {
		return err
	}
	// P6: in an overload, a resume can take longer than an eviction's delay to reach the session.
	if !r.hasResumed && slices.ContainsFunc(messages, isResumeRequest) {
		r.SetPhase(InCall)
	}
	// A request can wait for admission or for the core, and is rare.
	if slices.ContainsFunc(messages, isRequest) {
		r.registration.Detach()
	} else if !r.registration.IsOnWorker() {
		r.gateway.cpu.frames.acquire()
		defer r.gateway.cpu.frames.release()
	}
	for _, message := range messages {
		if r.closing.Load() != nil {
			return errClosing
		}
		requestID := message.GetRequestId() // The session takes ownership of message.
		if err := r.handleMessage(ctx, message, writtenAt, now); err != nil {
			r.session.Send(NewRefusal(requestID, r.gateway.recordRefusal(err)), 0)
		}
	}
	r.sendChangedNodeURLs()
	r.requestMove(now)
	r.session.FinishFrame()
	return nil
}

// sendChangedNodeURLs tells the device of the nodes that were added or removed after its Welcome (P8).
func (r *reader) sendChangedNodeURLs() {
	if r.gateway.options.Nodes == nil {
		return
	}
	// The list is empty while this node's store has failed, which is when the device needs the one that it has.
	if urls := r.gateway.options.Nodes.ListURLs(); len(urls) > 0 && !slices.Equal(urls, r.nodeURLs) {
		r.nodeURLs = urls
		r.session.Send(&pb.ServerMessage{Body: &pb.ServerMessage_NodeList{NodeList: &pb.NodeList{NodeUrls: urls}}}, NoWrite)
	}
}

// requestMove decides once for each first Join, so moves are never more frequent than joins, and a failover causes none.
func (r *reader) requestMove(now clock.Time) {
	if r.moveDecisionAt == 0 || now < r.moveDecisionAt {
		return
	}
	r.moveDecisionAt = 0
	if shouldMove := r.gateway.options.ShouldMoveDevices; shouldMove != nil && shouldMove() && r.session.CanMove() {
		r.session.Send(&pb.ServerMessage{Body: &pb.ServerMessage_MoveRequest{MoveRequest: &pb.MoveRequest{}}}, NoWrite)
	}
}

func isRequest(message *pb.ClientMessage) bool {
	return message.GetJoin() != nil || message.GetUpdate() != nil || message.GetLeave() != nil || message.GetLobbyRequest() != nil
}

// openSession takes the messages that follow hello in its frame as pipelined.
func (r *reader) openSession(ctx context.Context, hello *pb.Hello, pipelined []*pb.ClientMessage) error {
	r.registration.Detach() // The token may need a key of its issuer.
	options := &r.gateway.options
	identity, err := options.Authenticator.AuthenticateUser(ctx, hello.GetToken())
	if err != nil {
		return err
	}
	if err := event.ValidateDeviceID(hello.GetDeviceId()); err != nil {
		return newInvalidError("%v", err)
	}
	if !hello.GetEnforcesStage() {
		return newInvalidError("the Hello lacks enforces_stage, like that of an SDK of release 0.3 or earlier, which this server does not support: upgrade the SDK")
	}
	r.userID, r.identity = identity.UserID, identity
	r.markDigest = r.gateway.marks.computeDeviceDigest(r.userID, hello.GetDeviceId())
	if err := r.countConnection(ctx, hello.GetDeviceId(), pipelined); err != nil {
		return err
	}
	// P6: a client may wait for Welcome before it sends its resume, and an overload delays both.
	if r.dialledMark != nil && *r.dialledMark == r.markDigest {
		r.SetPhase(returning)
	} else {
		r.SetPhase(Idle)
	}

	device := &pb.SessionOpen{UserId: identity.UserID, DeviceId: hello.GetDeviceId(), Name: identity.Name, Kind: identity.Kind, EnforcesStage: hello.GetEnforcesStage()}
	session, err := options.Backend.OpenSession(device, r.connection)
	if err != nil {
		r.beginClose(reasonRefused, err)
		return err
	}
	r.session = session
	r.outputMutex.Lock()
	r.handleWritable = session.HandleWritable
	r.outputMutex.Unlock()

	welcome := &pb.Welcome{UserId: identity.UserID, ServerName: options.Config.ServerName, HasCrossOriginHealthCheck: true, HasLobbies: true, HasSfuTickets: true, HasMessages: true, HasStage: true, HasPinReports: true}
	hasHeartbeats := hello.GetAcceptsHeartbeats() && r.enableHeartbeats()
	welcome.SendsFragments = (hello.GetAcceptsFragments() || hasHeartbeats && hello.GetAcceptsFragmentsWithHeartbeats()) && r.enableFragments()
	if options.Nodes != nil {
		r.nodeURLs = options.Nodes.ListURLs()
		welcome.NodeUrls, welcome.OwnNodeUrl = r.nodeURLs, options.Config.Nodes.DeviceURL
	}
	var delay time.Duration
	if len(pipelined) > 0 {
		delay = welcomeDelay
	}
	session.Send(&pb.ServerMessage{Body: &pb.ServerMessage_Welcome{Welcome: welcome}}, delay)
	return nil
}

func (r *reader) closeSession() {
	if r.session != nil {
		r.session.Close()
	}
	if r.frame != nil {
		r.releaseFrame()
	}
	if r.userID != "" {
		r.gateway.accounts.removeConnection(r.userID)
		r.gateway.shares.removeConnection(r.identity)
	}
	if r.markSentAt != 0 {
		r.gateway.memberAddresses.removeConnection(r.sourceAddress, r.gateway.options.Clock.Now())
	}
}

func (r *reader) handleMessage(ctx context.Context, message *pb.ClientMessage, writtenAt, now clock.Time) error {
	if err := checkGuestMessage(r.identity, message); err != nil {
		return err
	}
	// Whatever keeps or ends a membership is exempt from the account's rate, so that one device
	// cannot cost another its lease. That is a connection's first resume, and one Leave for each Join.
	isRateLimited := false
	switch body := message.GetBody().(type) {
	case nil:
		return newInvalidError("the message has no body that this server knows")
	case *pb.ClientMessage_Hello:
		return newInvalidError("Hello is allowed only as the first message")
	case *pb.ClientMessage_Join:
		if err := r.checkToken(body.Join); err != nil {
			return err
		}
		isRateLimited = !body.Join.GetIsResume() || r.hasResumed
		r.hasResumed = r.hasResumed || body.Join.GetIsResume()
	case *pb.ClientMessage_LobbyRequest:
		if !r.gateway.options.Authenticator.HasKey(r.identity) || r.isTokenExpired() {
			return r.closeForToken()
		}
		isRateLimited = true
	case *pb.ClientMessage_Leave:
		isRateLimited, r.hasLeft = r.hasLeft, true
	case *pb.ClientMessage_Update, *pb.ClientMessage_IdentityRequest, *pb.ClientMessage_RosterQuery:
		isRateLimited = true
	}
	if isRateLimited {
		if err := r.gateway.admitDeviceRequest(ctx, r.userID, now); err != nil {
			return err
		}
	}
	r.hasLeft = r.hasLeft && message.GetJoin() == nil
	switch join := message.GetJoin(); {
	case join != nil && !join.GetIsResume() && !join.GetIsRejoin():
		if err := r.session.AdmitJoin(ctx, join); err != nil {
			r.session.Send(markRevocation, NoWrite)
			r.closeShedJoiner(err)
			return err
		}
		// P6: the mark does not wait for the snapshot, because the lease may start without one being delivered.
		r.sendMark(now, welcomeDelay)
		r.moveDecisionAt = now.Add(moveDelay)
	case r.markSentAt == 0 && join != nil, r.markSentAt != 0 && now.Sub(r.markSentAt) >= markRefreshInterval:
		// The device has an earlier mark, so this one needs no write of its own.
		r.sendMark(now, NoWrite)
	}
	return r.session.HandleMessage(message, writtenAt)
}

// checkToken closes a connection whose token no longer permits join. The connection may still resume its own call, and after
// a mere expiry rejoin it. The refusal is retryable, so that the SDKs dial again with a new token.
func (r *reader) checkToken(join *pb.Join) error {
	options, roomID := &r.gateway.options, join.GetRoomId()
	isResume, isExpired := roomID == r.joinedRoomID && join.GetIsResume(), r.isTokenExpired()
	if !isResume && (!options.Authenticator.HasKey(r.identity) || isExpired && !r.session.ContinuesMembership(join)) {
		return r.closeForToken()
	}
	r.joinedRoomID = roomID
	return nil
}

func (r *reader) isTokenExpired() bool {
	return r.gateway.options.Clock.WallTime().After(r.identity.ValidUntil)
}

func (r *reader) closeForToken() error {
	err := apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the token of this connection has expired, or its key was replaced: connect again with a new one")
	r.session.Close()
	r.beginClose(reasonRefused, err)
	return err
}

var markRevocation = &pb.ServerMessage{Body: &pb.ServerMessage_ResumeMark{ResumeMark: &pb.ResumeMark{}}}

func (r *reader) sendMark(now clock.Time, maxDelay time.Duration) {
	options := &r.gateway.options
	mark := &pb.ResumeMark{Text: r.gateway.marks.issueMark(r.markDigest, options.Clock.WallTime()), IsSubdomain: options.Config.Devices.HasWildcardDomain}
	r.session.Send(&pb.ServerMessage{Body: &pb.ServerMessage_ResumeMark{ResumeMark: mark}}, maxDelay)
	if r.markSentAt == 0 {
		r.sourceAddress = getSourceAddress(r.socket)
		r.gateway.memberAddresses.addConnection(r.sourceAddress, r.gateway.marks.computeAccountDigest(r.userID))
	}
	r.markSentAt = now
}
