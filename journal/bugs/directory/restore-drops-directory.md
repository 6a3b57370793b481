Superseded in part by [mirror-quorums](../../decisions/failures/mirror-quorums.md).

# A restore went back to an old directory

**Found by** a model tester, on three real servers.

**Symptom.** A server's `directory_file` was read-only, and listed no peer yet. After the documented restore it ran that version, saw no
mirror to wait for, and admitted a banned and a suspended user.

**Cause.** The later versions were only in `data/directory.toml`, which a backup did not have.

**Fix.** A backup carries the installed directory, and `restore` of either release puts it back in `data/`.

**What remains.** A version that was published after the backup is still lost with `data/`, until a peer sends it. Nothing on that machine
has a trace of it. If the backup lists no peer, the symptom is the same, which is a known issue. The server cannot tell that state from
the restore of a server that never had a peer.

**Test.** `TestRestoreKeepsTheInstalledDirectory` in `test/`.
