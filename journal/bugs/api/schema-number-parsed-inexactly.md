# A number of an `enum` was generated as a neighboring double

**Found by** the API tester, a model.

**Symptom.** 16 of 200 outputs were not in their `enum`, such as 0.95 for 0.9500000000000001.

**Cause.** Boost.JSON 1.81 does not round decimals correctly. Bounds, and the tools in a prompt, took the same path.

**Fix.** Request bodies are parsed with a handler that calls `std::from_chars`. `0e999` is now 0, where it was NaN and got a 400.

**Cost.** A second conversion for each decimal of a body.

**Test.** `test_number_of_a_schema_is_parsed_exactly`.
