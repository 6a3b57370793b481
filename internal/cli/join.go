package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/media"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

type joinCommand struct {
	userFlags
	roomArgument
	Media       string `required:"" env:"ROLLCALL_MEDIA_URL" placeholder:"URL" help:"The forwarder, as 'rollcall media' prints it."`
	Device      string `placeholder:"ID" help:"The device ID (default: a random one)."`
	Name        string `help:"A display name."`
	Listen      bool   `help:"Only receive frames, until Ctrl-C. Standard input is not read."`
	Summary     bool   `help:"With --listen: list only the senders and the moderators, which costs far less in a large call."`
	Knock       bool   `help:"First wait for a moderator's admission, if the room requires one."`
	IdentityKey string `placeholder:"FILE" help:"The device's persistent identity key, created if it is missing."`
}

func (c *joinCommand) Validate() error {
	if c.Summary && !c.Listen {
		return errors.New("--summary needs --listen, because a sender needs the whole roster")
	}
	return nil
}

func (c *joinCommand) Run(ctx context.Context, console *Console) error {
	device, err := c.newDevice()
	if err != nil {
		return err
	}
	tlsConfig, err := c.loadTLSConfig()
	if err != nil {
		return err
	}
	if c.Knock {
		if err := waitForAdmission(ctx, console, c.userFlags, c.Room); err != nil {
			return err
		}
	}
	dialContext, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	connection, err := media.Dial(dialContext, c.Media, c.Room, &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DialContext: tcp.Dial}})
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	messages := make(chan client.Message)
	call, err := device.StartJoin(c.Room, client.JoinOptions{IsSender: !c.Listen, PrefersSummary: c.Summary, ApplicationData: []byte(c.Name), OnMessage: func(message client.Message) {
		select {
		case messages <- message:
		case <-ctx.Done():
		}
	}})
	if err != nil {
		return err
	}
	defer call.Close()
	err = (&terminalParticipant{console: console, call: call, connection: connection, isSender: !c.Listen, messages: messages}).run(ctx)
	if isKnockRequired(err) {
		return fmt.Errorf("%w; add --knock", err)
	}
	return err
}

func (c *joinCommand) newDevice() (*client.Client, error) {
	options, err := c.resolveUserEndpoint(false)
	if err != nil {
		return nil, err
	}
	options.DeviceID = cmp.Or(c.Device, "terminal-"+strings.ToLower(rand.Text()[:6]))
	if c.IdentityKey != "" {
		options.IdentityKey, err = client.LoadOrCreateIdentityKey(c.IdentityKey)
		if err != nil {
			return nil, err
		}
	}
	return client.New(options)
}
