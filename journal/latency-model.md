# One latency model

## Problem

The scheduler, the cell and the watchdog each estimated token speed, and two of them estimated prefill, all as means. With a prefix
cache, prefill is bimodal: one 9 s miss among 199 hits of 0.1 s gives a mean of 0.14 s, and no sensible multiple of that covers the miss.

## Choice

The mean is a regression on prompt size. The upper bound is the longest of the last 256 to 512 prefills up to that size, by power-of-two class.
A quantile estimator was not built: it needs many misses before it moves, and each of them is an aborted prefill or a broken `max_wait`.

| Upper bound, with 10% misses at 1 ms per token | Samples above it |
| --- | --: |
| Longest prefill, extrapolated from the class's largest prompt | 2.2% |
| **Longest prefill, extrapolated from its own prompt** | Under 2% (`TestPrefillBoundCoversBimodalSamples`) |

The first form failed because a class's largest prompt is usually a hit.

## Cost

One outlier raises the bound until 256 to 512 more samples have arrived, and only samples lower it. Admission must therefore not refuse on
the bound alone in an idle pool. Stall detection leaves buffered tool calls out of its samples, and uses the mean between tokens.
