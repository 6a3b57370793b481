# Conflicting settings in two letter cases passed `config check`

**Found by** a model tester.

**How it showed.** As a lead. With `[Retention]` and `[retention]`, the later value won without a word.

**Cause.** The decoder ignores letter case, and the search for repeated tables did not.

**Fix.** Both ignore it. A key that one table has in two spellings is refused too.

**Cost.** None.

**Test.** Two cases of the table of errors in `internal/config/config_test.go`.
