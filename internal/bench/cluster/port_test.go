package cluster

import "testing"

func TestReservedPortRangesDoNotOverlap(t *testing.T) {
	// Ranges that were only drawn at random would overlap in about 10 pairs.
	const rangeCount, portCount = 100, 7
	isReserved := map[int]bool{}
	for range rangeCount {
		reservation, err := ReservePorts("127.0.0.1", portCount)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { reservation.Close() })
		for port := reservation.Port; port < reservation.Port+portCount; port++ {
			if isReserved[port] || port < minPort || port > maxPort {
				t.Fatalf("port %d is reserved twice, or is outside %d to %d", port, minPort, maxPort)
			}
			isReserved[port] = true
		}
	}
}

func TestNoReservedPortIsBlockedByBrowsers(t *testing.T) {
	const highestBlockedPort = 10_080 // The Fetch Standard's last "bad port".
	if minPort <= highestBlockedPort {
		t.Errorf("minPort is %d, expected more than %d", minPort, highestBlockedPort)
	}
}
