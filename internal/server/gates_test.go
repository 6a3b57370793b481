package server

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/admission"
)

func TestGatesMatchTheirDocumentation(t *testing.T) {
	document, err := os.ReadFile("../../docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	probe, err := admission.NewProbe()
	if err != nil {
		t.Fatal(err)
	}
	defer probe.Close()
	s := &server{}
	gates := s.newGates(probe)
	// This blocks each measurement that includes the engine's queues, so such a gate admits only its first group.
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, test := range map[string]struct {
		gate           *admission.Gate
		policy         admission.Policy
		waitsForEngine bool
	}{
		"Marked":   {gates.Marked, markedPolicy, false},
		"Grace":    {gates.Grace, gracePolicy, false},
		"Unmarked": {gates.Unmarked, unmarkedPolicy, true},
		"Join":     {gates.Joins, joinPolicy, true},
	} {
		policy := test.policy
		row := fmt.Sprintf("| %s | %d ms | %d to %d |", name, policy.TargetBacklog.Milliseconds(), policy.MinGroupSize, policy.MaxGroupSize)
		if !strings.Contains(string(document), row) {
			t.Errorf("docs/architecture.md lacks the row %q", row)
		}
		for index := range policy.MaxGroupSize {
			if !isAdmittedWithin(t, test.gate, 10*time.Second) {
				t.Fatalf("gate %s did not admit caller %d of its first group", name, index)
			}
		}
		timeout := 10 * time.Second
		if test.waitsForEngine {
			timeout = 200 * time.Millisecond
		}
		if isAdmitted := isAdmittedWithin(t, test.gate, timeout); isAdmitted == test.waitsForEngine {
			t.Errorf("gate %s: isAdmitted is %t after the first group while the engine is blocked", name, isAdmitted)
		}
	}
}

func isAdmittedWithin(t *testing.T, gate *admission.Gate, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return gate.Wait(ctx) == nil
}
