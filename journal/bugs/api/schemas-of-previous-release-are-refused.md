# Some schemas of 0.8.0 get 400 (partly open)

**Found by** the fourth clients tester, a model, among 433 generated, Pydantic and Zod schemas.

| Schema | Cause | State |
|---|---|---|
| `enum: ["09:00", "10:30"]` with `format: time` | The values were filtered by the format, and none was left, or, as a later tester showed, only a `null` | Fixed: such a format is an annotation |
| `uri` with a `minLength` of 20 or more; `ipv6`, `date-time` or `duration` with a counted pattern | The formats now have their whole RFC, and the product of the automata exceeds 4,096 states | Open |
| An unsupported keyword in `additionalProperties` beside `properties` | That schema is now compiled | Open |
| Over 256 alternatives through numbers of `enum`s | Each is a branch, for its spellings | Open |

The open ones get a clear error, and no wrong answer. No fix of them was built. A narrower automaton as a fallback would mask valid URLs silently, and ignoring `additionalProperties` would drop keys.

**Tests.** `FiltersEnumsByTheOtherKeywords`. `test_schema_of_the_previous_release_is_accepted` is expected to fail.
