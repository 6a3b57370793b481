# A report passed promises that it had not checked

**Found by** a model acting as reviewer.

**How it showed.** Every scenario in CI ended with `PASS` and zero checks of P9, while the README said that each run checks nine promises.

**Cause.** The verdict looked only at violations. No scenario had guests, and the driver could not play a stage.

**Fix.** The verdict names the checked promises, and lists the others as `NOT CHECKED`. A host without a checker prints no `PASS`.
With `has_stage`, a speaker gets the floor, loses it, and 10 s later sends a frame that it encrypted before. Receivers still hold that key, so only the stage stops them.
That replaces a modified SDK, which on real processes would need a proxy inside TLS. `town-hall-short` runs in CI, which requires judged frames. With the request that takes the floor omitted, 52 of its 56 frames were violations.

**Violations seen.** The first run of `town-hall`, on three saturated cores, had 5 of `P5.frame_undecryptable`. By the times of the script, the driver took the floor while receivers still held that speaker's only frame.
The floor now outlasts a speech by 5 s.

**Cost.** A tenth of a core in CI, beside the other light scenarios.

**Test.** `TestSummaryPassesOnlyThePromisesThatWereChecked` and `TestScenarioWithAStageChecksEachFormerSpeaker`.
