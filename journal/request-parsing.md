# Parsing a request in one pass

## Problem

Parsing and the fingerprint were 11% of a 100 KB turn's CPU time on three replicas, and preceded its first token.
gjson keeps no state, so each level of a body (root, messages, message, part) scanned it again, and it decoded a string
whenever an iteration passed it. A chat body was scanned about seven times and decoded twice, a Message twice as often.
Text with many escape sequences cost two to three times as much as prose. Python's `json` module makes such text of all
Chinese, and a tool call's arguments are JSON in a string.

The floor for 100 KB is about 0.17 ms: 0.08 for the SHA-256 that the stored fingerprint prescribes, 0.06 to validate
and decode, and 0.02 for the prefix hashes.

## Design

`jsonindex.Parse` validates the body, eight bytes at a time within strings. In the same pass it decodes the strings into
one buffer, and records the end of each value of 48 bytes or more. `openai.Field` keeps gjson's `Result`, so the
translators did not change, but it finds members through that index. The fingerprint and the prefix hashes read the
decoded text. A field's path is computed from its position, and only for an error.

The index is limited to half of the body's size, or a body of nested brackets would need six times its size. Past the
limit, values are scanned again as before.

Code that reads one parameter from a stored body has no index. It skips strings with `IndexByte`, at 0.03 ms per 100 KB.

## Results

`go test ./internal/api -run '^$' -bench 'Parse/././^100000$'`, on a busy Intel Xeon VM. Milliseconds before and after,
as the range of three alternating runs:

| Text | Chat | Completions | Responses | Messages |
| --- | --- | --- | --- | --- |
| Prose | 1.2–1.5, 0.37–0.53 | 0.92–1.3, 0.25–0.28 | 3.6–3.9, 0.87–0.99 | 3.5–4.1, 0.89–1.3 |
| JSON in strings | 2.7–3.8, 0.45–0.61 | 1.9–2.6, 0.32–0.37 | 5.2–6.0, 1.1–1.4 | 5.3–6.3, 1.1–1.5 |
| Chinese in UTF-8 | 1.3–1.8, 0.50–0.56 | 0.90–1.2, 0.35–0.39 | 3.1–3.8, 1.2–1.5 | 3.4–4.2, 1.3–1.6 |
| Chinese in `\u` escapes | 2.3–3.0, 0.43–0.45 | 1.9–2.1, 0.30–0.36 | 4.9–5.9, 1.2–1.7 | 5.3–6.4, 1.1–1.7 |
| Tool calls of 400 bytes | 1.4–1.7, 0.72–0.87 | | 3.9–4.4, 1.6–2.5 | 3.8–5.3, 2.0–3.3 |

The index alone brought Responses and Messages to 2.2 ms for prose. The rest came from their translation, which copied
each text about ten times through growing buffers, and looked for `<system>` by calling `HasSuffix` at every byte. It
allocated 1.4 MB for a body of 100 KB, and now 0.5.

The old and the new code gave the same error text, translated body, prefix hashes and predictor input for 40,000 mutated
bodies of the four APIs, of which three quarters were invalid. `TestFingerprintsEqualThoseOfEarlierReleases` pins the
fingerprints of 2,000 generated documents to those of release 0.4.

## What remains

- Short messages cost about 2.5 µs each in chat, and three times that through a translation, whose result is parsed
  again. That profile is flat: its largest entry is the SHA-256, at 6%.
- Remembering the state of the fingerprint for each prefix of a conversation would save at most 0.15 ms per 100 KB, and
  only on a replica that has seen an earlier turn. It was not built.
- Reusing the buffer of decoded text would save about 0.04 ms. It was rejected, because a string that outlived the call
  would then show another caller's prompt.

## Small requests

We expected parsing and prediction to be a sizeable part of the fixed cost. In a profile of three replicas at 600
one-token requests a second, parsing took 32 µs of 1,950, the prediction 38, learning 18, and building the server's
request 13. The rest is sockets, the log and the Go scheduler.

A prediction from 1 KB of text takes 0.13 ms on a busy replica and 0.025 ms in a loop, because its two tables of 1 MiB
leave the cache between requests. Adding the embeddings as four 16-bit lanes of a word, so that more misses overlap,
gave 0.12 ms. That is within the noise, and it was dropped.
