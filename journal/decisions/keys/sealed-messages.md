# Sealed messages

## Problem

A listener had only its application data, which every server reads and stores. A hall needs 2,000 private votes within seconds, from devices with
summary rosters, and none of them may delay a key. Only the chosen design was built.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who the recipients are | A moderator flag in each roster entry. A summary would still lack a named listener, and a moderator's summary the voter | One query before each message, and the sender's entry with each delivery. That costs a round trip to the home server, and the roster nothing |
| Reliability | The keys' retention, holds and reports. Messages would share their bounds, and a server's report proves nothing | Servers drop freely. The sender repeats until the recipient's sealed receipt arrives |
| Between servers | The key lane with a fixed byte rate, which fills any link that is slower than the rate | A lane behind keys and history, limited to half of the link's window |
| To the device | Writing whatever the socket takes. 400 KB of votes would stand a second before a key at 3.3 Mbit/s | Two unacknowledged deliveries of 16 KiB |
| Replays | A window of sequence numbers, which a sender's messages to others would move | The 256 greatest that were seen from each sender, for the whole membership |

Receipts are exempt from the device's window. With them inside it, a handler that replies to a message would wait for a receipt that waits for the handler.

A query lets the home server name recipients that the roster lacks, which no safety code would show. So the SDKs accept only listed peers, unless they have a summary.

Between the nodes of one server, messages share a connection with keys. Only the members' rate limits bound that.

## Result

`TestVotesOfAHallArriveBehindKeys`, in simulated time: 2,000 residents on three servers vote at one instant to two devices of a moderator. The servers' links and the
chair's have 3.3 Mbit/s. All receipts were back after 1.15 s. A speaker who joined at that instant was decrypted after 203 ms, against 183 ms without votes.

On three real servers and three shared cores, 2,000 TypeScript devices and their moderator in one Node process took 2.4, 2.1 and 2.6 s for the same vote, and every message was delivered.
