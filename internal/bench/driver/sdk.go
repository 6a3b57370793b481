package driver

import (
	"context"
	"iter"

	"github.com/rollcall/rollcall/client"
)

// SDKCall is the part of client.Call that a device uses.
type SDKCall interface {
	WatchState(context.Context) iter.Seq[client.State]
	WaitJoined(context.Context) (client.Receipt, error)
	Encrypt(plaintext []byte) (client.Frame, error)
	Decrypt(client.Frame) ([]byte, error)
	Leave(context.Context) (client.Receipt, error)
	Close()
}

// SDK starts the join of a new device.
type SDK func(options client.Options, roomID string, joinOptions client.JoinOptions) (SDKCall, error)

func startCurrentSDK(options client.Options, roomID string, joinOptions client.JoinOptions) (SDKCall, error) {
	sdkClient, err := client.New(options)
	if err != nil {
		return nil, err
	}
	return sdkClient.StartJoin(roomID, joinOptions)
}

// selectSDK spreads Options.PreviousFraction evenly over a call's slots, and so over its servers and senders.
func (c *call) selectSDK(slot int) SDK {
	fraction, position := c.driver.PreviousFraction, float64(c.Index+slot)
	if int((position+1)*fraction) > int(position*fraction) {
		return c.driver.PreviousSDK
	}
	return startCurrentSDK
}

// getSDK returns nil until the SDK has started the join, which may be after the first hooks.
func (d *device) getSDK() SDKCall {
	if !d.hasSDK.Load() {
		return nil
	}
	return d.sdk
}
