# A rejoin survived a kick that a peer returned late

**Found by** a model tester, on four real servers.

**How it showed.** A lease fired, the user was kicked and joined the room again, and the server lost its disk. The device rejoined before a peer returned those events, and stayed in the call.

**Cause.** A live rejoin was checked against later ends of the call and removals from it, but not against exits from the room. The resolved state had the user as joined.

**Fix.** A rejoin ends if its user has a leave, or an authorized kick or ban, that precedes neither its entry nor its predecessor's. That includes one that lost to the room join which the rejoin itself wrote.

**Cost.** A kick from the other side of a cut ends a rejoin even if it was earlier than the first join and has been reversed. The user must then join by hand.

**Test.** `TestDecisionThatAPeerReturnsLateEndsARejoin`.
