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
	DecryptOrHold(frame client.Frame, deliver func(plaintext []byte, err error))
	Update(ctx context.Context, isSender bool, applicationData []byte) (client.Receipt, error)
	PrepareToSpeak(context.Context) error
	StartSpeaking(context.Context) error
	StopSpeaking()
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

// usesPreviousSDK spreads Options.PreviousFraction evenly over a call's slots, and so over its servers and senders.
func (c *call) usesPreviousSDK(slot int) bool {
	fraction, position := c.driver.PreviousFraction, float64(c.Index+slot)
	return int((position+1)*fraction) > int(position*fraction)
}

func (d *device) startSDK(options client.JoinOptions) (SDKCall, error) {
	switch c := d.call; {
	case d.lobby != nil:
		d.recordLobby()
		return d.lobby.client.StartJoin(c.roomID, options)
	case c.usesPreviousSDK(d.Slot):
		return c.driver.PreviousSDK(d.newClientOptions(), c.roomID, options)
	default:
		return startCurrentSDK(d.newClientOptions(), c.roomID, options)
	}
}

// getSDK returns nil until the SDK has started the join, which may be after the first hooks.
func (d *device) getSDK() SDKCall {
	if !d.hasSDK.Load() {
		return nil
	}
	return d.sdk
}
