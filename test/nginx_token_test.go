package test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestNginxRecipePassesATokenOfTheGreatestSize(t *testing.T) {
	t.Parallel()
	federation := launchWithOptions(t, cluster.Options{UsePlainHTTP: true, Servers: make([]cluster.ServerOptions, 1)})
	services, err := client.NewServices(client.Options{
		ServerURL: startNginx(t, federation, federation.Servers[0]), TLSConfig: federation.NewTLSConfig(),
		Token: client.NewStaticToken(strings.Repeat("x", auth.MaxTokenSize)),
	})
	requireSuccess(t, err)
	defer services.Close()
	// Only the server judges a token.
	if _, err := services.Rooms.CreateRoom(newStepContext(t), &pb.CreateRoomRequest{}); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("CreateRoom returned %v, expected the server's refusal of the token", err)
	}
}
