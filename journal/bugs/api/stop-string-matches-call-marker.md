# A stop string inside a text marker lost the call

**Found by** the API tester, a model.

**Symptom.** With `stop` set to `<`, `_` or `call`, Granite's output ended inside `<tool_call>`.

**Cause.** The decoder searched the withheld start of a marker as if it were free text. A cancel also returned it as content.

**Fix.** The decoder keeps that part separately, and searches it only once it has turned out to be text. A cancel omits it. A request with a grammar of version 0 keeps its old ending.

**Cost.** Such a stop string ends the output a few tokens later. A cancel right after a `<` of free text omits that character.

**Tests.** `OutputDecoderTest.StopStringAppliesToAMarkerOnlyOnceItIsText` and `CancelledOutputLacksTheStartOfAMarker`.
