package client

import (
	"bytes"
	"crypto/ed25519"
	"testing"
)

func TestClientCopiesTheIdentityKey(t *testing.T) {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	device, err := New(Options{ServerURL: "https://a.test", Token: NewStaticToken(""), DeviceID: "device", IdentityKey: privateKey})
	clear(privateKey)
	if err != nil || !device.GetIdentityKey().Equal(publicKey) {
		t.Errorf("erasing Options.IdentityKey changed the client's key, or New returned the error %v", err)
	}
}

func TestResultsShareNoBuffer(t *testing.T) {
	call, data := newOfflineCall(t), []byte("data")
	call.observer.JoinAcknowledged = func(receipt Receipt) { clear(receipt.EventID) }
	call.observer.RosterChanged = func(change RosterChange) { clear(change.Member.ApplicationData) }
	call.watchers = []*rosterWatcher{{}, {}}
	call.finishJoin(Receipt{EventID: bytes.Clone(data)}, nil)
	addition := newDelta(2, 1)
	addition.GetDelta().Members[0].ApplicationData = bytes.Clone(data)
	_ = deliverMessage(call, addition)
	for _, watcher := range call.watchers {
		receipt, _ := call.WaitJoined(t.Context())
		for name, result := range map[string][]byte{
			"WaitJoined": receipt.EventID, "GetRoster": call.GetRoster()[1].ApplicationData, "WatchRoster": watcher.queue[0].Member.ApplicationData,
		} {
			if !bytes.Equal(result, data) {
				t.Errorf("%s returned %q after an earlier result was overwritten, expected %q", name, result, data)
			}
			clear(result)
		}
	}
}
