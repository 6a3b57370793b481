package keyroute

import (
	"slices"
	"testing"
	"time"
)

// P5: member 1 is attached on the second node, whose edge must ask for the keys that another node may have taken.
func TestEndOfARivalClaimIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		run      func(f *routerFixture)
		expected []uint64
	}{
		"late attachment on a slow node": {func(f *routerFixture) {
			f.nodes[2].claimMember(1, attached)
			f.sendBundle(1)
			f.expectMessage(f.nodes[2], 1)
			f.nodes[2].claimMember(1, detached)
			f.expectNoMessage(f.nodes[1])
		}, []uint64{1}},
		"loss of the previous node": {func(f *routerFixture) {
			f.nodes[1].claimMember(3, attached)
			time.Sleep(time.Second)
			f.loseNode(f.nodes[2])
		}, []uint64{3}},
		"prompt move": {func(f *routerFixture) {
			f.nodes[1].claimMember(3, attached)
			f.nodes[2].claimMember(3, detached)
			time.Sleep(time.Second)
			f.nodes[2].claimMember(3, removed)
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runRouters(t, func(f *routerFixture) {
				test.run(f)
				n := f.nodes[1]
				n.inboxMutex.Lock()
				defer n.inboxMutex.Unlock()
				if !slices.Equal(n.rivalNumbers, test.expected) {
					f.Errorf("the rival claims of %v were reported, expected %v", n.rivalNumbers, test.expected)
				}
			})
		})
	}
}
