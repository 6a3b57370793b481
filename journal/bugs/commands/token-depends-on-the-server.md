# `token` waited for a paused server, and guessed the account of a stopped one

**Found by** a model acting as tester, in the review of [the fix of `--as`](as-flag-selects-another-account.md).

**How it showed.** Without OIDC, `token zoë` took 30 s while the server was paused, although release 0.4 reads only files. With a provider in the server's environment, it printed a token of `@zo=c3=ab` while the server ran,
and one of `@zoë` after its stop. Both exited 0.

**Cause.** The command always asked the server, and ignored a failure unless its own configuration had a provider.

**Fix.** It asks only if the configuration has a provider or the data directory has a provider's saved keys, and then fails if the server does not answer.

**Cost.** After the removal of a provider, such a name needs the running server until `oidc-keys.json` is deleted.

**Test.** `TestAccountSelectionAsksOnlyAServerThatMayHaveAProvider`.
