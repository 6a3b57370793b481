package client

import (
	"context"
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestWelcomeAddsOnlyURLsThatKeepTheTokenEncrypted(t *testing.T) {
	call := newOfflineCall(t)
	for _, nodeURLs := range [][]string{
		{"https://removed.test"},
		{"https://a.test/", "https://b.test:8443/calls/", "http://127.0.0.1", "http://c.test", "https://d.test?query", "e.test"},
	} {
		_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_Welcome{Welcome: &pb.Welcome{UserId: "@own:a.test", NodeUrls: nodeURLs}}})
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
			_ = call.applyError(&ServerError{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, RetryAfter: time.Minute}, call.readClock())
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
