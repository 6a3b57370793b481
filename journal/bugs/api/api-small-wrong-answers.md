# Small wrong answers of the API and the commands

**Found by** a model tester, on a real server. The last two were leads, which their tests reproduced.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `ListRooms` gave a later name as `initial_name`. | It reads five events, and an unnamed room began with four. | A new room always has a name event. An unnamed room of an earlier release is still affected if its fifth event is a rename. | `TestLaterNameIsNotListedAsTheInitialName` |
| `is_restricted` was false with a `view`. | Only the default view set it. | Every view does. | `TestEveryRoomViewSaysWhetherItIsRestricted` |
| `room power 050` set level 40. | Kong reads a leading zero as octal, in ports too. | Every integer argument is decimal. | `TestIntegerWithALeadingZeroIsDecimal` |
| `token > /dev/full` exited 0. | `printLine` dropped its error. | The first one fails the command. | `TestLostOutputFailsTheCommand` |
| The 501st power level was `INVALID_ARGUMENT`. | Only the event's format had that limit. | It is a documented `LIMIT_EXCEEDED`. | `TestLevelThatCannotBeSetIsRefusedWithItsCause` |
| Level 0 for the creator returned 200. | Level 0 lists nobody, so no rule saw the creator. | `SetPowerLevel` refuses that target. | The same |
| `config check` accepted one port for two listeners. | Only `init` compared them. | The validation compares all four. | `TestCheckRefusesOnePortForTwoListeners` |

## Ruled out

A repeated `CreateRoom` makes a second room, and a repeated `LeaveRoom` or `UnbanUser` is refused. Each answer is true of its own request,
and no request has an ID by which a server could recognise a repetition. `docs/api.md` says what a caller may conclude after a 503.
