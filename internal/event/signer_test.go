package event

import (
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func TestSignerSignsEveryEventByFinish(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var signer Signer
		var helpers sync.WaitGroup
		defer helpers.Wait()
		for _, eventCount := range rapid.SliceOfN(rapid.IntRange(0, 3*signatureGroupSize), 1, 3).Draw(t, "eventCounts") {
			var started []*Event
			for index := range eventCount {
				body := newJoinBody()
				body.Sequence += uint64(index)
				pending, err := signer.StartSigning(body, testKey)
				if err != nil || !pending.IsSignaturePending {
					t.Fatalf("got %v and %v, expected a pending signature", pending, err)
				}
				if started = append(started, pending); rapid.Bool().Draw(t, "hasHelper") {
					helpers.Go(signer.ComputePending)
				}
			}
			signer.Finish()
			for _, finished := range started {
				decoded, err := Verify(finished.Signed, lookupTestKey)
				if err != nil || finished.IsSignaturePending {
					t.Fatalf("the error is %v and IsSignaturePending is %t, expected neither", err, finished.IsSignaturePending)
				}
				if !proto.Equal(finished.Body, decoded.Body) || finished.ID != decoded.ID || finished.MembershipID != decoded.MembershipID {
					t.Fatalf("the event is %+v, expected the decoded %+v", finished, decoded)
				}
			}
		}
	})
}
