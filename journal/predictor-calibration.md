# Calibration on unfamiliar traffic

## Problem

On an unfamiliar source, "1% likely over 200 tokens" was reported to come true 94% of the time. The nearest reproduction is the model
without online learning: of the replies that it gives under 5%, 25% exceed 200 tokens on left-out sources, and 87% when familiar
prompts get replies ten times as long. The existing learner removed most of that within 100 replies, but stayed biased by up to 0.10.

## Method

Eight models were each trained without one source or group of sources. Labels arrive late: a request arrives every 30 tokens.
Replies 101 to 400 after the change are scored, in three orders per model.

- *Cold*: the left-out source from the start. *Shift*: the same after 1,400 familiar replies.
- *Verbose*: familiar prompts whose replies become ten times as long. *Mixed*: one request in three is left out. *Familiar*: no change.

The figure is the log loss of the length interval. In parentheses is the mean error of the predicted share over 200 tokens.
"Compare calibration methods on sources left out of training" holds the harness and the added layers. Each row is one change to the old learner.

| Method | Cold | Shift | Verbose | Mixed | Familiar |
| --- | --: | --: | --: | --: | --: |
| No learning | 3.229 (0.250) | 3.229 (0.250) | 7.959 (0.785) | 2.158 | 1.630 |
| Old learner | 2.044 (0.031) | 2.047 (0.032) | 2.411 (0.087) | 1.826 | 1.637 |
| Life table per predicted class, window 1,000 | 1.956 (0.018) | 2.027 (0.042) | 2.321 (0.016) | 1.873 | 1.742 |
| The same, window 100 | 1.953 (0.017) | 1.988 (0.032) | 2.299 (0.016) | 1.869 | 1.738 |
| Mixture with the recent marginal | 1.953 (0.015) | 1.991 (0.041) | 2.414 (0.099) | 1.828 | 1.642 |
| Platt scaling per interval, gradient descent | 1.986 (0.023) | 1.989 (0.022) | 2.358 (0.011) | 1.826 | 1.655 |
| Platt scaling, Kalman filter | 1.941 (0.015) | 1.960 (0.018) | 2.355 (0.021) | 1.821 | 1.656 |
| Learning rates doubled | 1.963 (0.021) | 1.969 (0.024) | 2.236 (0.041) | 1.800 | 1.650 |
| Learning rates quadrupled | 1.912 (0.013) | 1.924 (0.016) | 2.116 (0.020) | 1.802 | 1.683 |
| **Quadrupled while residuals are biased** | 1.932 (0.018) | 1.935 (0.020) | 2.164 (0.027) | 1.795 | 1.652 |

The chosen method has most of the speed of quadrupled rates at the cost of doubled ones, and leaves the saved format unchanged. Its constants
were picked among eleven settings on these same runs; those gave 1.920 to 1.969 cold and 1.646 to 1.660 familiar. Replies that it gives
under 5% exceed 200 tokens 2.3% of the time when cold, as with the old learner.

## Wrong guesses

A calibration layer looked like the answer, and the Kalman filter does have a slightly smaller bias. But a layer only rescales
the model's ranking. On mixed traffic no layer gained more than 0.01, because the source must be recognized from its n-grams.

The drift test also fires on unbiased residuals: on synthetic ones the mean gain was 2.8. That is the likely cost in the last column.

## Effect on scheduling

It is small. In `lengthwise simulate --seed 1 --scale 0.03`, one run each, the p99 slowdown of long replies went from 1.913 to 1.900 in `burst`
and from 1.532 to 1.486 in `mispredict`. Short replies refused in `overload` went from 1.19% to 1.17%.

## Cost on each replica

Every replica predicts, so each must learn. A sampled 4 KB request costs 43 µs. The cap fell from 300 to 100 a second, which still
gives a few hundred replies within seconds. A body used to need its whole cost in the token bucket, which small requests kept empty,
so large prompts were never sampled under load. It is now charged afterwards.
