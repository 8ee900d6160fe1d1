"""min_tokens and stop_token_ids."""

from harness.constraints import END_TOKEN, PERSON_SCHEMA, make_format_fields
from harness.expectations import assert_stream_matches

BODY = {"prompt": "Hello", "max_tokens": 30, "seed": 2}


def get_choice(client, fields):
    return client.complete(BODY | fields | {"return_token_ids": True}).parse_json()["choices"][0]


def test_stop_token_ends_the_output_without_its_text(cluster, client):
    tokens = get_choice(client, {"ignore_eos": True})["token_ids"]
    body = BODY | {"ignore_eos": True, "stop_token_ids": [tokens[5]]}

    stream = client.open_stream(body).read_to_end()

    assert (stream.token_ids, stream.finish_reason) == (tokens[:6], "stop")
    assert stream.text == client.post_json("/detokenize", {"tokens": tokens[:5]})["prompt"]
    assert_stream_matches(stream, cluster.run_reference([body])[0])
    assert cluster.make_client(gateway=1).resume_stream(
        stream.request_id).read_to_end().events == stream.events


def test_min_tokens_delays_every_stop_condition(client):
    word = client.post_json("/detokenize", {"tokens": [900]})["prompt"]

    for token, fields in [(END_TOKEN, {}), (900, {"stop_token_ids": [900]})]:
        choice = get_choice(client, fields | {"min_tokens": 7, "logit_bias": {str(token): 100}})
        assert (choice["token_ids"].index(token), choice["finish_reason"]) == (7, "stop")
    choice = get_choice(client, {"min_tokens": 7, "logit_bias": {"900": 100}, "stop": word})
    assert (choice["text"], choice["token_ids"]) == (word * 7, [900] * 8)


def test_neither_applies_within_a_schema(client):
    fields = make_format_fields(PERSON_SCHEMA) | {"max_tokens": 500}
    choice = get_choice(client, fields)

    assert choice == get_choice(
        client, fields | {"min_tokens": 500, "stop_token_ids": choice["token_ids"][:3]})
