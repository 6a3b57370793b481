# The Go SDK aborts a slow upload behind nginx

Fixed since: see [the faults of both SDKs](../../decisions/interfaces/sdk-faults.md).

**Found by** a model acting as tester, with a real server, `deploy/nginx.conf` and a rate limit. It is a gap in [an earlier fix](probe-aborts-a-slow-upload.md), and is still open.

**How it showed.** `PublishDirectory` failed after 8 s in 10 of 10 runs, with 500 KiB at 256 kbit/s or 100 KiB at 64 kbit/s. Over HTTP/1.1 all 9 runs passed.
Without nginx it failed after 13 to 18 s, on a link whose queue held about 4 s.

**Cause.** After 3 s without a frame from the server, the SDK sends a ping, which has 5 s and waits behind the body. The earlier fix relies on the server's `WINDOW_UPDATE` frames.
That nginx sends them too rarely is inferred, without a packet capture. The test passes if its server sends them, or if the pings are disabled.

**No fix was tried,** for lack of time. Disabling the pings would keep a dead connection in use. A separate transport for large requests, without pings, would leave those to the probes, whose timeout grows with the size.

**Test.** An expected failure.
