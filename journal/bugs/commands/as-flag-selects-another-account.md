# `--as` and `token` selected another account for an unescaped name

**Found by** a model acting as tester.

**How it showed.** `room list --as @zoë:north.example` omitted the rooms of the OIDC user `zoë`, and exited 0.

**Cause.** The typed name became the token's subject, which is another account than `@zo=c3=ab:north.example`.

**Fix.** Such a name selects the account that has rooms, the unescaped one first. If neither has any, it selects the escaped one if OIDC is configured.
Deciding by the configuration alone failed the script, whose server has its provider from the environment. Always escaping was rejected, because it would cut a user of local tokens off from its rooms.

**Cost.** For such a name and with OIDC configured, the command needs the server on its machine to be ready.

**Test.** `TestAsSelectsTheAccountOfAnUnescapedName`.
