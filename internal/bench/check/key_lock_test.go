package check

import "testing"

func TestReceiptIsAppliedByTheLockHolder(t *testing.T) {
	sender, receiver := &membership{}, &membership{index: 1}
	sender.keys.Store(&senderKeys{switchedAt: always})
	c := &Call{}

	keys := c.lockKeys(sender)
	c.submitReceipt(sender, keyReceipt{receiver: receiver, keyIndex: newKeyIndex(1, 3)})
	if len(keys.active) != 0 {
		t.Fatal("the receipt changed the keys while they were locked")
	}
	c.unlockKeys(sender, keys)
	if len(keys.active) != 1 || keys.active[0].holders.get(receiver.index).received != 4 {
		t.Errorf("after the unlock the generations are %+v, expected one that was received at step 3", keys.active)
	}
}
