# Bugs: the API, its streams and tokens

- [The API's documentation promised an order of writes across servers](abandoned-write-on-another-server.md)
- [An abandoned write was admitted first and executed last](abandoned-write-races-at-the-heal.md)
- [A ban missed a user whose claim looks like an escape sequence](api-ban-misses-unescaped-id.md)
- [A server that entered a room admitted joins to a full call](api-call-size-exceeded-on-entry.md)
- [A device's dead connection blocked its resume](api-connection-limit-ends-membership.md)
- [A room's creator could use up the reserve for leaves](api-creator-quota-blocks-leave.md)
- [A critical alert fired for a healthy peer](api-false-renewal-alert.md)
- [A misspelt JSON field was ignored](api-json-typo-applied.md)
- [A restart during an outage of the OIDC provider ended its users' calls](api-known-K22.md)
- [nginx refused a token of over 8 KiB](api-nginx-large-token.md)
- [A server without TLS accepted no gRPC](api-no-grpc-without-tls.md)
- [One account took a server to 670 MiB](api-one-account-exhausts-memory.md)
- [A request was refused with 403, and applied](api-refused-but-applied.md)
- [Small wrong answers of the API and the commands](api-small-wrong-answers.md)
- [A failed unban ran at the heal, and undid a later ban](failed-write-runs-at-the-heal.md)
- [gRPC and gRPC-Web ignored a write's epoch](grpc-ignores-write-epoch.md)
- [The write epoch's metadata failed the CORS preflight](grpc-web-epoch-fails-cors.md)
- [`WatchRosters` reported live members as removed](history-false-leave-in-watch.md)
- [Whoever knew a program's client ID could block its writes](known-client-id-blocks-writes.md)
- [A token under a new OIDC key was refused for good during a fetch](new-oidc-key-refused-during-a-fetch.md)
- [A page token restarted a listing silently](page-token-restarts-a-listing.md)
- [A member read hidden events from page tokens](page-token-reveals-hidden-events.md)
- [GetRoster omitted live members after a restart](partial-roster-reads.md)
- [A suspended user's refused write ran after a restart](refused-write-runs-after-a-restart.md)
- [A token under a replaced key still joined calls](replaced-token-key-joins.md)
- [A browser's resent write raised no epoch if it got status 429](resent-write-raises-no-epoch.md)
- [An error document from the OIDC provider erased the cached keys](specs-jwks-error-drops-keys.md)
- [`WatchRosters` hung for ever on a silent node](specs-watch-stream-hangs.md)
- [Two token refusals 20 s apart ended a call](token-refusals-across-an-outage.md)
- [`WatchRosters` sent keep-alives while its disk hung](watch-hides-a-hung-disk.md)
- [The first `WatchRosters` response omitted remote members of a loading room](watch-omits-members-of-loading-room.md)
- [`WatchRosters` reported live members as expired, and a silent one as absent](watch-reports-expiries-and-absences.md)
- [An abandoned write undid a change under another token](write-epoch-misses-later-changes.md)
- [A token with the algorithm `Ed25519` was refused](oidc-refuses-ed25519.md)
- [The refusal of an oversized or malformed request lacked its code](decoding-refusal-lacks-its-code.md)
