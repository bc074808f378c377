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

## Constants

The model and stall detection had 15 named constants. Three are gone from them, and one unnamed factor got a name:

| Removed | Instead |
| --- | --- |
| `priorPrefillBound`, 15 s | Without a sample there is no bound. Stall detection treats that as one reason for doubt, and admission has a bound of its own. |
| `sizeClassCount` | One class per bit of the prompt size. |
| `maxTimeout` | Backoff no longer multiplies the prefill time at each level, so nothing needs a cap. |

| Remaining | Value | What fixes it |
| --- | --- | --- |
| `minTimeout` | 2 s | The 3 s target for a silent failure, less a new placement and prefill. |
| `evidenceDelay` | 0.5 s | The cell's first notice takes two of its ticks; the rest of `minTimeout` is for a probe. |
| `tickInterval` | 100 ms | 5% of `minTimeout`, at 0.24 ms per tick for 5,000 streams. |
| `backoffFactor` | 10 | One step must cover a 15 s buffered call, and llama.cpp's 10 ms per prompt token on a CPU. |
| `maxLevel` | 3 | Two reasons for doubt, and the progress of the server. |
| `gapSampleWindow` | 16 | Chosen, not measured. |
| `cacheMissPerToken` | 1 ms | A 9 s miss of 12,000 tokens. |
| `poolSampleWindow` | 256 | Under 2% of bimodal prefills exceed the bound. |
| `serverSampleWindow` | 32 | See below. |
| `deviationCount` | 2 | See below. |
| `priorTokenInterval` | 30 ms | The reference server. It applies until the first token. |
| `disconnectLatency` | 30 ms | All three engines abort within 50 ms. See below. |
| `MaxReleaseTime` | 3 s | An engine that frees a slot 2 s late, with slack. |

Three more removals were tried and reverted.

| Attempt | Result |
| --- | --- |
| One window for pools and servers | When all of three servers with 2 streams slow from 30 to 180, 240 or 300 ms a token, windows of 128 and 256 eject all three, and 32 none. |
| A second token interval instead of `disconnectLatency` | At 200 ms a token a preemption takes 0.43 s instead of 0.26 s. |
| Bounds of one deviation | Slots are granted up to 30 ms earlier. That only sets the constant to 1. |
