package simulation

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// interceptedConn calls checkRead after each read, whose data an error replaces.
type interceptedConn struct {
	net.Conn
	checkRead func() error
}

func (c interceptedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if checkError := c.checkRead(); checkError != nil {
		return 0, checkError
	}
	return size, err
}

// redeemWithLostResponse redeems the room's only link, and loses the first response. handleLoss precedes the repetition.
func (f guestFixture) redeemWithLostResponse(link guestLink, handleLoss func()) error {
	endpoint := f.GetEndpoint(link.server)
	var isLost atomic.Bool
	checkRead := func() error {
		if isLost.Load() {
			return nil
		}
		time.Sleep(time.Second)
		listed, err := f.chair.Guests.ListGuestLinks(f.Context(), &pb.ListGuestLinksRequest{RoomId: f.roomID})
		if err != nil || listed.Links[0].UseCount == 0 || isLost.Swap(true) {
			return err
		}
		handleLoss()
		return errors.New("the response is lost")
	}
	options := client.Options{TLSConfig: endpoint.TLSConfig, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := endpoint.HTTPClient.Transport.(*http.Transport).DialContext(ctx, network, address)
		return interceptedConn{conn, checkRead}, err
	}}
	_, err := client.RedeemGuestLink(f.Context(), options, client.GuestURL{ServerURL: endpoint.URL, RoomID: f.roomID, Secret: link.Secret}, "Ana")
	time.Sleep(2 * time.Second) // A checkRead of another connection may be running.
	if !isLost.Load() {
		f.Fatalf("no response was lost, and the redemption returned %v", err)
	}
	return err
}

func TestRedemptionWithALostResponseTakesOneUse(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		link := f.createLink(serverA, f.chair, &pb.CreateGuestLinkRequest{MaxUses: 1})
		f.requireNoError(f.redeemWithLostResponse(link, func() {}))
		_, err := f.tryRedeem(link, "Ana")
		f.requireDenial(err, pb.DenialCause_DENIAL_CAUSE_LINK_USED_UP)
	})
}
