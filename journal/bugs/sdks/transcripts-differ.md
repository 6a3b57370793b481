# The SDKs answered the same transcripts differently

**Found by** a model acting as tester. Of the first 74 [transcripts](../../../client/testdata/transcripts/README.md), 11 differed. Five were [the order of updates](go-updates-lose-their-order.md).
Two further causes came from reading both SDKs, and one from random transcripts.

| SDK | How it showed | Cause and fix | Transcript |
| --- | --- | --- | --- |
| Go | A raise during a reconnection was marked as a repetition, which a server may ignore | It was queued on the closed connection. An update now waits for an open one | A raise without a connection is no repetition |
| Go | `StartSpeaking` succeeded during a hang-up, although nothing could be sent | The wait did not check for it | A hang-up silences at once, and fails a start |
| Go | The queue of hands stayed visible during a hang-up | Likewise | A hang-up empties the queue, and fails a raise |
| Go | An `Update` to a sender returned before its key was delivered, if a later one was acknowledged (P5) | It now waits for the latest acknowledged entry | An update to a sender waits for its key although a later one is acknowledged |
| TypeScript | The loss of the floor failed a `prepareToSpeak` that the role "next" permits | All callers shared one promise. Each now has its own | The loss of the floor fails only the start of two waiting calls |
| TypeScript | A start that a stop had overtaken still skipped the wait for the first key | That now follows the running starts, as in Go | A stop overtakes a start |
| TypeScript | A start took the entry from before an acknowledged update to a listener for its answer | Both SDKs now wait until that update has reached the entry, or the next is acknowledged | The entry from before an update to a listener does not answer a start |
| Both | A start that an update to a listener followed failed at different times | It now fails at once | An update to a listener follows a start |
| TypeScript | `watchMyRooms` emitted the end of a ring after its final error | The error now closes the watch | A final error ends the rooms and their rings |

**Cost.** In TypeScript, an update to a listener now resolves only once the own entry has changed, as in Go.

**What remains.** After the fixes, 2 of 3,000 random transcripts differed: an acknowledged update whose entry changes during a hang-up succeeds in Go, and fails in TypeScript.
