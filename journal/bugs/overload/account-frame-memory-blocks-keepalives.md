# An account's dead connections blocked the keys of its healthy device

**Found by** a model tester.

**How it showed.** Four connections of an account went silent within a fragmented frame. A large key frame of a fifth, and the keep-alives behind it, were not
read for over 36 s.

**Cause.** [The account's 8 MiB](../api/api-one-account-exhausts-memory.md) stayed reserved until the idle timeout, and a wait for them outlived its own connection.

**Fix.** A connection is closed if no byte of its large frame has arrived for 2 s while another frame of the account waits. A wait ends when its connection
closes. Reserving only the bytes received was rejected by reasoning: healthy frames could then wait for each other for ever, and a few more dead connections
would fill the memory anyway.

**Cost.** A live device whose network stalls for 2 s at that moment must resume. Dead connections that are still waiting themselves take 2 s for each four.

**Test.** `TestStalledFramesYieldToAnotherFrameOfTheAccount` and `TestSlowFramesKeepTheirMemoryAndAWaitEndsWithItsConnection` in `internal/gateway`.
