# A roster search missed Greek and Turkish names

**Found by** a model acting as tester.

**How it showed.** `ΝΙΚΟΣ` did not find `Νικος` on the server, and `ibrahim` did not find `İbrahim` in a TypeScript device's whole roster.

**Cause.** Both compared lower case, which depends on the position of a sigma, and differs between Go and JavaScript. TypeScript also ordered pages by UTF-16 and the server by bytes, so paging across a change of view could skip a device.

**Fix.** Both map each code point to upper and then to lower case, and order by code points. Unicode's full case folding was rejected, because it keeps a dot on `İ`. So `ss` still does not find `ß`.

**Tests.** `TestSearchIgnoresCase` and `web/test/unit/roster-queries.test.ts`, with one file of cases.
