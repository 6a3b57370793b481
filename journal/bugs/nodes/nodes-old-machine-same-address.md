# A replaced machine that returned took the vote from its successor

**Found by** a model tester, who started the old machine after its address had moved.

**Symptom.** The members changed 209 times in 15 s, and the server did not survive the loss of its leader.

**Cause.** A node was whoever claimed an address last.

**Fix.** Each stream has a random ID, and reports echo the IDs of the streams that their sender has accepted. Only the machine that answers at an address can do so. A stream without
that proof displaces neither a live stream that has it, nor a member with another node ID (`node/streams.go`). This also covers a successor with a copy of the old disk.
An answer on the dialled stream would have been simpler, but earlier releases close a stream on any byte that comes back.

**Cost.** A node with a new disk counts only once the others reach it. A node of an earlier release cannot give the proof, so it may still replace a member that is silent.

**Test.** `TestReplacedMachineDoesNotDisplaceItsSuccessor` fails without the fix.
