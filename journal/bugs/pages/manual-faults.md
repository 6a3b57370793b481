# Faults of the manual

**Found by** a model acting as tester, which followed the manual of release 0.4.

| Steps | Fault | Now | Test |
| --- | --- | --- | --- |
| Install the TypeScript SDK from a git URL | pnpm refused to build it | The guide allows the build of one commit. pnpm 12 does not accept the package's name alone | `web/test/node/package.test.ts` runs the guide's commands, also for the tarball |
| Compile the snippets with `tsc --strict` | Three errors, and missing imports | They compile, and those that control the microphone run | The same file, `mute.test.ts`, `livekit-example.test.ts`, `TestAnotherModuleRunsExampleFromGitURL` |
| Run `config check` on several mistakes | It named one, since the decoder stops there | It decodes again without each faulty expression | `TestErrorNamesEachMistake` |
| Serve an expired certificate | The log said only `ready` | The health check `certificate` | `TestLogAndStatusReportAnExpiredCertificate` |
| Read a backend's gap after a restore | `ListRoomEvents` needs the admin token, and selects no gap | The manual says so, and gives the steps | |
| Follow `WatchEvents` | No floors, and no leaves after its server has left the room | The manual says so. Silences are in the stream | |
| Raise the first hand | The role is `audience`, not `next` | The manual says that a moderator's request gives the role. Otherwise anyone could send keys to the whole call | |
| Follow the guide after `init --behind-proxy` | Three examples named a closed port, and `livekit` refused the certificate | Each has the proxy's URL, and `--ca-file` is documented | |

The last four would need new features, so only the text has changed.
