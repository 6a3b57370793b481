package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ticketRetryDelay is the wait of GetSFUTicket for the call to learn that its membership has ended.
const ticketRetryDelay = 250 * time.Millisecond

// SFUTicket proves the device's membership to one SFU for 60 s.
type SFUTicket struct {
	// Ticket is a JWT that the home server has signed.
	Ticket string
	// SFUURL is its audience.
	SFUURL       string
	MembershipID MembershipID
	// MaySend is the right to send, which a listener can have too.
	MaySend bool
}

// GetSFUTicket returns a ticket for the SFU at sfuURL, or for "" at the room's setting sfu_url. It waits for the join or a
// rejoin, and retries until ctx ends. A refusal is a *ServerError.
func (c *Call) GetSFUTicket(ctx context.Context, sfuURL string) (SFUTicket, error) {
	options := c.client.options
	urls := c.client.addresses.ListURLs()
	options.ServerURL, options.FallbackURLs = urls[0], urls[1:]
	services, err := NewServices(options)
	if err != nil {
		return SFUTicket{}, err
	}
	defer services.Close()
	for {
		if _, err := c.WaitJoined(ctx); err != nil {
			return SFUTicket{}, fmt.Errorf("get SFU ticket: %w", err)
		}
		id := c.GetMembershipID()
		response, err := retryRequest(ctx, services.SFU.GetSfuTicket, &pb.GetSfuTicketRequest{RoomId: c.roomID, MembershipId: id[:], SfuUrl: sfuURL})
		// The membership has ended, which the call is about to learn.
		if refusal, _ := errors.AsType[*ServerError](err); refusal != nil && refusal.Code == pb.ErrorCode_ERROR_CODE_NOT_IN_CALL &&
			c.GetState().Phase != Ended && c.clock.Sleep(ctx, ticketRetryDelay) == nil {
			continue
		}
		if err != nil {
			return SFUTicket{}, fmt.Errorf("get SFU ticket: %w", err)
		}
		return SFUTicket{Ticket: response.Ticket, SFUURL: response.SfuUrl, MembershipID: id, MaySend: response.MaySend}, nil
	}
}
