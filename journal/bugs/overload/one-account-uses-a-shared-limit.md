# One account used up the limits of devices and links

**Found by** a model acting as tester.

**How it showed.** An account filled `max_device_count` with guests of its own link, and every other join failed. A banned clerk's 64 used links kept the owner from creating one. Knocks and request rates had the same fault.

**Cause.** Each guest had limits of its own, and a link counted until its expiry.

**Fix.** Guests are charged to their link's creator, who gets [a share](../../decisions/interfaces/shares.md) of each limit. Only usable links count.

**Cost.** One to three reads of the link for a guest's request. One account's guests get 72% of `max_device_count`.

**Test.** `TestDeviceShareSchedules`, `TestOnlyUsableLinksCountAndAModeratorHasAShare`, `TestGuestsOfOneSponsorLeaveKnocksForAnother`, `TestOneSponsorLeavesARateForAnother`.
