# A panic restarts the core, and its suspects are refused

**Problem.** Once [a panic stops the core](../../bugs/recovery/panic-commits-a-partial-write.md), a client that repeats its request restarts it every second. So does a peer that sends an event again on each new link.

**Decision.** The process keeps a count of panics for each caller and kind of input. From the second one, that input is refused for a minute, and twice as long after each further panic. A caller that never stops causes 12 restarts on the first day.

A panic during a finalisation or a timer has no input of its own. It counts against each user with input in the open batch.

| Rejected | Why |
| --- | --- |
| Refuse by a hash of the request | A caller varies one field. |
| Refuse the method for everybody | One account could turn off `BanUser`. |
| Refuse after the first panic | A panic from the old core's state would lock out whoever met it, such as a chair. |
| Suspect the peers of the open batch too | Busy peers are in every batch, so one user's request would cut them all off. |
| Exit the process | Every device reconnects, and the count is lost. |

**What remains.**

- A read of the store within a task applies the writes before it, together with their mirror record. Those can survive the panic, exactly as they can survive `kill -9` at that point. Discarding them needs a transaction over the whole batch on every read path.
- A panic that a timer or stored data causes by itself, or that a peer's input causes only at the finalisation, still repeats each second.
- Each node counts for itself, and each further account gets its own two restarts.
