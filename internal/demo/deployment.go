// Package demo runs Rollcall on one machine for people to try: a Deployment is a federation of
// real processes with a media forwarder and a room, and Run plays a narrated call on one.
package demo

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/media"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const startTimeout = time.Minute

// Moderator is the user of the first server who creates the room.
const Moderator = "alice"

// Deployment is a running local federation. Its files are in a temporary directory.
type Deployment struct {
	Federation    *cluster.Federation
	RootDirectory string
	MediaURL      string
	// RoomID is a public room that Moderator created.
	RoomID string

	mediaPort     int
	stopForwarder context.CancelFunc
	forwarder     errgroup.Group
}

// Deploy starts servers as child processes of this executable. A mediaPort of zero is any free one. The caller must call Close.
func Deploy(ctx context.Context, servers []cluster.ServerOptions, mediaPort int, usePlainHTTP bool) (*Deployment, error) {
	rootDirectory, err := os.MkdirTemp("", "rollcall-")
	if err != nil {
		return nil, err
	}
	d := &Deployment{RootDirectory: rootDirectory, mediaPort: mediaPort}
	if err := d.start(ctx, servers, usePlainHTTP); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Deployment) start(ctx context.Context, servers []cluster.ServerOptions, usePlainHTTP bool) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	executable, err := os.Executable()
	if err != nil {
		return fmt.Errorf("find the rollcall executable: %w", err)
	}
	d.Federation, err = cluster.Launch(ctx, cluster.Options{RootDirectory: d.RootDirectory, Executable: executable, Servers: servers, UsePlainHTTP: usePlainHTTP})
	if err != nil {
		return err
	}
	if err := d.startForwarder(usePlainHTTP); err != nil {
		return err
	}
	first := d.Federation.Servers[0]
	token, err := first.IssueToken(Moderator)
	if err != nil {
		return err
	}
	room, err := first.NewRoomClient(token).CreateRoom(ctx, &pb.CreateRoomRequest{Name: "Town hall", JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC})
	d.RoomID = room.GetRoomId()
	return err
}

func (d *Deployment) startForwarder(usePlainHTTP bool) error {
	var certificate *tls.Certificate
	if !usePlainHTTP {
		pair, err := d.Federation.IssueCertificate("media forwarder", "127.0.0.1", "localhost")
		if err != nil {
			return err
		}
		loaded, err := tls.X509KeyPair(pair.CertificatePEM, pair.KeyPEM)
		if err != nil {
			return err
		}
		certificate = &loaded
	}
	listener, mediaURL, err := media.Listen(fmt.Sprint("127.0.0.1:", d.mediaPort), certificate)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	d.MediaURL, d.stopForwarder = mediaURL, cancel
	d.forwarder.Go(func() error { return media.NewForwarder(media.DefaultMaxConnectionCount).Serve(ctx, listener) })
	return nil
}

// Close ends every process and removes every file.
func (d *Deployment) Close() error {
	var errs []error
	if d.stopForwarder != nil {
		d.stopForwarder()
		errs = append(errs, d.forwarder.Wait())
	}
	if d.Federation != nil {
		errs = append(errs, d.Federation.Close())
	}
	return errors.Join(append(errs, os.RemoveAll(d.RootDirectory))...)
}
