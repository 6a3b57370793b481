# The refusal of an oversized or malformed request lacked its code

**Found by** a model acting as tester.

**How it showed.** A body above the limit got status 429 without details, so a client could not tell `TOO_LARGE` from `RATE_LIMITED`, which it must retry. Malformed JSON got 400 without details.

**Cause.** Connect writes these refusals before any interceptor runs.

**Fix.** `addErrorDetails` buffers a response with either status, and adds the detail if it has none. That covers the unary requests of the Connect protocol. In gRPC and in streams, these refusals have only their Connect code.

**Cost.** One small allocation for each request. It was not timed.

**Test.** `TestRequestSizeLimits`.
