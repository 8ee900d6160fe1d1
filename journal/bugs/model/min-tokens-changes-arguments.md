# `min_tokens` removed stop tokens from arguments and formats

**Found by** the third clients tester, a model, before the release.

**How it showed.** With `min_tokens` and the id of `.` in `stop_token_ids`, Granite refunded 1999 in place of 19.99. The response called both parameters ignored.

**Cause.** The sampler took a draw without a mask for free text, but the first draw of every constrained position has none.

**Fix.** It asks whether the position has a mask, not the draw.

**Test.** `SamplerTest.MinTokenCountSuppressesNothingInAnUnmaskedFirstDraw`.

The same tester showed that [a stop token inside a marker](../api/stop-token-ends-call-marker.md) ended the output.
