# A `format` changed URLs and UUIDs

**Found by** the tester of public reports, a model.

**Symptom.** A URL lost its port or query, and a UUID got other digits.

**Cause.** Each format's pattern was a subset that all validators accept. The others also lacked upper case, long fractions, early years and long durations.

**Fix.** The patterns follow the RFCs, apart from the cases that `docs/structured-output.md` lists.

**Cost.** A library that accepts less than the format, such as Pydantic's `HttpUrl`, can refuse a seeded model's output.

**Test.** `SchemaCompilerTest.AllowsTheWholeOfEachFormat`.
