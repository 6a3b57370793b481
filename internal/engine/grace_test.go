package engine

import (
	"fmt"
	"net"
	"testing"
	"time"
)

func TestPendingConnectionExtendsTheGracePeriodOnlyWhileDevicesResume(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		const deviceCount, stormDuration, lastResumeDelay = 2000, 12 * time.Second, 3 * time.Second
		a := f.servers["a"]
		a.crash()
		a.limits.MaxDeviceCount, a.limits.MaxRoomsPerUser = 2*deviceCount, deviceCount
		a.start()
		time.Sleep(time.Second)
		var roomID string
		var devices []*testDevice
		for index := range deviceCount {
			if index%100 == 0 {
				roomID = a.createRoom()
			}
			devices = append(devices, a.join(fmt.Sprint("u", index), roomID))
		}
		a.join("absent", roomID)
		time.Sleep(time.Second)
		a.crash()
		a.start()
		socket := &net.TCPConn{}
		a.engine.options.Arrivals.Add(socket)
		a.engine.options.Arrivals.AwaitServer(socket)
		last := devices[deviceCount-1]
		for _, device := range devices {
			if time.Sleep(stormDuration / deviceCount); device == last {
				time.Sleep(lastResumeDelay)
			}
			device.connect(true)
		}
		// A repeated resume does not move the bound.
		time.Sleep(maxResumeGap - time.Second)
		last.connect(true)
		time.Sleep(time.Second + 2*tickInterval)
		if roster, err := a.engine.GetRoster(f.t.Context(), roomID, last.userID); len(roster.GetEntries()) != 100 {
			f.t.Errorf("the last roster has %d members and the error %v, expected 100", len(roster.GetEntries()), err)
		}
	})
}
