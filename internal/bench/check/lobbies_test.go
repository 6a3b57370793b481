package check

import "testing"

func TestKeyInALobbyIsAViolation(t *testing.T) {
	for keyCount, expected := range [][]Rule{nil, {RuleKeyInLobby}} {
		h := newHistory(t)
		h.connect("carol", 0).RecordLobby(h.now, uint64(keyCount))
		report := h.finish()
		if expectRules(t, report, expected...); report.Checks[P9] != 1 {
			t.Errorf("the report has %d checks of P9, expected 1", report.Checks[P9])
		}
	}
}
