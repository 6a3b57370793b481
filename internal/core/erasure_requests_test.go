package core

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/directory"
)

func TestServerThatIsAddedAfterAnErasureIsAskedToo(t *testing.T) {
	runFederation(t, []string{"a", "b", "d"}, func(f *testFederation) {
		f.setRetention(nil)
		a, d := f.servers["a"], f.servers["d"]
		roomID, _ := f.startCall([]string{"a", "b", "d"})
		a.visitCall("zoe", roomID)
		d.crash()

		// Server d gets its copy first, which has the effect of fetching it from a server that has not erased yet.
		complete := f.holder
		added, _ := complete.Get().GetServer("d")
		f.holder = directory.NewHolder(must(directory.Create(f.authority, complete.Get().ListServers()[:2]...)), nil)
		a.crash()
		a.start()
		time.Sleep(5 * time.Second)
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		must(0, f.holder.Install(must(f.holder.Get().AddServer(f.authority, added)).Encode()))
		expectUnconfirmed := func(expected ...string) {
			t.Helper()
			if actual := must(a.engine.GetErasure(context.Background(), []string{"@zoe:a"})).UnconfirmedServers; !slices.Equal(actual, expected) {
				t.Errorf("%v have not confirmed, expected %v", actual, expected)
			}
		}
		expectUnconfirmed("d")

		d.start()
		time.Sleep(15 * time.Second)
		expectUnconfirmed()
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"a": 0, "b": 0, "d": 0})
	})
}

func TestServerThatForgotAConfirmedErasureErasesAgain(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.setRetention(nil)
		a, b := f.servers["a"], f.servers["b"]
		roomID, _ := f.startCall(abc[:2])
		a.visitCall("zoe", roomID)
		backup := b.copyDisk()
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"b": 0})
		b.crash()
		b.disk = backup
		b.start()
		time.Sleep(15 * time.Second)
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"b": 0})
	})
}
