package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/auth"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestLobbyJoinsOnlyWithAValidToken(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		home := f.Servers[0]
		openLobby := func(name string, isRefreshed bool) *client.Client {
			issueToken := func(context.Context) (string, error) {
				return auth.IssueToken(home.Secrets, home.FormatUserID(name), time.Now().Add(time.Second))
			}
			options := f.newOptions(0, name)
			if options.Token = issueToken; !isRefreshed {
				options.Token = client.NewStaticToken(requireValue(issueToken(t.Context())))
			}
			device := requireValue(client.New(options))
			requireValue(device.Connect().WaitConnected(t.Context()))
			return device
		}
		expired, refreshed := openLobby("alice", false), openLobby("bob", true)
		time.Sleep(auth.ExpiryLeeway + 5*time.Second)
		requireValue(refreshed.Join(t.Context(), f.roomID, client.JoinOptions{})).Close()
		call, err := expired.Join(t.Context(), f.roomID, client.JoinOptions{})
		if err == nil {
			call.Close()
		}
		if refusal, ok := errors.AsType[*client.ServerError](err); !ok || refusal.Code != pb.ErrorCode_ERROR_CODE_TOKEN_EXPIRED {
			t.Errorf("Join returned %v, expected TOKEN_EXPIRED", err)
		}
	})
}

func TestPreviewHasAnErrorWhileItIsNotRenewed(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		f.joinSender(0, "alice")
		dialer, options := &stallingDialer{host: f.network.GetHost("bob")}, f.newOptions(0, "bob")
		defer dialer.isStalled.Store(false)
		options.Dial = dialer.dial
		options.Token = client.NewStaticToken(requireValue(auth.IssueToken(f.Servers[0].Secrets, f.Servers[0].FormatUserID("bob"), time.Now().Add(time.Minute))))
		lobby := requireValue(requireValue(client.New(options)).OpenLobby(f.roomID, client.LobbyOptions{}))
		defer lobby.Close()
		for _, isStalled := range []bool{false, true, false} {
			dialer.isStalled.Store(isStalled)
			time.Sleep(5 * time.Second)
			if preview := lobby.GetPreview(); (preview.Err != nil) != isStalled {
				t.Errorf("isStalled is %t, and the preview is %+v", isStalled, preview)
			}
		}
		time.Sleep(auth.ExpiryLeeway + time.Minute)
		if preview := lobby.GetPreview(); preview.Err == nil {
			t.Errorf("the preview is %+v after the token's expiry, expected an error", preview)
		}
	})
}
