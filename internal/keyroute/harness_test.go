package keyroute

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var testRoomID = event.FormatRoomID(event.ID{1}, "server0.example.org")

// testCall is one call on several routers. Member i is at home on server i % serverCount. Every
// server numbers handles and origins differently, as real ones do.
type testCall struct {
	t       testing.TB
	routers []*Router
	calls   []*Call
	devices []*testDevice

	payloadCount, payloadSize atomic.Int64
}

// testDevice records what its connection is sent.
type testDevice struct {
	*Endpoint
	mutex                       sync.Mutex
	keys                        []byte
	keyCount                    uint64
	keyDelay                    time.Duration
	frames                      []*pb.ServerFrame
	acknowledgementRequestCount atomic.Int32
	// unconfirmedHandles is what the reports of the last takeMessages listed.
	unconfirmedHandles []uint32
}

func (d *testDevice) Send(encoded []byte, _ time.Duration) {
	frame := new(pb.ServerFrame)
	if err := proto.Unmarshal(encoded, frame); err != nil {
		panic(err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.frames = append(d.frames, frame)
}

func (d *testDevice) SendKeys(records []byte, needsAcknowledgement bool, maxDelay time.Duration) uint64 {
	if needsAcknowledgement {
		d.acknowledgementRequestCount.Add(1)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.keys, d.keyDelay = append(d.keys, records...), maxDelay
	d.keyCount += uint64(len(records) / limits.KeyRecordSize)
	return d.keyCount
}

func (d *testDevice) getKeyDelay() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.keyDelay
}

// takeKeys returns the new key records, valid until the next one, and the key count that covers them.
func (d *testDevice) takeKeys() (records []byte, keyCount uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	records, d.keys = d.keys, d.keys[:0]
	return records, d.keyCount
}

// takeMessages returns the origins reported for reportID, and the members that requested keys.
func (d *testDevice) takeMessages(reportID uint32) (origins, requesters []uint32) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unconfirmedHandles = nil
	for _, frame := range d.frames {
		for _, message := range frame.GetMessages() {
			requesters = append(requesters, message.GetKeyRequest().GetMembers()...)
			if report := message.GetDeliveryReport(); report.GetReportId() == reportID {
				origins = append(origins, report.GetOrigins()...)
				d.unconfirmedHandles = append(d.unconfirmedHandles, report.GetUnconfirmedMembers()...)
			}
		}
	}
	d.frames = nil
	slices.Sort(origins)
	return origins, requesters
}

func formatServerName(server int) string            { return fmt.Sprintf("server%d.example.org", server) }
func getHandle(server, member int) uint32           { return uint32(server*100_000 + member + 1) }
func getOrigin(server, home int) uint32             { return uint32(server*1000 + home + 1) }
func getMembershipID(member int) event.MembershipID { return sha256.Sum256(fmt.Append(nil, member)) }

func runCall(t *testing.T, serverCount, memberCount int, test func(c *testCall)) {
	synctest.Test(t, func(t *testing.T) { test(newTestCall(t, clock.NewRuntime(), serverCount, memberCount)) })
}

// newTestCall starts the routers, with memberCount attached senders.
func newTestCall(t testing.TB, timeSource clock.Clock, serverCount, memberCount int) *testCall {
	c := &testCall{t: t}
	byName := map[string]*Router{}
	for server := range serverCount {
		name := formatServerName(server)
		router := New(Options{ServerName: name, Clock: timeSource, SendToPeer: func(peer string, payload []byte) bool {
			c.payloadCount.Add(1)
			c.payloadSize.Add(int64(len(payload)))
			if err := byName[peer].HandlePeerMessage(name, payload); err != nil {
				t.Error(err)
			}
			return true
		}})
		byName[name], c.routers, c.calls = router, append(c.routers, router), append(c.calls, router.OpenCall(testRoomID))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, router := range c.routers {
		running.Go(func() { router.Run(ctx) })
	}
	t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	for member := range memberCount {
		for server := range serverCount {
			c.addMember(server, member, true)
		}
		c.attach(member)
	}
	return c
}

func (c *testCall) getHome(member int) int { return member % len(c.routers) }

func (c *testCall) addMember(server, member int, isSender bool) {
	home := c.getHome(member)
	c.calls[server].Update(func(table *Table) {
		table.AddMember(Member{
			Handle: getHandle(server, member), Origin: getOrigin(server, home), OriginName: formatServerName(home),
			MembershipID: getMembershipID(member), IsSender: isSender,
		})
	})
}

func (c *testCall) removeMember(server, member int) {
	c.calls[server].Update(func(table *Table) { table.RemoveMember(getHandle(server, member)) })
}

func (c *testCall) attach(member int) {
	device := new(testDevice)
	c.calls[c.getHome(member)].Update(func(table *Table) { device.Endpoint = table.Attach(getMembershipID(member), device) })
	for len(c.devices) <= member {
		c.devices = append(c.devices, nil)
	}
	c.devices[member] = device
}

func appendCiphertext(output []byte, sender, recipient int) []byte {
	for range limits.KeyCiphertextSize / 8 {
		output = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(output, uint32(sender)), uint32(recipient))
	}
	return output
}

const testKeyIndex = 0x0102030405060708

func (c *testCall) makeBundle(sender int, reportID uint32, recipients ...int) *pb.KeyBundle {
	bundle := &pb.KeyBundle{KeyIndex: testKeyIndex, ReportId: reportID}
	for _, recipient := range recipients {
		bundle.Recipients = append(bundle.Recipients, getHandle(c.getHome(sender), recipient))
		bundle.Ciphertexts = appendCiphertext(bundle.Ciphertexts, sender, recipient)
	}
	return bundle
}

func waitForFlushes() {
	time.Sleep(4 * coalescingInterval)
	synctest.Wait()
}

func (c *testCall) sendBundle(sender int, reportID uint32, recipients ...int) {
	c.t.Helper()
	if err := c.devices[sender].RouteBundle(c.makeBundle(sender, reportID, recipients...)); err != nil {
		c.t.Fatal(err)
	}
	waitForFlushes()
}

// verifyKeys checks every byte of the new key records of recipient, and returns their senders.
func (c *testCall) verifyKeys(recipient int) (senders []int, keyCount uint64) {
	records, keyCount := c.devices[recipient].takeKeys()
	var expected []byte
	for record := range slices.Chunk(records, limits.KeyRecordSize) {
		sender := int(binary.BigEndian.Uint32(record) - getHandle(c.getHome(recipient), 0))
		expected = appendCiphertext(binary.BigEndian.AppendUint64(expected[:0], testKeyIndex), sender, recipient)
		if !slices.Equal(record[4:], expected) {
			c.t.Fatalf("member %d got the record %x, expected %x from member %d", recipient, record, expected, sender)
		}
		senders = append(senders, sender)
	}
	return senders, keyCount
}

func (c *testCall) requireKeys(recipient int, expectedSenders ...int) (keyCount uint64) {
	c.t.Helper()
	senders, keyCount := c.verifyKeys(recipient)
	if !slices.Equal(senders, expectedSenders) {
		c.t.Fatalf("member %d got keys from %v, expected %v", recipient, senders, expectedSenders)
	}
	return keyCount
}

func (c *testCall) requireReports(sender int, reportID uint32, expectedServers ...int) {
	c.t.Helper()
	waitForFlushes()
	var expected []uint32
	for _, server := range expectedServers {
		expected = append(expected, getOrigin(c.getHome(sender), server))
	}
	if origins, _ := c.devices[sender].takeMessages(reportID); !slices.Equal(origins, expected) {
		c.t.Fatalf("member %d got reports for origins %v, expected %v", sender, origins, expected)
	}
}

// requireUnconfirmed checks the reports that requireReports has just taken.
func (c *testCall) requireUnconfirmed(sender int, expectedMembers ...int) {
	c.t.Helper()
	expected := c.makeBundle(sender, 0, expectedMembers...).GetRecipients()
	if handles := slices.Sorted(slices.Values(c.devices[sender].unconfirmedHandles)); !slices.Equal(handles, expected) {
		c.t.Fatalf("member %d got the unconfirmed handles %v, expected %v", sender, handles, expected)
	}
}

func listMembers(count int) []int {
	members := make([]int, count)
	for index := range members {
		members[index] = index
	}
	return members
}
