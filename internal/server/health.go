package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/platform/redact"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// healthInterval is how often failed work is retried and the checks' changes are logged.
	healthInterval = 5 * time.Second
	// quotaWarningPercent is the share of a mirror quota from which both sides warn.
	quotaWarningPercent = 75
	// maxReportedDetailSize bounds the bytes of a failed check in a node's report.
	maxReportedDetailSize = 300
)

// healthState is what the checks cannot read from a component.
type healthState struct {
	authenticator *auth.Authenticator
	// isOwnerLogged is set once the log lists the configured OIDC providers as owners of accounts.
	isOwnerLogged atomic.Bool
	// addresses is nil unless the server uses the operating system's network.
	addresses *addressFile
	// isDuplicate is set once this process has stopped serving because it is the old copy of a server.
	isDuplicate atomic.Bool
}

// runHealthChecks does no I/O but that of checkSigningKey. current is nil between runs.
func (s *server) runHealthChecks(current *run) []*pb.HealthCheck {
	checks := append(checkDirectory(s.Directory),
		s.checkRetention(),
		s.keys.checkQueues(current),
		newHealthCheck("signing_key", s.checkSigningKey(), "the directory names it as current"),
		newHealthCheck("single_instance", s.checkSingleInstance(current), "no other copy of this server has been seen"),
	)
	if s.nodes != nil {
		checks = append(checks, checkNodes(s.getNodeStatus()))
	}
	checks = slices.Concat(checks, checkCertificate(s), s.health.checkProviders())
	if current != nil {
		checks = append(checks,
			newHealthCheck("restore", current.mirror.CheckRecovery(), "the start waits for no mirror"),
			newHealthCheck("log_compaction", cmp.Or(current.mirror.CheckCompaction(), current.store.CheckPurge()), "no compaction is waiting"),
			checkQuotas("own_log_quota", current.mirror.ListOwnUsage(), "this server's log on %s", "set a retention period, or ask that operator to raise mirror_quota_mib"),
			checkQuotas("held_log_quota", current.mirror.ListHeldUsage(), "the log of %s on this server", "raise mirror_quota_mib, or ask that operator to set a retention period"))
	}
	// Only recovery shows which quarantined records the mirrors lack.
	if current != nil && current.quarantine.Load() != nil {
		checks = append(checks, newHealthCheck("quarantine", current.checkQuarantine(), "it is empty"))
	}
	return checks
}

func checkDirectory(holder *directory.Holder) []*pb.HealthCheck {
	return []*pb.HealthCheck{
		newHealthCheck("directory", holder.GetSaveError(), "saved"),
		newHealthCheck("directory_conflict", holder.GetOmission(), "it omits nothing of an earlier version"),
	}
}

// checkCertificate returns no check for plain HTTP.
func checkCertificate(s *server) []*pb.HealthCheck {
	expiresAt, hasCertificate := s.gateway.GetCertificateExpiry()
	if !hasCertificate {
		return nil
	}
	date := expiresAt.UTC().Format(time.DateOnly)
	check := newHealthCheck("certificate", nil, "it expires on "+date)
	switch remaining := expiresAt.Sub(s.Clock.WallTime()); {
	case remaining < 0:
		check = newHealthCheck(check.Name, fmt.Errorf("%s expired on %s, so devices refuse this server; replace it", s.Config.Devices.CertificateFile, date), "")
	case remaining < gateway.CertificateWarningPeriod:
		check.Level = pb.HealthLevel_HEALTH_LEVEL_WARNING
	}
	return []*pb.HealthCheck{check}
}

func (h *healthState) checkProviders() (checks []*pb.HealthCheck) {
	for _, status := range h.authenticator.ListProviderStatuses() {
		checks = append(checks, checkProvider(status))
	}
	return checks
}

// listFailedLocalChecks returns the failed checks that can differ between nodes, in the form for a node's report.
func (s *server) listFailedLocalChecks() (failed []*pb.HealthCheck) {
	current, _ := s.peekRun() // Only a leader has one.
	for _, check := range slices.Concat(checkDirectory(s.Directory), checkCertificate(s), s.health.checkProviders(), []*pb.HealthCheck{s.keys.checkQueues(current)}) {
		if check.Level == pb.HealthLevel_HEALTH_LEVEL_FAILED {
			check.Detail = strings.ToValidUTF8(check.Detail[:min(len(check.Detail), maxReportedDetailSize)], "")
			failed = append(failed, check)
		}
	}
	return failed
}

// addNodeFailures makes each of checks fail that fails on a node other than ownAddress.
func addNodeFailures(checks []*pb.HealthCheck, nodes []*pb.NodeStatus, ownAddress string) []*pb.HealthCheck {
	for _, listed := range nodes {
		if listed.Address == ownAddress {
			continue
		}
		for _, failed := range listed.FailedChecks {
			merged := newHealthCheck(failed.Name, fmt.Errorf("node %s: %s", listed.Address, failed.Detail), "")
			switch index := slices.IndexFunc(checks, func(check *pb.HealthCheck) bool { return check.Name == failed.Name }); {
			case index < 0:
				checks = append(checks, merged)
			case checks[index].Level == pb.HealthLevel_HEALTH_LEVEL_OK:
				checks[index] = merged
			default:
				checks[index].Level, checks[index].Detail = merged.Level, checks[index].Detail+"; "+merged.Detail
			}
		}
	}
	return checks
}

func newHealthCheck(name string, failure error, successDetail string) *pb.HealthCheck {
	if failure != nil {
		return &pb.HealthCheck{Name: name, Level: pb.HealthLevel_HEALTH_LEVEL_FAILED, Detail: failure.Error()}
	}
	return &pb.HealthCheck{Name: name, Level: pb.HealthLevel_HEALTH_LEVEL_OK, Detail: successDetail}
}

func checkProvider(status auth.ProviderStatus) *pb.HealthCheck {
	var failure error
	if status.Failure != nil {
		failure = fmt.Errorf("the OIDC provider's keys cannot be fetched, and %d earlier keys are in use: %s", status.KeyCount, redact.RemoveSecrets(status.Failure.Error()))
	} else if status.KeyCount == 0 {
		failure = errors.New("the OIDC provider has not served a usable signing key, so its users cannot connect")
	}
	name := "identity_provider" + strings.TrimPrefix(status.Table, "oidc_namespaces")
	check := newHealthCheck(name, failure, fmt.Sprintf("%d signing keys", status.KeyCount))
	for _, refusal := range status.Refusals {
		check.Level, check.Detail = max(check.Level, pb.HealthLevel_HEALTH_LEVEL_WARNING), check.Detail+"; refused "+refusal
	}
	return check
}

// checkQueues covers this node's links. current may be nil.
func (k *keyRoutes) checkQueues(current *run) *pb.HealthCheck {
	peerNames := k.network.ListKeyBacklogs()
	if current != nil {
		peerNames = append(peerNames, current.network.ListKeyBacklogs()...)
	}
	var failure error
	if slices.Sort(peerNames); len(peerNames) > 0 {
		failure = fmt.Errorf("media keys wait for over %v on the link to %s; check its bandwidth, and that server's load", federation.MaxKeyWait, strings.Join(slices.Compact(peerNames), ", "))
	}
	return newHealthCheck("key_queue", failure, "no link delays media keys")
}

// checkQuotas takes a subjectFormat with one verb, for the peer's name.
func checkQuotas(name string, usages []mirror.Usage, subjectFormat, remedy string) *pb.HealthCheck {
	check := &pb.HealthCheck{Name: name, Level: pb.HealthLevel_HEALTH_LEVEL_OK}
	var details []string
	for _, usage := range usages {
		subject, percent := fmt.Sprintf(subjectFormat, usage.PeerName), 100*usage.Size/max(usage.Quota, 1)
		switch {
		case usage.Refusal != "":
			check.Level, details = pb.HealthLevel_HEALTH_LEVEL_FAILED, append(details, subject+" is no longer mirrored: "+usage.Refusal)
		case percent >= quotaWarningPercent:
			check.Level = max(check.Level, pb.HealthLevel_HEALTH_LEVEL_WARNING)
			details = append(details, fmt.Sprintf("%s takes %d%% of its quota of %d MiB", subject, percent, usage.Quota>>20))
		}
	}
	check.Detail = fmt.Sprintf("under %d%%", quotaWarningPercent)
	if len(details) > 0 {
		check.Detail = strings.Join(append(details, remedy), "; ")
	}
	return check
}

// checkSigningKey returns why peers would refuse this server's key. It reads the key file only if no loaded key is current.
func (s *server) checkSigningKey() error {
	current := s.Directory.Get()
	_, err := current.SelectSigningKey(s.Config.ServerName, s.secrets.Load().SigningKeys)
	if err != nil {
		_, err = current.SelectSigningKey(s.Config.ServerName, s.listSigningKeys())
	}
	if err == nil {
		_, err = current.GetActiveServer(s.Config.ServerName)
	}
	return err
}

func (s *server) checkSingleInstance(current *run) error {
	switch {
	case s.health.isDuplicate.Load():
		return federation.ErrDuplicateInstance
	case current != nil && current.network.HasSeenDuplicate():
		return errors.New("another process with this server's name and key has connected to a peer in the last 15 minutes, and was told to stop; find it and remove its key file")
	}
	return nil
}

// stopIfDuplicate waits for the end of ctx if runError says that another copy is the server. The process stays, so that
// it answers status and metrics, and so that its service manager does not start it again.
func (s *server) stopIfDuplicate(ctx context.Context, runError error) bool {
	if !errors.Is(runError, federation.ErrDuplicateInstance) {
		return false
	}
	s.setRun(nil, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, reopenInterval, "%v", runError))
	s.health.isDuplicate.Store(true)
	s.Logger.Error("serving has stopped", "error", runError)
	<-ctx.Done()
	return true
}

// monitorHealth keeps the checks current and logs each change of their levels, until ctx ends.
func (s *server) monitorHealth(ctx context.Context) {
	var providerMonitor sync.WaitGroup
	defer providerMonitor.Wait()
	providerMonitor.Go(func() { s.health.authenticator.MonitorProviders(ctx) })
	logLevels := map[pb.HealthLevel]slog.Level{pb.HealthLevel_HEALTH_LEVEL_WARNING: slog.LevelWarn, pb.HealthLevel_HEALTH_LEVEL_FAILED: slog.LevelError}
	loggedLevels, reportedDropCount := map[string]slog.Level{}, uint64(0)
	for s.Clock.Sleep(ctx, healthInterval) == nil {
		s.Directory.RetrySave()
		if s.health.addresses != nil {
			s.health.addresses.saveChanges()
		}
		if dropCount := s.GetLogDropCount(); dropCount > reportedDropCount {
			s.Logger.Warn("log lines were dropped, because their reader was slow or gone", "total_count", dropCount)
			reportedDropCount = dropCount
		}
		current, _ := s.peekRun() // The checks cover a server without a run.
		for _, check := range s.runHealthChecks(current) {
			if level := logLevels[check.Level]; level != loggedLevels[check.Name] {
				loggedLevels[check.Name] = level
				s.Logger.Log(ctx, level, "health check changed", "check", check.Name, "detail", check.Detail)
			}
		}
	}
}
