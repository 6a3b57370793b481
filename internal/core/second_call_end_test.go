package core

import (
	"context"
	"fmt"
	"testing"
	"time"
)

func TestSecondEndOfTheCallReturnsNoMemberToAServerWithoutItsLeave(t *testing.T) {
	for _, memberCount := range []int{1, 1100} {
		runFederation(t, abc, func(f *testFederation) {
			for _, name := range abc {
				server := f.servers[name]
				server.limits.MaxCallSize, server.limits.MaxDeviceCount = 2000, 2000
				server.restart()
			}
			time.Sleep(10 * time.Second)
			roomID, _ := f.startCall(abc)
			for index := 1; index < memberCount; index++ {
				f.servers["b"].join(fmt.Sprint("member", index), roomID)
			}
			time.Sleep(time.Second)
			if count := len(f.servers["c"].listUsers(roomID)); count != memberCount+2 {
				f.t.Fatalf("server c lists %d members, expected %d", count, memberCount+2)
			}
			f.dropMessages("b", "c")
			for index := range 3 {
				must(f.servers["a"].engine.RemoveFromCall(context.Background(), roomID, "@owner:a", "", ""))
				time.Sleep(400 * time.Millisecond)
				if count := len(f.servers["c"].listUsers(roomID)); count != 0 {
					f.t.Fatalf("server c lists %d members after %d ends of the call, expected 0", count, index+1)
				}
			}
		})
	}
}
