# A NaN was accepted, and a nested null refused

| Found by (a model) | Symptom | Cause | Fix | Test in `RequestParserTest` |
|---|---|---|---|---|
| The review tester | A `logit_bias` of `0e999` changed the tokens | Boost.JSON 1.81 parses it as NaN, which passed `abs(value) > 100` | The range is tested positively, as for the other fields | `RefusesLogitBiasThatIsNotFinite` |
| The clients tester | `reasoning: {"effort": null}` got 400 | Objects were compared with their neutral value by `==` | Null members are skipped, at any depth | `TreatsNestedNullAsMissing` |
| The clients tester | An item reference without `type` got 400 | It was read as a message | An `id` without `role` and `content` is a reference | `AddsEachEarlierAnswerOnce` |
