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
