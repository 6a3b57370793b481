# A misspelt JSON field was ignored

**Found by** a model tester, with `curl` against a real server.

**Symptom.** `SetAccess` with `"IsDenied": true` lifted a suspension, and with `"deviceID"` suspended the whole account. Both returned 200.

**Cause.** Connect's JSON codec discards unknown fields and enum names, and here the zero values are destructive.

**Fix.** `strictJSONCodec` replaces it for both JSON content types, and its error names the field. Binary protobuf is unchanged, because
generated code makes no typing errors, and peers of different releases rely on unknown fields being skipped. So are the device protocol's frames.

**Cost.** A JSON client that sends a field which its server lacks now gets 400.

**Test.** `TestUnknownJSONNameIsRefused` in `internal/gateway`.
