package mirror

import (
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestAccountOwnersSurviveRunsWithoutThemAndCompactions(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		for _, issuer := range []string{"first", "second", ""} {
			f.crash("a")
			f.start("a")
			f.waitRecovered("a")
			a := f.servers["a"]
			if issuer != "" {
				a.options.GetAccountOwners = func() []*pb.AccountOwner { return []*pb.AccountOwner{{Issuer: issuer}} }
			}
			f.commitMirrored("a", "kept")
			if issuer != "first" {
				f.compactLog("a")
			}
		}
		a := f.servers["a"]
		owners, err := ReadAccountOwners(a.store, "a", a.secret)
		if err != nil || len(owners) != 2 || owners[0].Issuer != "first" || owners[1].Issuer != "second" {
			t.Errorf("owners = %v, error = %v, expected first and second", owners, err)
		}
	})
}
