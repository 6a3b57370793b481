// Package replication is the state machine that keeps a server's rooms in step with its peers: stream positions,
// pushes, summaries, fetches, renewals, and the bootstrap of a room.
//
// It does no I/O, reads no clock and starts no goroutine. The owner calls [Machine.SetTime], passes verified messages and
// ticks to the methods, and executes the effects that [Machine.Ready] returns. It reads events and control graphs only through [History].
//
// The order on a link is the protocol: events, then the summaries whose marks include them, then the renewal that covers both.
// The owner therefore seals a batch with [Machine.ReplicateRoom] for each dirty room, [Machine.SendRenewals] and
// [Machine.TakeFrames], and sends the frames once the batch is durable.
package replication
