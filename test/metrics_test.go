package test

import (
	"errors"
	"fmt"
	"regexp"
	"runtime"
	"strings"
	"testing"
)

func TestEveryMonitoredMetricExists(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the process metrics are complete on Linux only")
	}
	servers := launchFederation(t, 2).Servers
	startFederatedCall(t, servers...)
	waitUntil(t, convergenceLimit, func() error {
		_, exposition := fetchMetrics(t, servers[0], servers[0].Secrets.AdminToken)
		var errs []error
		for _, path := range []string{"../deploy/prometheus/alerts.yml", "../deploy/grafana/dashboard.json", "../docs/monitoring.md"} {
			names := regexp.MustCompile(`\b(rollcall|process)_[a-z_]+`).FindAllString(readFile(t, path), -1)
			if len(names) == 0 {
				t.Fatalf("%s names no metric", path)
			}
			for _, name := range names {
				if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(exposition) {
					errs = append(errs, fmt.Errorf("%s uses %s, which the server does not export", path, name))
				}
			}
		}
		return errors.Join(errs...)
	})
}

func TestEveryAlertIsDocumentedAndTested(t *testing.T) {
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readFile(t, "../deploy/prometheus/alerts.yml"), -1) {
		for _, path := range []string{"../docs/monitoring.md", "../deploy/prometheus/alerts_test.yml"} {
			if !strings.Contains(readFile(t, path), match[1]) {
				t.Errorf("%s lacks the alert %s", path, match[1])
			}
		}
	}
}
