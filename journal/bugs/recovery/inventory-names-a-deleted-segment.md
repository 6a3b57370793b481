# A mirror closed a link with "segment has no header"

**Found by** a model tester, as a lead. A model developer reproduced the message in a test.

**Cause.** A mirror lists the segments of an inventory, syncs its disk, and then reads their headers. It sends a second inventory on a link when its copy's completeness changes,
and the owner can delete a superseded segment during that sync. No record was lost, but the link and its other lanes were dialled again.

**Fix.** The mirror drops such an inventory and composes another. A missing header of a segment that it still holds closes the link as before.

**Cost.** One more fsync before that inventory.

**Test.** `TestDeletionOfASegmentDuringTheSyncOfAnInventoryKeepsTheLink`.
