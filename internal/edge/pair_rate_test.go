package edge

import (
	"slices"
	"testing"
	"time"
)

func TestFloodOfOneSenderIsBoundedAtItsRecipientAndCostsOthersNoKey(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		const bundleCount, maxKeyCount = 10_000, 1000
		flooder, honest, recipient := c.addDevice("b"), c.addDevice("b"), c.addDevice("a")
		for index := range uint64(bundleCount) {
			flooder.sendBundle(index+1, 0, recipient)
			time.Sleep(time.Millisecond)
		}
		honest.sendBundle(1, 0, recipient)
		if keys := recipient.waitForView(time.Second).keys; len(keys) > maxKeyCount || !slices.Contains(keys, formatKey(honest, 1)) {
			c.Errorf("the recipient got %d keys, expected at most %d, with that of the other sender", len(keys), maxKeyCount)
		}
	})
}

func TestSenderReachesEveryJoinerOfAWave(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		sender, joiners := c.addDevice("b"), c.addDevices("a", 500, false)
		time.Sleep(time.Second)
		for _, joiner := range joiners {
			sender.sendBundle(1, 0, joiner)
			sender.sendBundle(2, 0, joiner)
		}
		time.Sleep(2 * time.Second)
		for _, joiner := range joiners {
			if keys := joiner.getView().keys; len(keys) != 2 {
				c.Fatalf("%s has the keys %v, expected 2", joiner.entry.UserId, keys)
			}
		}
	})
}
