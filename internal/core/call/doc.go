// Package call is the state machine of a server's own devices: their sessions, joins, memberships and leases, and
// what their edges are told.
//
// It does no I/O, reads no clock and starts no goroutine. Its owner, package core, calls [Machine.SetTime], passes
// an input to a method, and then executes the effects that [Machine.Ready] returns, in order, until there are
// none. Some effects have a result, which is the next input. The machine reads the store and the control graphs
// only through [Host] and [RoomState].
//
// The owner collects writes and messages in an open batch. A finalisation closes that batch: the owner calls the methods
// that are marked as part of a finalisation, for each room that is dirty, and then commits the batch. A run is the time
// from one start of the core to its stop. P1 to P8 are the promises in docs/promises.md.
//
// A membership exists exactly as long as its entry, the signed event that puts it on the roster, so no entry is
// ever without a lease. The machine therefore never adds or removes one by itself: it returns a [Commit], and the
// owner reports the event like any other.
package call
