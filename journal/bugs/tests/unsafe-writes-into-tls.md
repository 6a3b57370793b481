# The gateway wrote private fields of `tls.Conn`

**Found by** a model acting as reviewer. No failure was seen.

**Cause.** To free idle connections' input buffers, the gateway replaced three private fields through `unsafe`, and pooled their memory. It checked the fields' names and types, but
not their meaning. A Go release that kept a reference to such a buffer would have mixed two connections' input.

**Fix.** The code and its test are deleted. The remaining uses of `unsafe` touch no other package's state: arguments of system calls in `platform/tcp` and `platform/clock`, and the own pages of `platform/paged`.
Nothing uses `go:linkname` or `reflect.NewAt`.

**Cost.** [4.2 KB for each device](../../decisions/speed/device-memory.md#the-tls-buffers-are-no-longer-lent), and 15 KB for a sender in a call of 800.

**Test.** `TestOnlyPlatformPackagesImportUnsafe` in `test/layout`.
