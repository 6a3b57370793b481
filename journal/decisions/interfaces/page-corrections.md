# Choices in the corrections of the pages

The [faults](../../bugs/pages/page-faults-of-a-first-meeting.md) of a first meeting each had more than one fix.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who refuses a silenced member's message | Both servers, beside the check for moderators | The page: a modified client would pass |
| Who ends a ring | The caller's server, which owns the notice | The caller's page, which may be closed. The callee's server, which need not be in the room |
| How that server sees the end of a call | An attached event that is a current end | A change of the state without a user. That was the first attempt, but a proved exclusion is reported in the same way |
| How My rooms learns the nodes | A device connection that closes after its `Welcome` | A field in `WatchMyRooms`, which changes the protocol and both SDKs. An open connection for each idle page |
| LiveKit's code after the loss of the page's node | Load it while waiting, only on a server of several nodes | Loading it from another node, which `script-src 'self'` forbids. Moving the page, which loses the guest's stored token |
| Messages across a reload | A note with their number | Session storage, which a browser writes to disk for a closed tab |
| A hand across a reload | A note | Raising it again, which would hide that it has lost its position |
| A kicked guest | A new guest from the same link | Letting a kicked guest knock, which changes a rule that every server must apply alike |
| A typed name in the attendance | The suffix "(typed)" | A further column, since the file has the columns of `rollcall history` |
| A git URL for the TypeScript SDK | pnpm with `--allow-build` | A second `package.json` in the root for npm, which would repeat the first. A committed `dist` |
