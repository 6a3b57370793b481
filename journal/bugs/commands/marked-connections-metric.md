# The counter of marked connections included those without a mark

**Found by** the browser test `resume-mark.test.ts`: the counter rose for a page that could not resolve its marked subdomain. No release had the bug.

**Cause.** [Priority by source address](../overload/unmarked-device-in-overload.md) set the same flag as a valid mark. An operator would have read a broken wildcard domain as working.

**Fix.** `rollcall_gateway_marked_connections_total` counts only connections that showed a mark. Admission is unchanged, so it costs nothing.

**Tests.** That browser test, unchanged, and `TestPriorityByAddressIsNotCountedAsAMarkedConnection` in `internal/gateway`.
