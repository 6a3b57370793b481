# A server without TLS accepted no gRPC

**Found by** a model tester, with `curl` against a server from `init --behind-proxy`.

**Symptom.** The server closed a connection that began with the preface of HTTP/2.

**Cause.** `net/http` serves HTTP/2 without TLS only on request.

**Fix.** The gateway enables it when it has no certificate.

**Test.** `TestGRPCWorksWithoutTLS` in `internal/gateway`.
