package client_test

import (
	"context"
	"fmt"
	"time"

	"github.com/rollcall/rollcall/client"
)

// Two devices join a call, and one decrypts a frame of the other.
func Example() {
	serverURL, aliceToken, bobToken, roomID, stopServer := startExampleServer()
	defer stopServer()
	ctx := context.Background()

	joinCall := func(token string) *client.Call {
		device := requireValue(client.New(client.Options{ServerURL: serverURL, Token: client.NewStaticToken(token), DeviceID: "laptop"}))
		return requireValue(device.Join(ctx, roomID, client.JoinOptions{IsSender: true}))
	}
	alice, bob := joinCall(aliceToken), joinCall(bobToken)

	// The application carries the frames, and drops those whose key has not arrived yet.
	for range time.Tick(20 * time.Millisecond) {
		frame := requireValue(alice.Encrypt([]byte("hello")))
		if plaintext, err := bob.Decrypt(frame); err == nil {
			sender, _ := bob.GetMember(frame.Sender)
			fmt.Printf("%s: %s\n", sender.UserID, plaintext)
			break
		}
	}
	requireValue(alice.Leave(ctx))
	requireValue(bob.Leave(ctx))
	// Output: @alice:server0.test: hello
}
