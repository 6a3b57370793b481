# Random loss on the devices' paths stops joins

**Found by** a model acting as tester (P5).

**How it showed.** With 3% of loss for all of 270 devices, or 10% for half of them, an idle server shed joins for as long as the loss lasted, also those of devices without any loss.

**Cause.** The budget lowered its rate for each loss, and never noticed that the loss stayed.

**Fix.** The estimate subtracts the [loss that no decrease ends](../../decisions/failures/congestion-backoff.md#background-loss).

**Cost.** Joins still wait for the first few seconds. Beside such a loss, a limit of the host shows only at a larger overshoot.

**Test.** `TestRandomLossLimitsNoLoadAndHidesNoLimit`.
