package core

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/panics"
	"github.com/rollcall/rollcall/internal/store"
)

func TestPanicOfATaskDiscardsTheBatchAndStopsTheEngine(t *testing.T) {
	const roomID = "!partial:a"
	runFederation(t, []string{"a"}, func(f *testFederation) {
		a := f.servers["a"]
		a.expectedError = panics.ErrPanic
		err := a.engine.update(func() error {
			a.engine.loop.GetWrites().SetRoomActive(roomID, true)
			panic("defect")
		})
		if !errors.Is(err, panics.ErrPanic) || !errors.Is(a.engine.CheckReady(), panics.ErrPanic) {
			t.Errorf("the task returned %v and CheckReady %v, expected ErrPanic from both", err, a.engine.CheckReady())
		}
		time.Sleep(time.Second)
		a.stop()
		a.stop = nil
		reopened := must(store.Open(store.Options{Directory: "/data", FS: a.disk}))
		defer reopened.Close()
		if slices.Contains(must(reopened.ListActiveRooms()), roomID) {
			t.Error("the store has the write that preceded the panic")
		}
	})
}
