package plan

import (
	"time"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// speechState is the part of a slot that the action "speak" needs.
type speechState struct {
	isSpeaking bool
	// listeningSince is the join of the slot's device, or the end of its last speech.
	listeningSince time.Duration
}

// addSpeech appends the steps of an eligible device that unmutes now. Its preparation lies in the past, so BuildScript sorts the steps.
func (b *scriptBuilder) addSpeech(device int, phase *scenario.Phase) {
	slot := b.script.Devices[device].Slot
	if phase.Prepare > 0 {
		at := max(b.now-phase.Prepare.ToDuration(), b.speeches[slot].listeningSince)
		b.script.Steps = append(b.script.Steps, Step{At: at, Operation: OperationPrepare, Device: device})
	}
	b.script.Steps = append(b.script.Steps, Step{At: b.now, Operation: OperationSpeak, Device: device})
	b.speeches[slot].isSpeaking = true
	stay := b.slots[slot]
	b.scheduleTask(b.now+phase.Gap.ToDuration(), func() {
		if b.slots[slot] == stay {
			b.speeches[slot] = speechState{listeningSince: b.now}
			b.script.Steps = append(b.script.Steps, Step{At: b.now, Operation: OperationMute, Device: device})
		}
	})
}

// applyPhase applies the action of phase to one of the devices that it has selected.
func (b *scriptBuilder) applyPhase(device int, phase *scenario.Phase) {
	if phase.Action != scenario.ActionSpeak {
		b.applyAction(device, phase.Action, phase.Gap.ToDuration())
	} else if b.isEligible(device, phase.Action) {
		b.addSpeech(device, phase)
	}
}
