package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/admission"
)

func TestErasureDeletesTheTimeOfTheLastJoin(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		f.setRetention(nil)
		roomID, _ := f.startCall(abc[:1])
		a := f.servers["a"]
		visitor := a.join("zoe", roomID)
		time.Sleep(time.Second)
		visitor.publicKey = append([]byte{^visitor.publicKey[0]}, visitor.publicKey[1:]...)
		message := visitor.newJoin(false)
		message.GetJoin().DecidedAtUs = time.Now().UnixMicro()
		visitor.send(message)
		time.Sleep(time.Second)
		visitor.leave()
		time.Sleep(time.Second)
		key := admission.ComputeLastJoinKey(roomID, visitor.userID, "phone")
		if must(a.engine.options.Store.FindExpiry(key[:])) == nil {
			t.Fatal("the store has no last join before the erasure")
		}
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		if stored := must(a.engine.options.Store.FindExpiry(key[:])); stored != nil {
			t.Errorf("the store has %v after the erasure, expected no last join", stored)
		}
	})
}
