Superseded in part by [unmuting](../../decisions/keys/unmuting.md): `StartSpeaking` encrypts at once, and receivers hold its first frames.

# A listener that became a sender encrypted before anyone had its key

**Found by** a model tester, whose own checker saw frames fail after each such `Update`.

**Symptom.** The first 130 ms of a speaker's turn did not decrypt at a round trip of 150 ms, and the first 1.1 s during a failover.

**Cause.** A listener has no key, so its first generation became current at once. That suits a joiner, for which P5 allows 10 s.

**Fix.** Both SDKs ask for urgent delivery reports for that key. Until all have arrived, or for at most 4.75 s, the device still counts as a listener: the
update does not return, and no frame is encrypted and no key exported. The key ring's decisions are unchanged, so its transcripts are too.

**Cost.** The update takes one more round trip to the furthest member, and up to 4.75 s while a member is silent. Each member writes one
acknowledgement.

**Tests.** `client/first_key_test.go` and `web/test/unit/first-key.test.ts`.
