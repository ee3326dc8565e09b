import asyncio

from mirabel.coordinator.api import append_batches
from mirabel.coordinator.api.append_batches import AppendBatcher, AppendResult
from mirabel.coordinator.protocol.messages import RefusalError, Reply, UnavailableError
from mirabel.wire.boxes import ErrorReply


async def test_appends_that_queue_share_a_request_and_each_gets_its_own_outcome(monkeypatch):
    monkeypatch.setattr(append_batches, "BATCHES_IN_FLIGHT_MAX", 2)
    batches, may_answer = [], asyncio.Event()

    async def send_batch(requests, payloads):
        batches.append(requests)
        await may_answer.wait()
        if requests == ["lost"]:
            raise UnavailableError("connection reset")
        refusal = AppendResult(None, ErrorReply("fenced", "round 1 is fenced"))
        return [
            refusal if name == "late" else AppendResult(Reply(incarnations={name: 1}))
            for name in requests
        ]

    batcher, calls = AppendBatcher(send_batch), {}
    for name in ("first", "lost", "cancelled", "late", "last"):
        calls[name] = asyncio.create_task(batcher.send_append(name, b"payload"))
        for _ in range(3):
            await asyncio.sleep(0)
    calls.pop("cancelled").cancel()
    await asyncio.sleep(0)
    may_answer.set()
    first, lost, late, last = await asyncio.gather(*calls.values(), return_exceptions=True)

    assert batches == [["first"], ["lost"], ["late", "last"]]
    assert (first.incarnations, last.incarnations) == ({"first": 1}, {"last": 1})
    assert type(lost) is UnavailableError
    assert (type(late), late.code) == (RefusalError, "fenced")
