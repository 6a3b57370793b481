# The simulation and the checker kept copies that a fault had destroyed

**Found by** a model acting as tester.

| Fault | Fix | Test |
| --- | --- | --- |
| The simulated network delivered the rest of a closed connection after its host's power loss, if a cut or a cap had held it. Only the death of a process leaves that with the kernel | A power loss drops it | `TestClosedConnectionSurvivesOnlyACrash` |
| The checker took a server that had shown a leave for a copy of it, although a rollback had taken it to between the join and that leave. Seed 14 of `TestMultiDiskSchedules` then broke `event_not_durable` | The server must also have kept what its disk had when it showed the event | `TestServerThatIsRolledBackHasNoCopyOfALeaveThatItHasShown` |
| Virtual time stood still in about 1 run of 15 that closed a store just after opening it: Pebble holds a mutex during the fsync of a close | That fsync is not delayed, like that of a rotation | `TestStartWaitsForAFailingPageFile` |
