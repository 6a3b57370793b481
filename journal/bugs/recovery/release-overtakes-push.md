# The release of a full copy overtook its refused pushes

**Found by** `TestRandomOperationsLoseNoMirroredRecord`, as a link that closed with a protocol error.

**Cause.** A mirror that refuses a push ignores those behind it, until a release empties its copy. The release always took the live lane, and so could pass pushes on the
slow one. The mirror then took those for the start of the refill. By the code, one that begins a segment would even have been applied, and acknowledged in place of another.

**Fix.** The release takes the lane of the pushes in flight, and the first push after it takes that lane too.

**Test.** `TestReleaseOvertakesNoRefusedPush`.
