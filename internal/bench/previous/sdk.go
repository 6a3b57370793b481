//go:build ignore

// This file adapts the Go SDK of an earlier release to the driver. build.sh adds it to rollcall-bench.

package main

import (
	"context"
	"errors"
	"iter"
	"sync"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/bench/runner"
	previous "github.com/rollcall/rollcall/previous/client"
	previouspb "github.com/rollcall/rollcall/previous/proto/rollcall/v1"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func init() { runner.PreviousSDK = startPreviousSDK }

func startPreviousSDK(options client.Options, roomID string, joinOptions client.JoinOptions) (driver.SDKCall, error) {
	sdkClient, err := previous.New(previous.Options{
		ServerURL: options.ServerURL, FallbackURLs: options.FallbackURLs, Token: previous.TokenSource(options.Token),
		DeviceID: options.DeviceID, UserID: options.UserID, TLSConfig: options.TLSConfig, Dial: options.Dial,
	})
	if err != nil {
		return nil, err
	}
	call, err := sdkClient.StartJoin(roomID, previous.JoinOptions{IsSender: joinOptions.IsSender, PrefersSummary: joinOptions.PrefersSummary, Observer: adaptObserver(joinOptions.Observer)})
	return previousCall{call, &sync.Map{}}, err
}

func adaptObserver(observer *client.Observer) *previous.Observer {
	return &previous.Observer{
		KeepAliveSent:     observer.KeepAliveSent,
		ConnectionUp:      observer.ConnectionUp,
		ConnectionDown:    observer.ConnectionDown,
		MoveStarted:       observer.MoveStarted,
		MoveEnded:         observer.MoveEnded,
		JoinSent:          func(id previous.MembershipID, isResume bool) { observer.JoinSent(client.MembershipID(id), isResume) },
		SnapshotApplied:   func(id previous.MembershipID, count int) { observer.SnapshotApplied(client.MembershipID(id), count) },
		JoinAcknowledged:  func(receipt previous.Receipt) { observer.JoinAcknowledged(convertReceipt(receipt)) },
		LeaveAcknowledged: func(receipt previous.Receipt) { observer.LeaveAcknowledged(convertReceipt(receipt)) },
		MembershipEnded: func(id previous.MembershipID, reason previouspb.LeaveReason) {
			observer.MembershipEnded(client.MembershipID(id), pb.LeaveReason(reason))
		},
		RosterChanged: func(change previous.RosterChange) {
			member := client.Member{ID: client.MembershipID(change.Member.ID), IsSender: change.Member.IsSender, StageRole: pb.StageRole(change.Member.StageRole)}
			observer.RosterChanged(client.RosterChange{Kind: client.ChangeKind(change.Kind), Member: member, Reason: pb.LeaveReason(change.Reason)})
		},
		SummaryChanged: observer.SummaryChanged,
		KeyEncrypted: func(index previous.KeyIndex, recipients []previous.MembershipID) {
			observer.KeyEncrypted(client.KeyIndex(index), convertIDs(recipients))
		},
		BucketKeyUsed: func(index previous.KeyIndex, fingerprint uint64, enrolled []previous.MembershipID) {
			observer.BucketKeyUsed(client.KeyIndex(index), fingerprint, convertIDs(enrolled))
		},
		KeyReceived: func(key previous.Key) {
			observer.KeyReceived(client.Key{Sender: client.MembershipID(key.Sender), Index: client.KeyIndex(key.Index), Secret: key.Secret})
		},
		SenderKeyChanged: func(index previous.KeyIndex) { observer.SenderKeyChanged(client.KeyIndex(index)) },
	}
}

type previousCall struct {
	*previous.Call
	// refusals has one converted error for each *previous.ServerError of a state, since the driver tells answers apart by identity.
	refusals *sync.Map
}

func (c previousCall) WatchState(ctx context.Context) iter.Seq[client.State] {
	return func(yield func(client.State) bool) {
		for state := range c.Call.WatchState(ctx) {
			err := convertError(state.Err)
			if refusal, isRefusal := errors.AsType[*previous.ServerError](state.Err); isRefusal {
				converted, _ := c.refusals.LoadOrStore(refusal, err)
				err = converted.(error)
			}
			if !yield(client.State{Phase: client.Phase(state.Phase), Err: err}) {
				return
			}
		}
	}
}

func (c previousCall) WaitJoined(ctx context.Context) (client.Receipt, error) {
	receipt, err := c.Call.WaitJoined(ctx)
	return convertReceipt(receipt), convertError(err)
}

func (c previousCall) Update(ctx context.Context, isSender bool, applicationData []byte) (client.Receipt, error) {
	receipt, err := c.Call.Update(ctx, isSender, applicationData)
	return convertReceipt(receipt), convertError(err)
}

func (c previousCall) Leave(ctx context.Context) (client.Receipt, error) {
	receipt, err := c.Call.Leave(ctx)
	return convertReceipt(receipt), convertError(err)
}

func (c previousCall) Encrypt(plaintext []byte) (client.Frame, error) {
	frame, err := c.Call.Encrypt(plaintext)
	return client.Frame{Sender: client.MembershipID(frame.Sender), Data: frame.Data}, err
}

func (c previousCall) Decrypt(frame client.Frame) ([]byte, error) {
	return c.Call.Decrypt(previous.Frame{Sender: previous.MembershipID(frame.Sender), Data: frame.Data})
}

func (c previousCall) DecryptOrHold(frame client.Frame, deliver func(plaintext []byte, err error)) {
	c.Call.DecryptOrHold(previous.Frame{Sender: previous.MembershipID(frame.Sender), Data: frame.Data}, deliver)
}

func (c previousCall) PrepareToSpeak(ctx context.Context) error {
	return convertError(c.Call.PrepareToSpeak(ctx))
}

func (c previousCall) StartSpeaking(ctx context.Context) error {
	return convertError(c.Call.StartSpeaking(ctx))
}

func convertIDs(ids []previous.MembershipID) []client.MembershipID {
	converted := make([]client.MembershipID, len(ids))
	for index, id := range ids {
		converted[index] = client.MembershipID(id)
	}
	return converted
}

func convertReceipt(receipt previous.Receipt) client.Receipt {
	return client.Receipt{MembershipID: client.MembershipID(receipt.MembershipID), EventID: receipt.EventID, IsMirrored: receipt.IsMirrored}
}

func convertError(err error) error {
	refusal, isRefusal := errors.AsType[*previous.ServerError](err)
	removal, isRemoval := errors.AsType[*previous.RemovedError](err)
	switch {
	case isRefusal:
		return &client.ServerError{Code: pb.ErrorCode(refusal.Code), Message: refusal.Message, RetryAfter: refusal.RetryAfter}
	case isRemoval:
		return &client.RemovedError{Reason: pb.LeaveReason(removal.Reason)}
	}
	return err
}
