package client

import (
	"context"
	"errors"
	"io"
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestWelcomeAddsOnlyURLsThatKeepTheTokenEncrypted(t *testing.T) {
	call := newOfflineCall(t)
	for _, nodeURLs := range [][]string{
		{"https://removed.test"},
		{"https://a.test/", "https://b.test:8443/calls/", "http://127.0.0.1", "http://c.test", "https://d.test?query", "e.test"},
	} {
		_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_Welcome{Welcome: &pb.Welcome{UserId: "@own:a.test", NodeUrls: nodeURLs, HasStage: true}}})
	}
	if urls, expected := call.client.addresses.ListURLs(), []string{"https://a.test", "https://b.test:8443/calls"}; !slices.Equal(urls, expected) {
		t.Errorf("the URLs are %q, expected %q", urls, expected)
	}
}

func TestDialsCarryTheLastMarkThatTheServerSent(t *testing.T) {
	for _, serverURL := range []string{"https://a.test", "http://a.test"} {
		for _, lastMark := range []string{"issued-mark-2", ""} {
			call := newOfflineCall(t)
			dialled, accepted := net.Pipe()
			call.client.options.Dial = func(context.Context, string, string) (net.Conn, error) { return dialled, nil }
			for _, text := range []string{"issued-mark-1", lastMark} {
				_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_ResumeMark{ResumeMark: &pb.ResumeMark{Text: text}}})
			}
			// A long retry hint says nothing about the mark.
			call.membership.hasSnapshot = false
			_ = call.applyError(&ServerError{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, RetryAfter: time.Minute}, call.clock.Now())
			go func() { _ = (&connection{owner: &call.connector, ctx: t.Context(), serverURL: serverURL}).dial() }()
			firstInput := make([]byte, 2048)
			_, err := accepted.Read(firstInput)
			if mark := string(regexp.MustCompile(`issued-mark-\d`).Find(firstInput)); err != nil || mark != lastMark {
				t.Errorf("%s: the dial has the mark %q and error %v, expected %q", serverURL, mark, err, lastMark)
			}
			call.Close()
		}
	}
}

func TestMarkThatIsNoDNSLabelClearsThePreviousOne(t *testing.T) {
	for text, isValid := range map[string]bool{
		"m": true, "mark-2": true, strings.Repeat("m", 63): true,
		strings.Repeat("m", 64): false, "m HTTP/1.1\r\nHost: b.test": false, "mark\n": false, "b.test/": false, "-mark": false, "mark-": false,
	} {
		call := newOfflineCall(t)
		for _, text := range []string{"previous", text} {
			_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_ResumeMark{ResumeMark: &pb.ResumeMark{Text: text}}})
		}
		if actual, expected := call.connector.resumeMark.Load().GetText(), map[bool]string{true: text}[isValid]; actual != expected {
			t.Errorf("the mark is %q, expected %q", actual, expected)
		}
		call.Close()
	}
}

func TestOverloadNoticeIsARetryableRefusal(t *testing.T) {
	for _, test := range []struct {
		serverURL, answer string
		isOverload        bool
	}{
		{"https://a.test", "\x15\x03\x03\x00\x02\x02\x5a", true},
		{"https://a.test", "\x15\x03\x03\x00\x02\x02\x50", false},
		{"http://a.test", "HTTP/1.1 429 Too Many Requests\r\n\r\n", true},
		{"http://a.test", "HTTP/1.1 503 Service Unavailable\r\n\r\n", false},
	} {
		call := newOfflineCall(t)
		dialled, accepted := net.Pipe()
		call.client.options.Dial = func(context.Context, string, string) (net.Conn, error) { return dialled, nil }
		go func() {
			_, _ = accepted.Read(make([]byte, 4096))
			_, _ = io.WriteString(accepted, test.answer)
		}()
		err := (&connection{owner: &call.connector, ctx: t.Context(), serverURL: test.serverURL}).dial()
		refusal, isRefusal := errors.AsType[*ServerError](err)
		if err == nil || (isRefusal && refusal.isRetryable()) != test.isOverload {
			t.Errorf("the answer %q gave the error %v, expected isOverload %t", test.answer, err, test.isOverload)
		}
		call.Close()
	}
}

func TestUnansweredDialIsRepeatedLaterWithoutALease(t *testing.T) {
	for mark, expected := range map[string]time.Duration{"issued-mark": limits.HandshakeSpacing, "": firstDialSpacing} {
		synctest.Test(t, func(t *testing.T) {
			call := newOfflineCall(t)
			defer call.Close()
			dialTimes := make(chan time.Time, 2)
			call.client.options.Dial = func(context.Context, string, string) (net.Conn, error) {
				dialTimes <- time.Now()
				dialled, _ := net.Pipe()
				return dialled, nil
			}
			closed := call.connection
			call.connector.activateConnection(closed)
			call.connector.setResumeMark(&pb.ResumeMark{Text: mark})
			call.connector.forgetConnection(closed, net.ErrClosed)
			firstTime := <-dialTimes
			if spacing := (<-dialTimes).Sub(firstTime); spacing != expected {
				t.Errorf("the dials are %v apart with the mark %q, expected %v", spacing, mark, expected)
			}
		})
	}
}
