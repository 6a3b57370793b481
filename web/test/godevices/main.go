// Command godevices runs Go SDK devices for the browser tests, until its standard input ends.
//
// Its arguments are the configuration files of the servers, over which it spreads the devices. Each
// device is a sender, and sends an empty frame at every interval. Each input line is a JSON command.
// Each output line is a JSON observation. Only the first -observers devices report what they receive.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/media"
	"github.com/rollcall/rollcall/internal/sframe"
)

const maxConcurrentJoins = 16

var (
	roomID        = flag.String("room", "", "room ID")
	mediaURL      = flag.String("media", "", "URL of the media forwarder")
	deviceCount   = flag.Int("devices", 3, "number of devices")
	observerCount = flag.Int("observers", 3, "number of devices that decrypt and report")
	frameInterval = flag.Duration("interval", 250*time.Millisecond, "time between the frames of one device")
)

type command struct {
	// Action is "send", "leave", "safety_code" or "next_frame".
	Action string `json:"action"`
	Device int    `json:"device"`
	Text   string `json:"text"`
}

type observation struct {
	// Type is "ready", "added", "removed", "frame", "unsent", "safety_code" or "next_frame".
	Type       string `json:"type"`
	Device     int    `json:"device"`
	TimeMs     int64  `json:"timeMs"`
	Member     string `json:"member"`
	UserID     string `json:"userId"`
	Generation uint64 `json:"generation"`
	// Text is a frame's plaintext, a leave reason, a safety code or a frame in hexadecimal.
	Text  string `json:"text"`
	Error string `json:"error"`
}

var outputMutex sync.Mutex

func report(value observation) {
	value.TimeMs = time.Now().UnixMilli()
	outputMutex.Lock()
	err := json.NewEncoder(os.Stdout).Encode(value)
	outputMutex.Unlock()
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	calls := make([]*client.Call, *deviceCount)
	var joins errgroup.Group
	joins.SetLimit(maxConcurrentJoins)
	for index := range calls {
		joins.Go(func() (err error) {
			calls[index], err = joinCall(ctx, flag.Arg(index%flag.NArg()), index)
			return err
		})
	}
	if err := joins.Wait(); err != nil {
		return err
	}
	connection, err := media.Dial(ctx, *mediaURL, *roomID, http.DefaultClient)
	if err != nil {
		return err
	}
	for index, call := range calls[:*observerCount] {
		go reportRoster(ctx, index, call)
	}
	go reportFrames(ctx, connection, calls[:*observerCount])
	for index, call := range calls {
		go func() {
			time.Sleep(*frameInterval * time.Duration(index) / time.Duration(len(calls)))
			for range time.Tick(*frameInterval) {
				err := sendFrame(ctx, connection, call, "")
				if call.GetState().Phase == client.Ended {
					return
				} else if err != nil {
					report(observation{Type: "unsent", Device: index, Error: err.Error()})
				}
			}
		}()
	}
	report(observation{Type: "ready"})
	return executeCommands(ctx, connection, calls)
}

func joinCall(ctx context.Context, configPath string, index int) (*client.Call, error) {
	settings, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	secrets, err := config.LoadSecrets(settings.KeyFile)
	if err != nil {
		return nil, err
	}
	token, err := auth.IssueToken(secrets, fmt.Sprintf("@go%d:%s", index, settings.ServerName), time.Now().Add(time.Hour))
	if err != nil {
		return nil, err
	}
	scheme := "http://"
	if settings.Devices.CertificateFile != "" {
		scheme = "https://"
	}
	device, err := client.New(client.Options{
		ServerURL: scheme + settings.Devices.ListenAddress,
		Token:     client.NewStaticToken(token),
		DeviceID:  "go",
	})
	if err != nil {
		return nil, err
	}
	return device.Join(ctx, *roomID, client.JoinOptions{IsSender: true, ApplicationData: fmt.Appendf(nil, "Go device %d", index)})
}

func executeCommands(ctx context.Context, connection *media.Connection, calls []*client.Call) error {
	for decoder := json.NewDecoder(os.Stdin); ; {
		var next command
		err := decoder.Decode(&next)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read a command: %w", err)
		}
		switch call := calls[next.Device]; next.Action {
		case "send":
			err = sendFrame(ctx, connection, call, next.Text)
		case "leave":
			_, err = call.Leave(ctx)
		case "safety_code":
			report(observation{Type: "safety_code", Device: next.Device, Text: call.GetSafetyCode()})
		case "next_frame":
			err = reportNextFrame(next.Device, call)
		default:
			err = errors.New("unknown action")
		}
		if err != nil {
			return fmt.Errorf("command %+v: %w", next, err)
		}
	}
}

// reportNextFrame reports a frame of the ratchet step that the next joiner will get, if it joins more than
// a second from now. Its plaintext is the device's index.
func reportNextFrame(index int, call *client.Call) error {
	key, counter, err := call.ExportSenderKey()
	if err != nil {
		return err
	}
	sframe.RatchetKey(key.Secret[:])
	frame := sframe.NewCipher(uint64(key.Index+1), key.Secret[:]).Seal(nil, counter, key.Sender[:], fmt.Append(nil, index))
	report(observation{Type: "next_frame", Device: index, Member: fmt.Sprintf("%x", key.Sender[:]), Text: fmt.Sprintf("%x", frame)})
	return nil
}

func sendFrame(ctx context.Context, connection *media.Connection, call *client.Call, text string) error {
	frame, err := call.Encrypt([]byte(text))
	if err != nil {
		return err
	}
	return connection.Send(ctx, frame.Sender, frame.Data)
}

func reportRoster(ctx context.Context, index int, call *client.Call) {
	for change := range call.WatchRoster(ctx) {
		value := observation{Device: index, Member: fmt.Sprintf("%x", change.Member.ID[:]), UserID: change.Member.UserID}
		switch change.Kind {
		case client.MemberAdded:
			value.Type = "added"
		case client.MemberRemoved:
			value.Type, value.Text = "removed", change.Reason.String()
		default:
			continue
		}
		report(value)
	}
}

func reportFrames(ctx context.Context, connection *media.Connection, observers []*client.Call) {
	for {
		sender, data, err := connection.Receive(ctx)
		if err != nil {
			log.Fatal(err)
		}
		keyIndex, err := client.ParseKeyIndex(data)
		if err != nil {
			log.Fatal(err)
		}
		for index, call := range observers {
			member, _ := call.GetMember(sender)
			plaintext, err := call.Decrypt(client.Frame{Sender: sender, Data: data})
			value := observation{
				Type: "frame", Device: index, Member: fmt.Sprintf("%x", sender[:]), UserID: member.UserID,
				Generation: uint64(keyIndex) >> 16, Text: string(plaintext),
			}
			if err != nil {
				value.Error = err.Error()
			}
			report(value)
		}
	}
}
