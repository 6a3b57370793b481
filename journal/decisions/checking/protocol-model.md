# Modelling leases and key validity

## Problem

P2, P4 and the no-ghost rule depend on how ten rules interact under delays, cuts, crashes and stalls.
Tests sample those schedules. The model has to cover all of them in under a minute.

## Choices

- **Ages instead of a clock.** With absolute time the search needs a horizon and a fault budget. With
  saturating ages the state space is finite for runs of any length.
- **One process of atomic steps.** Time cannot advance while a lease or a bounded delivery is due, and
  every other delay is unbounded.
- **A tick of 2.5 s** divides every constant except the key validity, which is rounded up to 15 s. That
  is the unfavourable direction. The model therefore says nothing about the 1 s margin for clock rate
  error. No other tick was tried.
- **One build per property**, so that P2 does not carry the sender's variables.
- **The sender never rotates.** Rotation only retires keys sooner, so this is the worst case for P4.

## Results

P2 holds in 362,908 states, P4 in 2,719,416 and the no-ghost rule in 70,547. All 13 runs with a rule
switched off give a counterexample. The script took 13 s on 8 cores. The model found no defect in the
design.
