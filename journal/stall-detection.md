# Detecting a stalled generation

## Problem

A hung engine still answers `/health`. At 30 ms a token a stream must move within 3 s, yet llama.cpp on two CPU threads
took 10 ms per prompt token, 200 times the reference server. No fixed timeout fits both.

## Choice

One watchdog per pool reads each stream's token counter every 100 ms. A read deadline would need a timer reset per token,
would miss a crawl, and would expire on every stream after a pause of the gateway process. The watchdog counts ticks, so
such a pause is one tick. It learns the token interval and the time to a first token by prompt size; docs/engines.md has the formulas.

Time from the start of the request, in virtual time (`go test ./internal/upstream -run StallIsDetected -v`). The fault
starts at 0.16 s, except in the first row.

| Server | Aborted at |
| --- | --: |
| Hangs before the first token | 2.1 s |
| Hangs | 2.3 s |
| 1 s a token | 2.8 s |
| 600 ms a token | 3.5 s |
| Hangs; the request offers tools, whose calls an engine may buffer | 10.3 s |

`TestSlownessIsNotMistakenForStall` completes a 20 s prefill of 12,000 tokens, an engine at 3 s a token and a fivefold slowdown.

## What failed

At first every stream fed the pool's speed. A lone stream at 300 ms a token dragged the estimate along and ran for 90 s
undetected. A lagging stream is now left out. The estimate could then stay too fast for ever, so nothing under 250 ms a
token counts as lag, and a request moves for slowness only once; after that its samples count again.

## Cost

A replica with fewer than 32 observed replies waits up to 10 s for a first token, and longer with none. A few quick replies
say too little about prefill, and a false abort repeats the prefill and uses an attempt.

## The start deadline

That cost broke `max_wait`. With two servers, one of them hung, and `max_wait: 3s`, requests of a cold pool started after 9.1 to 9.4 s.
With a single hung server, five doubling timeouts would have taken about 26 minutes to give an error.

| Option | Verdict |
| --- | --- |
| Fail any request without a token at `max_wait` | Fails every prefill longer than that; real engines send nothing before the first token. |
| Start a second attempt beside the silent one | Two generations of one request, and a slot that admission did not count. |
| **Move after two thirds of the remaining time** | Starts after 1.9 to 2.0 s. A wrong guess repeats a few seconds of prefill, and uses no attempt. |

Doubling was wrong in the other direction too: after a prefix cache hit, an uncached 12,000-token prompt got 3, 6, 12, 24 and 48 s, so
a 2-minute prefill could never finish. The third attempt now gets the whole silence limit, and passing that limit ends the request.
A wholly hung pool therefore still exceeds `max_wait` before its error; no signal separates it from a slow prefill.
