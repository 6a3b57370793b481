# A lost join split an empty room

**Found by** a model tester, on real servers. A new server entered an empty room, and the link failed between the answer and the join. The answering server never learnt of the join.

**Cause.** `ConfirmBootstrap` ended the bootstrap at once if the new server was the only participant, so the join was pushed only once.

**Fix.** The entering server awaits the watermarks of each former server that replied, on every new link. The room stays active meanwhile, and a start asks the former servers of every active room, so this needs
no new row in the store. The answering server in turn treats a guest whose link failed like a former server, and admits nobody to the empty room until it has heard it.

**Cost.** That of the [split](core-empty-room-split.md). The answering server forgets the guest when it restarts. It can then admit users during the rest of the cut, as in any partition, and the copies merge at the heal.

**Test.** `TestJoinOfAnEmptyRoomSurvivesALostPush` in `internal/core`.
