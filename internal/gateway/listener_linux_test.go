package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/admission"
	"github.com/rollcall/rollcall/internal/arrival"
	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/tcp"
	"github.com/rollcall/rollcall/internal/wire"
)

func TestMarkedConnectionPassesUnmarkedOnesThatHoldEveryDescriptor(t *testing.T) {
	for _, connectionLimit := range []int{3, 100} {
		listener, err := tcp.Listen("127.0.0.1:0")
		checkNoError(t, err)
		listener.(*tcp.Listener).SetLimit(connectionLimit)
		g := &Gateway{options: Options{Arrivals: arrival.NewTracker(clock.System{}), Gates: Gates{Unmarked: newSuspendedGate()}}}
		// The context ends before the unmarked connections time out.
		ctx, cancel := context.WithTimeout(t.Context(), helloTimeout/2)
		gated := g.startGatedListener(ctx, listener)
		const marked = "GET /v1/device?" + wire.ResumeMark
		for _, request := range []string{"GET /", "GET /", "GET /", marked} {
			dialled, err := tcp.Dial(ctx, "tcp", listener.Addr().String())
			checkNoError(t, err)
			_, err = io.WriteString(dialled, request)
			checkNoError(t, errors.Join(err, dialled.Close()))
		}
		accepted, err := gated.Accept()
		checkNoError(t, err)
		if request, err := io.ReadAll(accepted); err != nil || string(request) != marked {
			t.Errorf("limit %d: the admitted connection has %q and error %v, expected %q", connectionLimit, request, err, marked)
		}
		cancel()
		checkNoError(t, errors.Join(accepted.Close(), listener.Close()))
		g.tasks.Wait()
	}
}

func TestGateIsSelectedByMarkAndGracePeriod(t *testing.T) {
	for _, test := range []struct {
		text         string
		isInGrace    bool
		expectedGate string
	}{
		{wire.ResumeMark, false, "marked"},
		{wire.ResumeMark, true, "marked"},
		{"h2", true, "grace"},
		{"h2", false, "unmarked"},
	} {
		for _, hasTLS := range []bool{false, true} {
			if gate := findSelectedGate(t, test.text, test.isInGrace, hasTLS); gate != test.expectedGate {
				t.Errorf("%+v, hasTLS %t: the connection passed the gate %q", test, hasTLS, gate)
			}
		}
	}
}

// findSelectedGate dials with text in ALPN or as the query, and returns the name of the gate that admits the connection.
func findSelectedGate(t *testing.T, text string, isInGrace, hasTLS bool) string {
	t.Helper()
	selected := make(chan string, 3)
	newGate := func(name string) *admission.Gate {
		return admission.NewGate(admission.Policy{MaxGroupSize: 1}, func() { selected <- name })
	}
	g := &Gateway{options: Options{
		Arrivals: arrival.NewTracker(clock.System{}),
		Gates:    Gates{Marked: newGate("marked"), Grace: newGate("grace"), Unmarked: newGate("unmarked")},
	}}
	if isInGrace {
		g.options.Arrivals.ExtendDeadline(clock.System{}.Now().Add(time.Hour))
	}
	defer g.tasks.Wait()
	listener, err := tcp.Listen("127.0.0.1:0")
	checkNoError(t, err)
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), helloTimeout)
	defer cancel()
	g.startGatedListener(ctx, listener)
	dialled, err := tcp.Dial(ctx, "tcp", listener.Addr().String())
	checkNoError(t, err)
	defer dialled.Close()
	if hasTLS {
		config := &tls.Config{ServerName: "a.test", NextProtos: []string{"http/1.1", text}}
		go func() { _ = tls.Client(dialled, config).HandshakeContext(ctx) }()
	} else {
		_, err = io.WriteString(dialled, "GET /v1/device?"+text)
		checkNoError(t, err)
	}
	select {
	case name := <-selected:
		return name
	case <-ctx.Done():
		return ""
	}
}

func TestShutdownClosesSilentAndWaitingConnections(t *testing.T) {
	listener, err := tcp.Listen("127.0.0.1:0")
	checkNoError(t, err)
	g := &Gateway{options: Options{Arrivals: arrival.NewTracker(clock.System{}), Gates: Gates{Unmarked: newSuspendedGate()}}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	gated, deadline := g.startGatedListener(ctx, listener), time.Now().Add(helloTimeout/2)
	sockets := map[string]io.Reader{}
	for _, request := range []string{"", "GET /", wire.ResumeMark} {
		dialled, err := tcp.Dial(ctx, "tcp", listener.Addr().String())
		checkNoError(t, err)
		defer dialled.Close()
		_, err = io.WriteString(dialled, request)
		checkNoError(t, errors.Join(err, dialled.SetReadDeadline(deadline)))
		sockets[request] = dialled
	}
	// The marked connection is the last in the accept queue.
	accepted, err := gated.Accept()
	checkNoError(t, err)
	cancel()
	checkNoError(t, errors.Join(accepted.Close(), listener.Close()))
	g.tasks.Wait()
	for request, dialled := range sockets {
		if _, err := dialled.Read(make([]byte, 1)); !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a read after the request %q returned %v, expected a close", request, err)
		}
	}
}
