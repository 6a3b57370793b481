# On a device whose clock was a day fast, a reload lost the guest

**Found by** a model acting as tester, who shifted `Date.now` in the page.

**How it showed.** An admitted guest reloaded, was asked for a name, and had to be admitted again.

**Cause.** The page compared the server's expiry of the token with the device's clock. The list of guest links did the same for "Expired".

**Fix.** The page reads the server's clock from a `Date` header, beside the request, and converts the expiry. A clock that is set forward after that still ends the token early.

**Test.** `web/test/pages/hall-recovery.test.ts`.
