# Review of the request window

A model that wrote none of the changes read the edges' queues, the priority of late peers and the limit on a commit, and ran real processes on three cores.

## Found

- [A starved server refused a moderator's connections](../../bugs/overload/moderator-waits-among-joiners.md). Fixed.
- [One edge could withhold the others' acknowledgements](../../bugs/overload/acknowledgements-delayed-without-end.md). Fixed.
- [A flooding peer stops the joins of a starved server](../../../test/known-issues/flooding-peer-stops-joins/README.md). Open.
- The checker excused a shed join or rejoin until its receipt, although its roster can come seconds earlier. Of 20 planted faults of an admitted rejoiner, it missed 8: missing keys, withheld frames and a
  member missing from the device's roster. The first roster now ends the excuse, and `TestShedRejoinExcusesNoAdmittedMember` has all 20.
