# Open faults of the pages and the manual

**Found by** a model acting as tester, which used the pages of release 0.4 in Chromium and followed its manual. No change has aimed at these, none has a test, and they were not tried again.

| Steps on the pages | Fault |
| --- | --- |
| Ban a guest with a reason | The reason never reaches the guest, although the dialog says so |
| Remove a guest from an unlocked room | It is locked out, although both screens promise the waiting room |
| Join under a typed name, and download the attendance | The name is empty |
| That user writes to the moderators | The message has the login instead of the roster's name, and no moderator's mark |
| A silenced member writes to other residents | The message is delivered |
| The node of an open My rooms page is lost | No ring arrives until that node returns |
| Reply to a member who has reloaded | "That device has left the call" |
| Reload with a raised hand, or as the chair with unanswered questions | They vanish silently |
| Invite with Ring someone who has been in the room | "Already joined", and no ring |
| Ring while the callee's server is down | It looks like a success |
| Ring, and end the call or ban the caller | The ring goes on |
| Type an announcement after a reply, or a message with the floor | It reaches one resident, or only the moderators |
| Hang up, or be refused | Only a reload leads back to My rooms |
| Enter a name of over 128 bytes, or of invisible characters | It is cut silently, or the link is called damaged |
| Use a small phone, or large text | The search box and the Messages tab are unusable |

| Steps of the manual | Fault |
| --- | --- |
| Install the TypeScript SDK from a git URL | It fails with npm and with pnpm |
| After a restore, read a backend's gap with the events token | `ListRoomEvents` needs the admin token, and cannot select a gap |
| Follow `WatchEvents` | It has no floors, and no further leaves once its server has left the room |
| Raise the first hand | The role is `audience`, not `next` |
| Run `config check` on a file with four mistakes | It names one |
| Compile the guide's snippets with `tsc --strict` | Three errors |
| Follow the guide after `init --behind-proxy` | Three examples name a closed port, and `livekit` rejects the certificate |
| Start with an expired certificate | The log says only `ready` |
