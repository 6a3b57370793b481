package sfu

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxDirectoryAge is how long a retired key or a revoked server can still be accepted after the server has the new directory.
const maxDirectoryAge = time.Second

// verifierCache has the Verifier for the server's directory.
type verifierCache struct {
	// fetches serializes the access to the fields below.
	fetches   singleflight.Group
	file      []byte
	verifier  *Verifier
	fetchedAt time.Time
}

func (c *verifierCache) getVerifier(ctx context.Context, options MonitorOptions) (*Verifier, error) {
	select {
	case result := <-c.fetches.DoChan("", func() (any, error) { return c.refreshVerifier(context.WithoutCancel(ctx), options) }):
		if result.Err != nil {
			return nil, fmt.Errorf("get the directory from the SFU's server: %w", result.Err)
		}
		return result.Val.(*Verifier), nil
	case <-ctx.Done():
		return nil, fmt.Errorf("the SFU's server has not sent the directory: %w", context.Cause(ctx))
	}
}

func (c *verifierCache) refreshVerifier(ctx context.Context, options MonitorOptions) (*Verifier, error) {
	startedAt := time.Now()
	if c.verifier != nil && startedAt.Sub(c.fetchedAt) < maxDirectoryAge {
		return c.verifier, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := options.Admin.GetDirectory(ctx, &pb.GetDirectoryRequest{})
	if connect.CodeOf(err) == connect.CodeUnauthenticated {
		return nil, fmt.Errorf("%w; the token is wrong, or the server runs release 0.3", err)
	}
	if err != nil {
		return nil, err
	}
	if c.verifier == nil || !bytes.Equal(c.file, response.Directory) {
		if c.verifier, err = NewVerifier(response.Directory, options.SFUURL); err != nil {
			return nil, err
		}
	}
	c.file, c.fetchedAt = response.Directory, startedAt
	return c.verifier, nil
}

// VerifyTicket is Verifier.VerifyTicket with the server's present directory, for which it waits until ctx ends. Any error
// other than ErrInvalidTicket is temporary.
func (m *Monitor) VerifyTicket(ctx context.Context, text string) (Ticket, error) {
	receivedAt := time.Now()
	var failure error
	for {
		verifier, err := m.verifiers.getVerifier(ctx, m.options)
		if err == nil {
			return verifier.VerifyTicket(text, receivedAt)
		}
		if failure == nil || ctx.Err() == nil {
			failure = err
		}
		if (clock.System{}).Sleep(ctx, retryDelay) != nil {
			return Ticket{}, failure
		}
	}
}
