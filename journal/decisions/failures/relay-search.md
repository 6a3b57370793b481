# Finding a relay without a dial storm

## Problem

After a cut, perhaps one server in 100 reaches both ends, and it may share no room with them. It must be found
within about 5 s. But a dead peer looks exactly like a cut one, and may stay dead for days.

## Options

- **Try relayed dials through every server.** Rejected by arithmetic: 99 peers of a dead server × 98 candidates
  is 9,700 TLS handshakes, and as many dials of the dead server, per attempt.
- **Try a few candidates a second.** Rejected: three a second needs 33 s for 98.
- **Ask over links, and dial only a relay that has offered.** Chosen. A query makes the asked server want a
  direct link with the target, so all askers share its one dial a second. If the existing links give no offer
  in 1 s, the asker links to everyone. Without that second stage, the 1-in-100 test fails.

The search starts at 1.75 s of silence, so offers are at hand when the link is declared dead at 3 s. From the
cut, in virtual time at 40 ms: 3.3 s with an existing link to the relay, and 3.5 s for 1 in 100 with none. The
first measurements read 2.3 s and 2.5 s, only because the test cut the path a second after the last heartbeat.
Two hops of 490 ms take 8.8 s, close to the 10 s allowance.

The price is that one dead server makes the federation hold links between all pairs. That is 0.7% of a core
and 2.6 MiB per server at 100 servers, before the queries, which replace heartbeats.

## A connection per relayed link

Tunnelling inside existing links would save several round trips, but needs flow control per tunnel, and puts
other servers' keys in the relay's own lanes. Separate sockets get isolation and backpressure from TCP.

## Migration instead of replacement

Replacing a relayed link with a direct one loses the messages in flight, and makes both servers synchronise
again. A link is a stream of frames, so each side instead ends the old connection with a switch frame and goes
on in the new one. Key rotation uses the same step, which saved a separate re-authentication message. With
migration disabled, the rotation tests fail.

## One link per pair

"The lower name's dial wins" needs a timer for when only the other side dials. Instead the lower name judges
every connection, whoever dialled. The dialer is up after 3 round trips in both cases. Going up after 2, before
the verdict, would turn each simultaneous dial into a link that comes up and goes down.
