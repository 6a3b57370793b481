package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The published theft reaches a running server of several nodes, which writes one retirement although it fails over.
func TestReportedTheftRetiresTheKeyOnceAndTheCallGoesOn(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		authority, name := f.cluster.DirectoryAuthority, f.nodes[0].Name
		rotated, err := f.cluster.Directory.RotateKey(authority, name, f.installNewKey())
		f.requireNoError(err)
		reported, err := rotated.ReportStolenKeys(authority, name)
		f.requireNoError(err)
		_, err = f.newOperatorClient(serverB).PublishDirectory(f.Context(), &pb.PublishDirectoryRequest{Directory: reported.Encode()})
		f.requireNoError(err)
		verifyRetirement := func() error {
			events, err := f.readHistory(serverB)
			if count := len(slices.DeleteFunc(events, func(listed *pb.HistoryEvent) bool { return listed.Event.GetKeyRetirement() == nil })); count != 1 {
				return errors.Join(err, fmt.Errorf("the other server has %d retirements, expected 1", count))
			}
			return err
		}
		f.waitUntil(15*time.Second, verifyRetirement)
		f.restartLeader()
		time.Sleep(10 * time.Second)
		f.requireNoError(verifyRetirement())
		f.waitUntil(10*time.Second, f.verifyCall(append(f.devices, f.joinNode(0, "joiner"))...))
		f.requireSameMembership(f.devices...)
	})
}
