// Package call is the state machine of a server's own devices: their sessions, joins, memberships and leases, and
// what their edges are told.
//
// It does no I/O, reads no clock and starts no goroutine. The owner calls [Machine.SetTime], passes an input to a
// method, and then executes what [Machine.Ready] returns, in order, until that is nothing. Some effects have a
// result, which is the next input. The machine reads the store and the control graphs only through [Host] and [RoomState].
//
// A membership exists exactly as long as its entry does, so no entry is ever without a lease. The machine therefore
// never adds or removes one by itself: it returns a [Commit], and the owner reports the event like any other.
package call
