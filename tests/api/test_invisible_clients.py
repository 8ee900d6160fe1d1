"""Shows the known issues in which a gateway cannot see what its client does."""

from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import SHORT_BODY, wait_for_record


@mark_known_issue("without an Idempotency-Key, a retry looks like a second request")
def test_retry_of_an_sdk_is_the_same_request(client):
    first, retry = (client.complete(SHORT_BODY, {"x-stainless-retry-count": count}).parse_json()
                    for count in "01")

    with check_known_issue():
        assert retry["id"] == first["id"]


@mark_known_issue("the client's kernel acknowledges tokens that nobody reads")
def test_unread_tokens_are_not_billed(client):
    stream = client.open_stream(SHORT_BODY)

    record = wait_for_record(client, stream.request_id, "completed")
    stream.close()

    with check_known_issue():
        assert record["usage"]["completion_tokens"] == len(stream.positions)
