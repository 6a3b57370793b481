# In Node, a garbage collection disabled the timeout of `watchRosters`

**Found by** a model tester, who paused a server under a Node application that allocated memory.

**How it showed.** The stream neither delivered nor failed, so an SFU kept its old roster and never failed over.

**Cause.** The timeout only aborted the `fetch`. Connect passes `redirect: "error"`, and with it Node 20 loses an abort once a collection has run after
the headers. The `timeoutMs` of a request whose body stalled was lost in the same way.

**Fix.** Each wait for a response's bytes observes the abort signal itself, and an abort cancels the body's reader, which closes the connection.

**Cost.** Every response's body passes through one more stream.

**Tests.** The two that collect garbage in `web/test/unit/services.test.ts`.
