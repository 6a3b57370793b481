# A refused directory closed the link to the peer that ran it

**Found by** a model tester.

**How it showed.** A peer of the previous release accepted a directory that omitted a revocation and added a server. The new release refused that file, and
closed the link with `bad event signature` at each event of the added server.

**Cause.** [The refusal](directory-omits-a-revocation.md) was silent, so the peer assumed that its keys were known.

**Fix.** A file from a peer or another node is installed, and the servers, keys and revocations that it omits stay in force. A retired key does not become
current again. The replaced file stays in `data/`, so a restart has the same result. An operator's file is still refused. Keeping the refused keys only for
verification was rejected by reasoning: a rotated key must authenticate links, and third servers need the file too.

**Cost.** Servers exchange only their newest file, and a backup has only that one. A server that never had the lost version therefore lacks its edit until the
authority repeats it, as in the previous release.

**Test.** `TestPeersDirectoryIsInstalledWithWhatItOmits` in `internal/directory`. It replaces the assertion that `Install` refuses such a file.
