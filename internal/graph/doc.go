// Package graph keeps the control graphs of a server's rooms: their events, pages, quotas and ban proofs.
//
// The owner of a [Pool] works in iterations of its event loop, one at a time, and calls [Pool.EndIteration] after each. In an iteration it adds events
// to a [Graph], reads its resolved state, and takes an [Update] with what has changed. Work that may take long is a job:
// a load, a rebuild, a round of resolutions or a review of proofs. Each job has its own goroutine, and runs in
// parallel with the owner. Only a small graph is resolved in the iteration itself, for [Tuning.MaxInlineTime] at most.
//
// Each graph has one lock. The first use in an iteration takes it, and EndIteration releases it, so a graph never changes under
// the owner. A job releases it every few hundred steps, so the owner waits microseconds for a busy graph and never for another.
//
// Invariant: an authorised ban applies by its proof, ahead of the events that wait, and an unauthorised one delays nothing.
package graph
