package demo

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/media"
)

// participant is one device. It is dishonest in one way: it saves every key that it receives, and
// stays connected to the forwarder after it has left the call.
type participant struct {
	name       string
	server     *cluster.Server
	call       *client.Call
	connection *media.Connection
	hasLeft    bool

	mutex     sync.Mutex // guards savedKeys, which the call's goroutines append to
	savedKeys []client.Key
}

// joinCall returns a participant that the caller must close.
func joinCall(ctx context.Context, deployment *Deployment, name string, server *cluster.Server, token string) (*participant, error) {
	device, err := client.New(deployment.newClientOptions(server, token))
	if err != nil {
		return nil, err
	}
	p := &participant{name: name, server: server}
	p.call, err = device.Join(ctx, deployment.RoomID, client.JoinOptions{IsSender: true, Observer: &client.Observer{KeyReceived: p.saveKey}})
	if err != nil {
		return nil, fmt.Errorf("join as %s: %w", name, err)
	}
	p.connection, err = media.Dial(ctx, deployment.MediaURL, deployment.RoomID, server.HTTPClient)
	if err != nil {
		p.call.Close()
		return nil, err
	}
	return p, nil
}

func (d *Deployment) newClientOptions(server *cluster.Server, token string) client.Options {
	return client.Options{ServerURL: server.URL, Token: client.NewStaticToken(token), DeviceID: "laptop", TLSConfig: d.Federation.NewTLSConfig()}
}

func (p *participant) close() {
	p.call.Close()
	p.connection.Close()
}

func (p *participant) saveKey(key client.Key) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !slices.ContainsFunc(p.savedKeys, func(saved client.Key) bool { return saved.Secret == key.Secret }) {
		p.savedKeys = append(p.savedKeys, key)
	}
}

func (p *participant) sendFrame(ctx context.Context, text string) error {
	frame, err := p.call.Encrypt([]byte(text))
	if err != nil {
		return fmt.Errorf("encrypt as %s: %w", p.name, err)
	}
	return p.connection.Send(ctx, frame.Sender, frame.Data)
}

// reception is what one participant made of one frame.
type reception struct {
	receiver *participant
	text     string
	// decryptErr is nil if the frame decrypted.
	decryptErr error
}

// receiveFrame decrypts the next frame: through the SDK while in the call, and with the saved keys after it.
func (p *participant) receiveFrame(ctx context.Context) (reception, error) {
	sender, data, err := p.connection.Receive(ctx)
	if err != nil {
		return reception{}, fmt.Errorf("receive as %s: %w", p.name, err)
	}
	plaintext, err := p.decryptFrame(client.Frame{Sender: sender, Data: data})
	return reception{receiver: p, text: string(plaintext), decryptErr: err}, nil
}

func (p *participant) decryptFrame(frame client.Frame) ([]byte, error) {
	if p.hasLeft {
		return p.decryptWithSavedKeys(frame)
	}
	plaintext, err := p.call.Decrypt(frame)
	if err != nil {
		return nil, err
	}
	// The saved keys must work now, or their failure after a leave would show nothing.
	_, err = p.decryptWithSavedKeys(frame)
	return plaintext, err
}

func (p *participant) decryptWithSavedKeys(frame client.Frame) ([]byte, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, key := range p.savedKeys {
		if plaintext, err := key.Decrypt(frame.Data); err == nil {
			return plaintext, nil
		}
	}
	return nil, fmt.Errorf("cannot decrypt; tried all %d keys it ever received", len(p.savedKeys))
}
