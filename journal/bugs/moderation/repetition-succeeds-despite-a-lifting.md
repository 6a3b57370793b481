# A repeated restriction succeeded although a cut-off server had lifted it

**Found by** a model, as a known issue. `TestStageClockSchedules` showed the case of the floor.

**How it showed.** A ban was not saved, reached a server behind a one-way cut, and was lifted there. Its repetition succeeded once other mirrors had returned, and the user joined after the heal.
A repeated silence or `TakeFloor` lost in the same way to a floor behind any cut.

**Cause.** A repetition wrote nothing unless a server was known to have the first write. And a grant, unlike a control event, loses to a later concurrent one.

**Fix.** Before a repetition succeeds, it queries each server that has had a link since the write, or for a grant each server of the room. It writes again unless all answer.
A server with a new link gets two queries, since it drops one while it starts: with one, `TestRepetitionWritesNothingInARoomOfSeveralServers` failed.

**Cost.** Such a success takes one more commit and round trip, or 2 to 4 s and a second write if a server stays silent. An unsaved repetition [still writes nothing](../../../test/known-issues/repetition-behind-a-one-way-cut).

**Tests.** `TestSuccessfulRepetitionOverridesAnUnbanBehindAOneWayCut` and `TestSuccessfulRepetitionOverridesAFloorBehindACut`.
