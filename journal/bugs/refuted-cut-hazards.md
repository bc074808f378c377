# Overlapping stop strings, and the gpt-oss and Mistral parsers, at a cut (refuted)

**Found by:** a model's reading of the code, which suspected changed text.

**Stop strings:** Cut and uncut replies had the same text and matched the same string, at every cut of 100,000 random
replies with up to three overlapping stop strings.

**gpt-oss:** vLLM 0.36.0 renders a new turn whatever `continue_final_message` says. SGLang 1.0.1's parser, run by itself,
emitted nothing for continued text. The probe rejects both behaviors, so such replies are pinned. No gpt-oss model was run.

**Mistral:** SGLang's reasoning parser, run by itself, gave the same output at all 12 cuts of a reply with reasoning and
brackets. vLLM's tool parser takes the start of the output for a call only if the call is forced, and such an answer is
never continued. No Mistral model was run.

**Test:** `TestOverlappingStopStringsMatchAlikeAfterEveryCut`, and `TestProbeClassifiesEngines` for the new turn.
