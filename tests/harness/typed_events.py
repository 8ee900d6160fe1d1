"""Reads the typed events of a stream of /v1/responses."""

import json


def read_events(connection):
    response = connection.getresponse()
    assert response.status == 200, response.read()
    for line in response:
        if line.startswith(b"event: "):
            event = json.loads(response.readline().removeprefix(b"data: "))
            assert line.decode() == f"event: {event['type']}\n"
            yield event
