package plan

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// Script is what the devices of one call do.
type Script struct {
	// Devices begins with the first device of each slot. Churn appends the others.
	Devices []Device
	// Steps is ordered by time, and ends before the scenario's duration.
	Steps []Step
}

// Device is one device of a call.
type Device struct {
	Slot int
	// User numbers the device's account within the call. A user's devices share a home server.
	User int
}

// Operation is one primitive of a device. The scenario's actions are composed of them.
type Operation uint8

// The operations of a Step.
const (
	// OperationJoin starts a device with no state, and joins the call.
	OperationJoin Operation = iota
	// OperationLeave hangs up.
	OperationLeave
	// OperationVanish stops sending and reading, and leaves the connection open.
	OperationVanish
	// OperationBan has the room's creator ban the device's user.
	OperationBan
	// OperationCrash discards the device's state and closes its connection without a hang-up.
	OperationCrash
	// OperationDisconnect closes the connection, and refuses new ones for Step.Gap.
	OperationDisconnect
	// OperationStall stops reading for Step.Gap.
	OperationStall
	// OperationPrepare makes a listener prepare to speak, OperationSpeak unmutes it, and OperationMute ends its speech.
	OperationPrepare
	OperationSpeak
	OperationMute
)

// Step is one operation of one device, at a time from the start of the run.
type Step struct {
	At        time.Duration
	Operation Operation
	Device    int
	Gap       time.Duration
}

// BuildScript plays the phases of call's group in time order.
func (p *Plan) BuildScript(call *Call) *Script {
	b := &scriptBuilder{call: call, random: p.NewRandom("script", call.Index), isBanned: map[int]bool{}}
	b.createDevices()
	b.speeches = make([]speechState, len(b.slots))
	for index := range call.Group.Phases {
		phase := &call.Group.Phases[index]
		b.scheduleTask(phase.At.ToDuration(), func() { b.startPhase(phase) })
	}
	for len(b.tasks) > 0 && b.tasks[0].at < p.Scenario.Duration.ToDuration() {
		next := heap.Pop(&b.tasks).(task)
		b.now = next.at
		next.run()
	}
	slices.SortStableFunc(b.script.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	return &b.script
}

// scriptBuilder is a discrete-event simulation of one call's schedule.
type scriptBuilder struct {
	call      *Call
	random    *rand.Rand
	now       time.Duration
	tasks     taskQueue
	taskCount int
	script    Script
	slots     []slotState
	speeches  []speechState
	userCount int
	isBanned  map[int]bool
	churns    []churn
}

type slotState struct {
	device   int
	isInCall bool
	// joinCount identifies the current stay, so that a departure drawn for an earlier one is void.
	joinCount int
}

// churn is a churn phase that has started.
type churn struct {
	phase      *scenario.Phase
	isSelected []bool
}

func (b *scriptBuilder) createDevices() {
	userDeviceCount := 0
	for slot := range b.call.Slots {
		if slot == 0 || b.call.Slots[slot].Server != b.call.Slots[slot-1].Server || userDeviceCount == b.call.Group.DevicesPerUser {
			b.userCount++
			userDeviceCount = 0
		}
		userDeviceCount++
		b.script.Devices = append(b.script.Devices, Device{Slot: slot, User: b.userCount - 1})
		b.slots = append(b.slots, slotState{device: slot})
	}
}

func (b *scriptBuilder) scheduleTask(at time.Duration, run func()) {
	b.taskCount++
	heap.Push(&b.tasks, task{at: at, sequence: b.taskCount, run: run})
}

func (b *scriptBuilder) isEligible(device int, action scenario.Action) bool {
	index := b.script.Devices[device].Slot
	if action == scenario.ActionSpeak && (b.call.Slots[index].IsSender || b.speeches[index].isSpeaking) {
		return false
	}
	slot := b.slots[index]
	return slot.device == device && !b.isBanned[b.script.Devices[device].User] && slot.isInCall == (action != scenario.ActionJoin)
}

func (b *scriptBuilder) startPhase(phase *scenario.Phase) {
	if phase.Action == scenario.ActionChurn {
		b.startChurn(phase)
		return
	}
	slots := b.selectSlots(phase, func(device int) bool { return b.isEligible(device, phase.Action) })
	for index, fraction := range drawArrivals(phase.Arrival, len(slots), b.random) {
		device := b.slots[slots[index]].device
		at := b.now + (phase.Over * scenario.Seconds(fraction)).ToDuration()
		if at == b.now {
			// A later phase with the same at_s sees the effect.
			b.applyPhase(device, phase)
		} else {
			b.scheduleTask(at, func() { b.applyPhase(device, phase) })
		}
	}
}

// selectSlots returns the selection of phase, in random order, among the slots whose device
// satisfies isCandidate.
func (b *scriptBuilder) selectSlots(phase *scenario.Phase, isCandidate func(device int) bool) []int {
	slots := slices.DeleteFunc(b.random.Perm(len(b.slots)), func(slot int) bool {
		isOnServer := phase.Servers == nil || slices.Contains(phase.Servers, b.call.Slots[slot].Server)
		return !isOnServer || !isCandidate(b.slots[slot].device)
	})
	if phase.Count != nil {
		return slots[:min(*phase.Count, len(slots))]
	}
	return slots[:min(roundRandomly(phase.Fraction*float64(len(slots)), b.random), len(slots))]
}

// applyAction appends the steps of one action, unless device is no longer eligible for it.
func (b *scriptBuilder) applyAction(device int, action scenario.Action, gap time.Duration) {
	if !b.isEligible(device, action) {
		return
	}
	slotIndex := b.script.Devices[device].Slot
	slot := &b.slots[slotIndex]
	step := Step{At: b.now, Device: device}
	switch action {
	case scenario.ActionJoin:
		step.Operation, slot.isInCall = OperationJoin, true
		slot.joinCount++
		b.speeches[slotIndex] = speechState{listeningSince: b.now}
		for _, churn := range b.churns {
			b.scheduleDeparture(churn, slotIndex)
		}
	case scenario.ActionLeave, scenario.ActionRejoin:
		step.Operation, slot.isInCall = OperationLeave, false
	case scenario.ActionVanish:
		step.Operation, slot.isInCall = OperationVanish, false
	case scenario.ActionRestart:
		step.Operation, slot.isInCall = OperationCrash, false
	case scenario.ActionKick:
		step.Operation, b.isBanned[b.script.Devices[device].User] = OperationBan, true
	case scenario.ActionReconnect:
		step.Operation, step.Gap = OperationDisconnect, gap
	case scenario.ActionStall:
		step.Operation, step.Gap = OperationStall, gap
	}
	b.script.Steps = append(b.script.Steps, step)
	if action == scenario.ActionRejoin || action == scenario.ActionRestart {
		b.scheduleTask(b.now+gap, func() { b.applyAction(device, scenario.ActionJoin, 0) })
	}
}

// startChurn selects slots for the whole interval. A count selects among the devices in the call.
// A fraction also covers devices that join later, so that a call can fill under churn.
func (b *scriptBuilder) startChurn(phase *scenario.Phase) {
	started := churn{phase: phase, isSelected: make([]bool, len(b.slots))}
	isInCall := func(device int) bool { return b.isEligible(device, scenario.ActionChurn) }
	for _, slot := range b.selectSlots(phase, isInCall) {
		started.isSelected[slot] = true
		b.scheduleDeparture(started, slot)
	}
	if phase.Count == nil {
		for _, slot := range b.selectSlots(phase, func(device int) bool { return !isInCall(device) }) {
			started.isSelected[slot] = true
		}
	}
	b.churns = append(b.churns, started)
}

// scheduleDeparture draws the end of the current stay in slot, and replaces the device then.
func (b *scriptBuilder) scheduleDeparture(c churn, slot int) {
	if !c.isSelected[slot] {
		return
	}
	stay := c.phase.MeanStay * scenario.Seconds(b.random.ExpFloat64())
	if float64(stay) >= float64(c.phase.At+c.phase.Over)-b.now.Seconds() {
		return
	}
	current := b.slots[slot]
	b.scheduleTask(b.now+stay.ToDuration(), func() {
		if b.slots[slot] != current || !b.isEligible(current.device, scenario.ActionChurn) {
			return
		}
		action := scenario.ActionLeave
		if b.random.Float64() < c.phase.VanishFraction {
			action = scenario.ActionVanish
		}
		b.applyAction(current.device, action, 0)
		b.applyAction(b.replaceDevice(slot), scenario.ActionJoin, 0)
	})
}

// replaceDevice puts a new device in slot. It has a new user, unless devices share accounts.
func (b *scriptBuilder) replaceDevice(slot int) int {
	replacement := b.script.Devices[b.slots[slot].device]
	if b.call.Group.DevicesPerUser == 1 {
		replacement.User = b.userCount
		b.userCount++
	}
	b.slots[slot].device = len(b.script.Devices)
	b.script.Devices = append(b.script.Devices, replacement)
	return b.slots[slot].device
}

type task struct {
	at       time.Duration
	sequence int
	run      func()
}

// taskQueue is a heap ordered by time, then by order of scheduling.
type taskQueue []task

func (q taskQueue) Len() int      { return len(q) }
func (q taskQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q taskQueue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q[i].at, q[j].at), cmp.Compare(q[i].sequence, q[j].sequence)) < 0
}
func (q *taskQueue) Push(value any) { *q = append(*q, value.(task)) }
func (q *taskQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
