# `previous_response_id` lost the `additional_tools` of earlier turns

**Found by:** a model-run trial of public reports about other gateways.

**Symptom:** the second turn offered the model no tools, although the same conversation sent in full did.

**Cause:** these tools are input items, but a history held only the messages.

**Fix:** a spec counts the additional tools at the end of its echoed tools, in a new field that older builds keep and
ignore. A later turn inherits those that it does not define again. Responses that an older build created have no count,
and pass on no tools.

**Test:** `TestPreviousResponseCarriesAdditionalTools`.
