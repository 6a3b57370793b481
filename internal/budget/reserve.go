package budget

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/cpu"
)

// A backlog reveals a lack of CPU time only when none is left, which is too late, because a member that has joined
// cannot be shed. So handshakes and joins stop earlier: when the process has used more than maxCPUShare of its
// capacity, and input has begun to wait. See journal/decisions/failures/cpu-reserve.md.
const (
	// maxCPUShare leaves the rest to rotations, garbage collections and the joiners that wait.
	maxCPUShare = 0.7
	// A process without a backlog spends most of its CPU time on waking threads, a cost that disappears under
	// load. So a measurement in which input and writes waited less than minCountedDelay counts as using at most
	// maxPromptShare of the capacity.
	minCountedDelay = 10 * time.Millisecond
	maxPromptShare  = 0.5
	// These three are in seconds of the whole capacity. maxCPUCredit lets a restart or a burst of joins use all of it for 10 s.
	maxCPUCredit = 3.0
	maxCPUDebt   = 2.0
	// handshakeCPUMargin stops handshakes before joins, since the handshake of a join that is then shed is wasted.
	handshakeCPUMargin = 0.2
	// admissionCPUTime is the estimate that a handshake or a join is charged until the next measurement includes
	// its real cost.
	admissionCPUTime = time.Millisecond
	// idleTimeConstant is that of the moving average cpuAccount.idleShare.
	idleTimeConstant = 10 * time.Second
)

// cpuAccount is a token bucket of CPU time. It is pure, and allows everything until it has a capacity.
type cpuAccount struct {
	usage cpu.Usage
	// balance and admittedTime are in seconds of one core. admittedTime counts from the last measurement.
	balance, admittedTime float64
	// idleShare is the recent share of the capacity that was unused while input and writes waited less than minCountedDelay.
	idleShare float64
}

func (a *cpuAccount) observeUsage(usage cpu.Usage, elapsed, delay time.Duration) {
	if a.usage.Capacity == 0 {
		a.balance = maxCPUCredit * usage.Capacity
	} else {
		available, used := usage.Capacity*elapsed.Seconds(), (usage.Time - a.usage.Time).Seconds()
		var idleShare float64
		if delay < minCountedDelay {
			idleShare, used = 1-used/(a.usage.Capacity*elapsed.Seconds()), min(used, maxPromptShare*available)
		}
		a.idleShare += (idleShare - a.idleShare) * min(elapsed.Seconds()/idleTimeConstant.Seconds(), 1)
		a.balance += maxCPUShare*available - used
		a.balance = min(max(a.balance, -maxCPUDebt*usage.Capacity), maxCPUCredit*usage.Capacity)
	}
	a.usage, a.admittedTime = usage, 0
}

func (a *cpuAccount) chargeAdmission() { a.admittedTime += admissionCPUTime.Seconds() }

// hasBalance reports whether more than margin seconds of the whole capacity are left.
func (a *cpuAccount) hasBalance(margin float64) bool {
	return a.usage.Capacity == 0 || a.balance-a.admittedTime > margin*a.usage.Capacity
}

// hasIdleReserve reports whether the process is known to have been idle for the share that maxCPUShare reserves.
func (a *cpuAccount) hasIdleReserve() bool { return a.idleShare >= 1-maxCPUShare }

// getAdmissionSpacing returns the time between two admissions that use share of the capacity, which must be known.
func (a *cpuAccount) getAdmissionSpacing(share float64) time.Duration {
	return time.Duration(float64(admissionCPUTime) / (share * a.usage.Capacity))
}

// IsCPUExhausted reports whether, for lack of CPU time, handshakes without a resume mark get only their minimum
// share.
func (b *Budget) IsCPUExhausted() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.isCPUExhausted()
}

// isCPUExhausted implements IsCPUExhausted. It is false while many devices have yet to resume, because some of
// them have no resume mark and must not be delayed (P6).
func (b *Budget) isCPUExhausted() bool {
	return !b.hasSpareCPU(handshakeCPUMargin) && b.estimateResumeDuration(b.absentCount) < maxJoinPace
}

// hasSpareCPU takes the margin of cpuAccount.hasBalance.
func (b *Budget) hasSpareCPU(margin float64) bool {
	return b.cpu.hasBalance(margin) && (b.cpu.hasIdleReserve() || !b.controller.deficits.isBlockingJoins())
}
