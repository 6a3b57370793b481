# A backlog of events doubled the queue of a thin link at each drain

**Found by** a model acting as tester: `TestServerThatIsSlowerThanAPeersUpdatesKeepsThePromises/link` failed once, because a banned device still decrypted after 5 s. It was in no release.

**How it showed.** On a link of 70 KB/s with a round trip of 40 ms, the sender's switch of keys took 0.8 to 4.2 s in 16 runs. It waited for a delivery report behind a queue of about 3 s on the path.
Nothing bounded that queue, so a longer load would have delayed bans and events beyond P1 and P4.

**Cause.** A window drains to measure the empty path. The events lane was exempt, so its own queue counted as the path. The baseline rose to 0.40, 0.89 and 1.85 s within a minute, and the window with it.
My first guess was that the test's 5 s were too strict for a sender that switches after at most 4.75 s. The times of the reports disproved it.

**Fix.** Events drain too, to a reserve of their own. The baseline then stayed at 0.12 to 0.17 s, and the lockout took under 0.1 s in 5 of 5 runs.

**Cost.** On a link with lasting delay, a burst of over 4 KiB of events waits for one more round trip, at most once in 32. A modelled link still carries over 95% of its rate.

**Test.** `TestBacklogOfEventsDoesNotLengthenItsOwnQueue`.
