//go:build knownissues

package simulation

import (
	"fmt"
	"testing"
	"time"
)

func TestSenderWithAStalledUplinkRedialsInABusyCall(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		sender, stallUplink := f.joinWithLossyUplink()
		time.Sleep(5 * time.Second)
		stallUplink()
		receiver := f.join(serverA, "receiver")
		for index := range 6 {
			time.Sleep(2 * time.Second)
			f.join(serverA, fmt.Sprint("joiner", index))
		}
		if err := verifyMedia([]*device{sender}, []*device{receiver}); err != nil {
			f.Fatalf("12 s after the stall: %v", err)
		}
	})
}
