# An admitted guest was refused after its server had left the room

**Found by** a model acting as tester.

**How it showed.** The link's creator was its server's last member, and left. The join of a guest whom the owner had admitted failed.

**Cause.** The server that answered the bootstrap looked for a link and an admission that only the guest's server stores.

**Fix.** It authorises the server user for a guest whom its state does not exclude.

**Cost.** None.

**Test.** `TestAdmittedGuestEntersAfterItsServerHasLeft`.
