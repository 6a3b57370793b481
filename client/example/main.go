// Command example joins a call with two devices of one user, and passes a frame between them.
//
//	ROLLCALL_SERVER=https://... ROLLCALL_TOKEN=... ROLLCALL_ROOM='!...' go run ./client/example
//
// For a server with a private certificate authority, set SSL_CERT_FILE to that authority's file.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/rollcall/rollcall/client"
)

func main() {
	if err := runCall(); err != nil {
		log.Fatal(err)
	}
}

func runCall() error {
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	var calls []*client.Call
	for _, deviceID := range []string{"laptop", "phone"} {
		device, err := client.New(client.Options{ServerURL: os.Getenv("ROLLCALL_SERVER"), Token: client.NewStaticToken(os.Getenv("ROLLCALL_TOKEN")), DeviceID: deviceID})
		if err != nil {
			return err
		}
		call, err := device.Join(ctx, os.Getenv("ROLLCALL_ROOM"), client.JoinOptions{IsSender: true})
		if err != nil {
			return err
		}
		defer call.Close()
		calls = append(calls, call)
	}
	laptop, phone := calls[0], calls[1]

	// Media is a stream: frames are dropped until the key has arrived.
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		frame, err := laptop.Encrypt([]byte("hello"))
		if err != nil {
			return err
		}
		if plaintext, err := phone.Decrypt(frame); err == nil {
			fmt.Printf("phone decrypted %q\n", plaintext)
			_, laptopErr := laptop.Leave(ctx)
			_, phoneErr := phone.Leave(ctx)
			return errors.Join(laptopErr, phoneErr)
		}
	}
	return fmt.Errorf("no frame was decrypted: %w", ctx.Err())
}
