package server

import "testing"

func TestOnlyAnAddressOfAnotherProcessMayBeAStandby(t *testing.T) {
	for _, test := range []struct {
		listenAddress, otherAddress string
		expected                    bool
	}{
		{":8448", "[::ffff:127.0.0.1]:8448", true},
		{"0.0.0.0:8448", "[::ffff:127.0.0.1]:8448", true},
		{":8448", "127.0.0.1:8449", false},
		{":8448", "192.0.2.1:8448", false},
		{":8448", "[2001:db8::1]:8448", false},
		{":8448", "standby.example:8448", false},
		{"127.0.0.2:8448", "[::ffff:127.0.0.1]:8448", false},
	} {
		if actual := coversAddresses(test.listenAddress, []string{"127.0.0.1:8448", test.otherAddress}); actual != test.expected {
			t.Errorf("coversAddresses is %t for %+v", actual, test)
		}
	}
}
