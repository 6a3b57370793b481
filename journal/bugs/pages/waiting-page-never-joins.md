# A page that waited for a closed call never joined

**Found by** a model acting as tester.

**How it showed.** An admitted guest waited for the opening, and the chair ended a rehearsal or locked and unlocked the room. The page then neither joined nor knocked.

**Cause.** A lobby stops asking after a final refusal, and the page ignored the preview's error.

**Fix.** A final refusal ends the wait. The page joins again, and so knocks, waits or shows that refusal.

**Test.** "a guest who waits for the opening knocks again after a rehearsal has ended its admission".
