# nginx refused a token of over 8 KiB

**Found by** a model tester, with the shipped `deploy/nginx.conf`.

**Symptom.** A valid token of 12 KB got nginx's page "400 Request Header Or Cookie Too Large".

**Cause.** nginx allows 8 KiB for a header line by default, and the server 16 KiB for a token.

**Fix.** The file sets `large_client_header_buffers`. Operators must add that line to their copy.

**Test.** `TestNginxRecipePassesATokenOfTheGreatestSize` in `test/`.
