package client_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// watchPlayer plays a transcript of a watch.
type watchPlayer struct {
	t        *testing.T
	services *client.Services
	ctx      context.Context
	abort    context.CancelFunc
	// serverSteps is read by the open stream.
	serverSteps chan []string
	// mutex guards effects.
	mutex   sync.Mutex
	effects []string
}

func newWatchPlayer(t *testing.T) *watchPlayer {
	network := memnet.New(memnet.Conditions{Latency: time.Microsecond})
	p := &watchPlayer{t: t, serverSteps: make(chan []string)}
	p.ctx, p.abort = context.WithCancel(t.Context())
	mux, server := http.NewServeMux(), network.GetHost("127.0.0.1")
	handleWatch(p, mux, rollcallv1connect.EventServiceWatchEventsProcedure, func(request *pb.WatchEventsRequest) (string, *pb.WatchEventsResponse) {
		return request.Cursor, new(pb.WatchEventsResponse)
	})
	handleWatch(p, mux, rollcallv1connect.MyRoomsServiceWatchMyRoomsProcedure, func(*pb.WatchMyRoomsRequest) (string, *pb.WatchMyRoomsResponse) {
		return "", new(pb.WatchMyRoomsResponse)
	})
	listener := requireValue(server.Listen("tcp", ":80"))
	go func() { _ = (&http.Server{Handler: mux}).Serve(listener) }()
	t.Cleanup(server.Crash)
	p.services = requireValue(client.NewServices(client.Options{ServerURL: "http://127.0.0.1", Token: client.NewStaticToken("token"), Dial: network.GetHost("device").Dial}))
	t.Cleanup(p.services.Close)
	return p
}

func handleWatch[Request, Response any](p *watchPlayer, mux *http.ServeMux, procedure string, open func(*Request) (cursor string, response *Response)) {
	mux.Handle(procedure, connect.NewServerStreamHandler(procedure, func(ctx context.Context, request *connect.Request[Request], stream *connect.ServerStream[Response]) error {
		cursor, response := open(request.Msg)
		p.recordEffect("Open " + cursor)
		for {
			select {
			case <-ctx.Done():
				return nil
			case step := <-p.serverSteps:
				if step[0] != "respond" {
					return parseStreamEnd(step[1:])
				}
				requireSuccess(protojson.Unmarshal([]byte(step[1]), any(response).(proto.Message)))
				requireSuccess(stream.Send(response))
			}
		}
	}))
}

func parseStreamEnd(arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	var code connect.Code
	requireSuccess(code.UnmarshalText([]byte(arguments[0])))
	failure := connect.NewError(code, nil)
	if len(arguments) > 1 {
		failure.AddDetail(requireValue(connect.NewErrorDetail(parseError(arguments[1:]))))
	}
	return failure
}

func (p *watchPlayer) recordEffect(effect string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.effects = append(p.effects, strings.TrimSpace(effect))
}

func (p *watchPlayer) recordResult(effect string, err error) {
	if err != nil {
		effect = "fails " + connect.CodeOf(err).String()
	}
	p.recordEffect(effect)
}

func (p *watchPlayer) runStep(name string, arguments []string) {
	switch name {
	case "watch-events":
		go func() {
			for response, err := range p.services.WatchEvents(p.ctx, &pb.WatchEventsRequest{Cursor: getArgument(arguments, 0)}) {
				p.recordResult("yields "+response.GetCursor(), err)
			}
		}()
	case "watch-rooms":
		go func() {
			for rooms, err := range p.services.WatchMyRooms(p.ctx) {
				effect := "rooms"
				for _, room := range rooms {
					effect += fmt.Sprintf(" %s:%d:%s", room.ID, room.CallSize, room.Ring.CallerID)
				}
				p.recordResult(effect, err)
			}
		}()
	case "abort":
		p.abort()
	case "respond", "finish":
		select {
		case p.serverSteps <- append([]string{name}, arguments...):
		default:
			p.t.Fatalf("no stream is open for the step %q", name)
		}
	default:
		p.t.Fatalf("unknown step %q", name)
	}
}

func (p *watchPlayer) takeEffects() (effects []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	effects, p.effects = p.effects, nil
	return effects
}
