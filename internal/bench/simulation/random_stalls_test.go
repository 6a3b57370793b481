package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
)

// verifyReceivedKeys checks that each device has received a key for a new frame of each other device. Unlike verifyMedia,
// it causes no key request, which would hide a lost key.
func verifyReceivedKeys(devices []*device) error {
	for _, sender := range devices {
		frame, err := sender.Encrypt(nil)
		if err != nil {
			return fmt.Errorf("device %s cannot encrypt: %w", sender.id, err)
		}
		canDecrypt := func(key client.Key) bool {
			_, err := key.Decrypt(frame.Data)
			return err == nil
		}
		for _, receiver := range devices {
			if receiver != sender && !slices.ContainsFunc(receiver.getObservations().keys, canDecrypt) {
				return fmt.Errorf("device %s has received no key for the frames of device %s", receiver.id, sender.id)
			}
		}
	}
	return nil
}

// injectRandomFault pauses the device, cuts its path or resets its connection, for 0.1 to 3 s.
func (d *device) injectRandomFault(random *rand.Rand) {
	network, home := d.fixture.Network, d.fixture.Servers[d.server].Name
	duration := 100*time.Millisecond + time.Duration(random.Int64N(int64(2900*time.Millisecond)))
	switch random.IntN(6) {
	case 0:
		d.host.Pause()
	case 1:
		network.CutOneWay(d.hostName, home)
	case 2:
		network.CutOneWay(home, d.hostName)
	case 3:
		network.Cut(d.hostName, home)
	case 4:
		d.disconnect()
	case 5:
		d.host.PowerOff()
	}
	time.Sleep(duration)
	d.host.PowerOn()
	d.host.Resume()
	network.Heal(d.hostName, home)
}

// P5. No stall or reconnection around a join loses a key. The timeout is below the 3 s after which a device requests a missing one.
func TestDeviceStallSchedules(t *testing.T) {
	const deviceCount = 6
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				var devices []*device
				var faults sync.WaitGroup
				for index := range deviceCount {
					latency := time.Duration(1+random.IntN(60)) * time.Millisecond
					devices = append(devices, f.startDevice(deviceOptions{server: random.IntN(4) / 3, id: fmt.Sprint("device", index), latency: latency}))
					for _, d := range devices {
						if random.IntN(2) == 0 {
							faultRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
							faults.Go(func() {
								time.Sleep(time.Duration(faultRandom.IntN(400)) * time.Millisecond)
								d.injectRandomFault(faultRandom)
							})
						}
					}
					time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
					if index == deviceCount-1 || random.IntN(2) == 0 {
						faults.Wait()
					}
				}
				f.waitUntil(2500*time.Millisecond, func() error { return verifyReceivedKeys(devices) })
			})
		})
	}
}
