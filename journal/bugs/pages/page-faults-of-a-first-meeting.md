# Faults of the pages in a first meeting

**Found by** a model acting as tester, which used the pages of release 0.4 in Chromium. The last four rows are leads from public reports on other products.

| Steps | Fault | Cause | Now |
| --- | --- | --- | --- |
| Remove a guest from the room | It was locked out for good | A kicked guest is no attendee, and can have no invite | The page offers only Remove from call, which leads to the waiting room. The page of a guest whom a command has kicked redeems its link again |
| Download the attendance | A typed name was empty | The export read only the token's name | It has the typed name with "(typed)", or the login |
| Write to the moderators, or reply | The login, and no moderator's mark | A message's sender has no application data | The page looks the sender up in the roster |
| A silenced member writes to a resident | Delivered | No server checked the role | The sender's server refuses the query for recipients, and both servers drop a sealed message |
| The node of My rooms is lost | No ring | The page knew one URL | It reads the nodes from a short device connection, and opens a room on a node that answers |
| Reply to a member who has reloaded | "That device has left the call" | The page kept the membership ID | It resolves the user and device at each send |
| Reload with a raised hand, or with messages | They vanished silently | Neither outlives a page | A note says so, also for a hand that a rejoin has lowered |
| Ring a member | "Already joined" | The page only invited | It calls `RingUser` |
| Ring while the callee's server is down | It looked like a success | `is_delivered` was ignored | "Could not ring" |
| End the call, or ban the caller | The ring went on | Only its callee and its timer ended a ring | The caller's server deletes it |
| Type after a reply, or with the floor | It reached one resident, or the moderators | The page's own selections stayed like the user's | A reply addresses one message, and the floor restores the user's selection |
| Hang up, or be refused | No way back | | The notice links to My rooms |
| A name of over 128 bytes, or an invisible one | Cut silently, or "This link is damaged" | The input counted characters | It names the fault before the request |
| A small phone, or large text | The search box and a tab were unusable | Rows did not wrap, and the root font had a fixed size | They wrap, and the page scrolls if it must |
| Redeem a single-use link 12 to 24 hours early | The page discarded the only token | It replaces a token that could expire in a meeting | It keeps the old one if the link is used up |
| Ring from a browser with a slow clock | Refused | `ring_until` is a time | `RingUser` takes a duration |
| Suspend the creator of a `direct` link | The link went on admitting, and the creator could not revoke it | The check of a link ignored access rules | It is refused until the reinstatement |
| Block the site's storage | None: the page says to allow it | | |

The reason of a guest's ban reaches the guest, and the ban is listed after a reload. [Making that ban a control event](../../../docs/rooms.md#guests) had fixed both.

**Cost.** An open My rooms page makes one device connection every 5 minutes. A reply to a listener outside a summary costs one roster query. A control event that can end a right costs one map lookup.

**What remains.** A moderator has no reserved capacity, so another user can take the membership of a chair who reloads in a call at `max_call_size`. The tools work outside the call.
`room transfer --as` fails for a suspended owner, whom the operator must reinstate for it. A guest's token still ends after 24 hours. All three are by reading.

**Tests.** `hall-members.test.ts`, `rings.test.ts` and `nodes.test.ts` in `web/test/pages`. `TestSilencedMemberWritesOnlyToModerators`,
`TestRingEndsWithTheCallAndWithItsCallersRight` and `TestLinkAdmitsNobodyWhileItsCreatorIsSuspended` in the simulation.
