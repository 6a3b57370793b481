// Package replication is the state machine that keeps a server's rooms consistent with its peers.
//
// Each server is the origin of the events that it signs, and pushes them to the room's other servers. A summary
// lists a server's watermarks, which say how much of each stream it has, and is answered with the events that it
// lacks. A renewal is an origin's statement that the receiver has all its events and that their leases are
// running. It covers a room only while both agree on the origin's watermarks there. Otherwise the origin is
// detached in that room, and its entries age towards their expiry. An audit fetches a whole stream again because
// two servers' digests of it differ.
//
// A participant is a server with a joined user, and a current replica is one whose copy of the room is up to date. To
// bootstrap a room is to fetch it from a current replica, which lets the new server read it until its join arrives.
// A non-member server has never had a user in the room.
//
// The machine does no I/O, reads no clock and starts no goroutine. Its owner, package core, calls
// [Machine.SetTime], passes verified messages and ticks to the methods, and executes the effects that
// [Machine.Ready] returns. The machine reads events and control graphs only through [History].
//
// The order on a link is part of the protocol: events, then the summaries whose watermarks include them, then the
// renewal that covers both. The owner therefore finalises each batch of writes by calling
// [Machine.ReplicateRoom] for each dirty room, [DeferredPushes.SendDeferredEvents], [Machine.SendRenewals] and [Machine.TakeFrames], and sends the
// frames once the batch is durable.
package replication
