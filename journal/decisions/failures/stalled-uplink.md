# The server's writes hid a stalled uplink

**Problem.** In one run of `peak`, a joiner lacked one sender's key for about 12 s. Its load machine lost many packets, and no fault was planned.

**Wrong guess.** The edge loses a key or a wake-up when a device stalls or reconnects around a join. In 1,601 seeds of the schedule of `TestDeviceStallSchedules`,
every key arrived within 1.1 s of the last fault.

**Reproduction.** One connection of the sender delivers nothing to the server. The joiner asks for the key 1, 2 and 4 s apart, the edge writes each request to the sender, and the sender
takes those bytes for answers to its keep-alives. So it redials late: the first frame decrypted after up to 13.8 s. The run kept no trace of the connection, so this cause is inferred.

| Option | Result |
| --- | --- |
| A request causes no write to a sender whose keep-alive is overdue | Built first, and deleted. It held in a quiet call, but in a busy one rosters and keys hid the stall for the whole lease |
| No write at all to such a device | Not built: a device with gaps in its keep-alives is still owed rosters and keys |
| Frames state the last keep-alive that the node has read | Not built. A keep-alive behind a large bundle on a slow uplink would count as lost, and the redial would send that bundle again |
| A frame says that it is *unsolicited*: it answers no keep-alive, and the node has received no byte for 1 s | Chosen. The keep-alive's timeout runs on through such frames, by the time of their writing, so a slow downlink causes no redial. Media decrypts within 10 s at every rate and phase tested. It costs 2 bytes in such a frame |

SDKs of release 0.3 ignore the flag, and behave as they did.
