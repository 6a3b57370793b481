# The server issues the resume mark

## Problem

The [first mark](overload.md#returning-devices-pass-the-joiners) was a fixed text in ALPN and in the query. A [review](../checking/promise-audit.md) left four findings about it:

- Anyone could send it.
- A script cannot set ALPN, so a browser had no priority on a server that ends TLS itself.
- Connections that sent nothing could hold every descriptor for 10 s.
- The SDKs inferred a shed join from a retry hint of 1 s or more.

## What a browser can show

The key exchange is the cost to ration, so the server must decide before it. It then knows the source address, the port and the ClientHello. Of those a script
chooses the port and the server name, and the server can plant a session ticket. I recorded the hellos of Chromium 156 against a Go server:

| Observation | Consequence |
| --- | --- |
| A WebSocket offers the previous WebSocket's ticket. After one dial that timed out, the next three offered none. | A ticket is lost by the first timeout, which is when it is needed. |
| A cross-origin `fetch` and a WebSocket did not use each other's tickets. | The probe that precedes a redial would have no priority. |
| A hello has 1,907 to 2,155 bytes, with its extensions in random order. In 11 of 30, a mark in the server name ended beyond byte 1,448. | The server must wait for the whole record, and peek at more than 2,048 bytes. |

`crypto/tls` also sends its only ticket in the server's first flight, before any token, and has no call for a later one outside QUIC. Its client deletes a ticket after any failed handshake.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A session ticket under a key that survives restarts | Any client gets one, so it authenticates nothing. It would need a durable list of members' tickets, or a second handshake after each join, and fails in Chromium as above. |
| A second port that members are told | Anyone can dial it, and firewalls block it. |
| A durable list of members' source addresses | Joiners behind the same NAT or proxy share the priority, and a device that changes its network loses it. |
| **A text that the server issues and verifies, carried in ALPN, the query or the server name** | One check for all three. A browser needs a wildcard DNS name and certificate, so that carrier is a setting. |

With one host name and one port, a server that ends TLS therefore cannot reliably tell a returning browser from a new one.

## The mark

- It is one AES block, because a DNS label has 63 characters, and a visible account would let the network track a user. 48 zero bits authenticated it at first.
  The [review](../checking/security-review.md#seventeenth-round) made it the one-block case of RFC 5649, which has 64 fixed bits and leaves 32 for the account. The times below are from before that.
- Authentication alone is not enough: a mark is sent in clear, and its holder can replay it. A limit for each mark fails too, since each resume yields a new one. The budget is
  therefore the account's.
- It is sent when a `Join` is admitted. In `Welcome` shed joiners would have it, and with the snapshot it would come after the lease has started.
- A shed join gets an empty mark, so the SDKs infer nothing.

Checking a mark and issuing the next takes 1.8 to 2.0 µs. To compare whole resumes, 800 devices of one server reconnected seven times each. The old and the new version ran side by side, on a busy host.

| CPU seconds in three runs | Server | Devices |
| --- | --- | --- |
| The fixed mark (ebb29fd) | 8.63, 8.48, 8.75 | 10.33, 11.28, 11.22 |
| The issued mark | 8.48, 8.32, 8.54 | 10.21, 11.05, 11.02 |

I also restarted a server in [the flood](overload.md#shedding-in-the-server) at half its size, with the three servers on one core, once with each version. Neither broke P6. Both broke P1, P3 and P5, with
579,000 violations before and 3,900 after; nothing in this change explains that difference, and the host's other load varied. No flood was run with browsers.

## Descriptors

Closing only the silent connections would have moved the problem by one byte: a partial request holds a descriptor for 10 s, and a health check for 60 s. At its limit the listener
now closes every connection that has shown no token, after a delay for its stage. Without those delays, a server with few free descriptors would close each connection for the next.
One scan closes all that are due, so no order is kept.
