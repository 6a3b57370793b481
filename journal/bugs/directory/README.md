# Bugs: the directory, server keys and duplicate servers

- [`roster --compare` failed for good after a revocation](comparison-awaits-a-revoked-server.md)
- [A directory from `directory_file` got no copy](directory-from-file-has-no-copy.md)
- [A refused directory closed the link to the peer that ran it](directory-omission-flaps-links.md)
- [A later directory that omitted a revocation was installed](directory-omits-a-revocation.md)
- [Concurrent identity fetches muted a sender](identity-requests.md)
- [The old copy of a moved server removed live members](old-copy-events.md)
- [Nodes that were once stopped as a duplicate never served again](permanent-duplicate-proof.md)
- [`directory publish` on a stopped duplicate had no effect](publish-on-a-stopped-duplicate.md)
- [A restore went back to an old directory](restore-drops-directory.md)
- [A restore forgot a revocation that a later directory omits](restore-forgets-a-retained-revocation.md)
- [A stolen key signs room events after its rotation](retired-key-signs-events.md)
- [A room whose last members were on a revoked server could not be entered](room-of-a-revoked-server.md)
- [A thief's directory could block the new authority's edits](thief-blocks-directory-edits.md)
- [After a short hang, the old site and its standby both served](lost-proof-keeps-two-copies.md)
- [An old site kept serving after its standby had rotated the key](old-site-serves-after-a-rotation.md)
