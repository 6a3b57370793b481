package keyring

import (
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
)

// replayState is what rejects the replayed frames of one sender. It has no secret.
type replayState struct {
	droppedGeneration   uint64
	windowsByGeneration map[uint64]trackTable[replayWindow]
}

// replayArchive has the replayState of at least the last limits.MaxCallSize senders whose keys were erased. A sender
// whose entry has only expired returns with the same keys.
type replayArchive struct {
	// recent replaces older when it is full.
	recent, older map[event.MembershipID]replayState
}

// getState returns the zero value for an unknown id.
func (a *replayArchive) getState(id event.MembershipID) replayState {
	if state, isRecent := a.recent[id]; isRecent {
		return state
	}
	return a.older[id]
}

func (a *replayArchive) setState(id event.MembershipID, state replayState) {
	if a.recent == nil || len(a.recent) == limits.MaxCallSize {
		a.older, a.recent = a.recent, map[event.MembershipID]replayState{}
	}
	a.recent[id] = state
}

// archiveWindows must precede the erasure of the keys of source.
func (r *Ring) archiveWindows(source *member) {
	if !source.hasAuthenticatedFrame {
		return
	}
	state := replayState{source.droppedGeneration, map[uint64]trackTable[replayWindow]{}}
	for generation, windows := range r.archive.getState(source.ID).windowsByGeneration {
		if generation > source.droppedGeneration {
			state.windowsByGeneration[generation] = windows
		}
	}
	for reference := source.newestKey; reference != 0; reference = r.keys[reference].older {
		r.dropCipher(r.keys[reference].cipherSlot)
		if windows, hasWindows := r.idleWindows[reference]; hasWindows {
			state.windowsByGeneration[r.keys[reference].index.GetGeneration()] = windows
		}
	}
	r.archive.setState(source.ID, state)
}

// InheritWindows makes a new ring reject the frames that previous has decrypted. previous must not be used afterwards.
func (r *Ring) InheritWindows(previous *Ring) {
	for slot := range previous.members {
		previous.archiveWindows(&previous.members[slot])
	}
	r.archive, r.idleWindows = previous.archive, map[keyReference]trackTable[replayWindow]{}
}
