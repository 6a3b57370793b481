package edge

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func runBucketCall(t *testing.T, test func(*testCall)) {
	runCall(t, 0, func(c *testCall) {
		c.acceptsBuckets = true
		test(c)
	})
}

// sendBucketBundle sends generation 1 with one bucket and one enrolment. Each ciphertext is filled with its kind.
func (d *testDevice) sendBucketBundle(bucket []*testDevice, enrolled, plain *testDevice) {
	layout := keyrecord.Layout{BucketSizes: []uint32{uint32(len(bucket))}, EnrolmentCount: 1}
	bundle := &pb.KeyBundle{
		KeyIndex: 1 << keyrecord.StepBitCount, Recipients: layout.EncodeGaps(d.listHandles(append(slices.Clone(bucket), enrolled, plain)...)),
		BucketSizes: layout.BucketSizes, EnrolmentCount: layout.EnrolmentCount, ReportId: 9,
	}
	for _, kind := range []keyrecord.Kind{keyrecord.Bucket, keyrecord.Enrolment, keyrecord.Plain} {
		bundle.Ciphertexts = append(bundle.Ciphertexts, bytes.Repeat([]byte{byte(kind)}, kind.GetCiphertextSize())...)
	}
	d.send(&pb.ClientMessage{Body: &pb.ClientMessage_KeyBundle{KeyBundle: bundle}})
}

func (d *testDevice) requireRecords(sender *testDevice, kinds ...keyrecord.Kind) {
	d.server.call.Helper()
	var expected []byte
	for _, kind := range kinds {
		ciphertext := bytes.Repeat([]byte{byte(kind)}, kind.GetCiphertextSize())
		expected = keyrecord.Record{Handle: d.listHandles(sender)[0], Kind: kind, Index: 1 << keyrecord.StepBitCount, Ciphertext: ciphertext}.AppendTo(expected)
	}
	if actual := d.getView().shortRecords; !bytes.Equal(actual, expected) {
		d.server.call.Errorf("%s has the records %x, expected %x", d.entry.UserId, actual, expected)
	}
}

func TestEachRecipientGetsItsKindOfRecordAndOneReportCoversAll(t *testing.T) {
	runBucketCall(t, func(c *testCall) {
		sender, local, remote, enrolled := c.addDevice("a"), c.addDevice("a"), c.addDevices("b", 2, true), c.addDevice("b")
		c.acceptsBuckets = false
		earlier := c.addDevice("b")
		remote[0].configure(func() { remote[0].isLosing = true })
		sender.sendBucketBundle([]*testDevice{remote[1], local, remote[0]}, enrolled, earlier)
		time.Sleep(time.Second)
		remote[0].resume()
		reports := sender.waitForView(2 * time.Second).reports
		for _, holder := range append(remote, local) {
			holder.requireRecords(sender, keyrecord.Bucket)
		}
		enrolled.requireRecords(sender, keyrecord.Enrolment)
		if keys := earlier.getView().keys; !slices.Equal(keys, []string{formatKey(sender, 1<<keyrecord.StepBitCount)}) {
			c.Errorf("the device of release 0.3 has the keys %v, expected one", keys)
		}
		if text := fmt.Sprint(reports); len(reports) == 0 || slices.ContainsFunc(reports, func(report *pb.DeliveryReport) bool { return len(report.UnconfirmedMembers) > 0 }) ||
			len(reports[0].Origins)+len(reports)-1 != 2 {
			c.Errorf("the reports are %s, expected both origins to confirm all", text)
		}
	})
}

func TestDeviceOfRelease03GetsNoNewRecord(t *testing.T) {
	runBucketCall(t, func(c *testCall) {
		sender := c.addDevice("a")
		c.acceptsBuckets = false
		earlier := c.addDevices("b", 3, true)
		sender.sendBucketBundle(earlier[:1], earlier[1], earlier[2])
		for index, expected := range []uint64{0, 0, 1} {
			if count := earlier[index].waitForView(time.Second).keyCount; count != expected {
				c.Errorf("device %d has %d records, expected %d", index, count, expected)
			}
		}
	})
}

func TestReplyIsAbbreviatedAndWaitsForItsSendersEntry(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		recipient, sender := c.addDevice("b"), c.newDevice("a", true)
		c.servers["a"].applyUpdate(&pb.RoomUpdate{Entries: []*pb.RoomEntry{sender.entry}})
		sender.connect(false)
		time.Sleep(time.Second)
		sender.sendBundle(5, 0, recipient)
		time.Sleep(time.Second)
		c.servers["b"].applyUpdate(&pb.RoomUpdate{Entries: []*pb.RoomEntry{sender.entry}})
		if keys := recipient.waitForView(time.Second).keys; !slices.Equal(keys, []string{formatKey(sender, 5)}) {
			c.Errorf("the keys are %v, expected one", keys)
		}
		if c.servers["b"].edge.findRoom(testRoomID).byPrefix == nil {
			c.Error("the reply is not abbreviated")
		}
	})
}

func TestAbbreviatedReplyNamesOnlyAMemberOfItsServer(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		recipient, local := c.addDevice("b"), c.addDevice("b")
		payload := encodePayload(&pb.KeyRouteMessage{
			Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_REPLIES, Targets: []uint64{recipient.id.GetPrefix()},
			SenderPrefixes: []uint64{local.id.GetPrefix()}, KeyIndexes: []uint64{0}, Ciphertexts: make([]byte, limits.KeyCiphertextSize),
		})
		if err := c.servers["b"].edge.HandleKeys("a", payload, c.clock.Now()); err != nil || len(recipient.waitForView(time.Second).keys) > 0 {
			c.Errorf("the recipient has the keys %v, with error %v, expected neither", recipient.getView().keys, err)
		}
	})
}
