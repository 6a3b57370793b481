# A second removal undid that of another device

**Found by** a model tester, on two real servers.

**How it showed.** A moderator removed an offline phone during a short cut, in which its lease fired. After the heal she removed the same user's laptop. The phone then
rejoined by itself, and decrypted her frames.

**Cause.** A removal replaces that moderator's previous removal of the user, and repeated only the memberships that were still in the roster. The phone had left with
`LEASE_EXPIRED`, so nothing named it any more.

**Fix.** A removal repeats the memberships of the one that it replaces, up to the latest 1,024. It works whichever release the user's server has.

**Rejected.** A tombstone on the user's server: that server can get both removals at once, and the state then never has the first.

**Cost.** 8 bytes for each membership of that user that the moderator has removed before, so one more unit of the quota for each 128. A moderator's server of release 0.2 still omits them.

**Test.** `TestRemovalOfASecondDeviceKeepsTheFirstOneOut`.
