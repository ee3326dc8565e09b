import asyncio

from mirabel.coordinator.transport.turns import TurnQueue


async def test_each_iteration_admits_the_lowest_ranks_up_to_the_limit():
    queue, batches = TurnQueue(2), [[]]

    async def take_turn(rank):
        await queue.wait_for_turn(rank)
        batches[-1].append(rank)

    tasks = [asyncio.create_task(take_turn(rank)) for rank in (9, 8, 5, 1, 4, 2, 3)]
    while not all(task.done() for task in tasks):
        await asyncio.sleep(0)
        batches.append([])
    assert [batch for batch in batches if batch] == [[1, 2], [3, 4], [5, 8], [9]]


async def test_cancelled_waiters_do_not_use_up_turns():
    queue = TurnQueue(1)
    for cancel_delay_count in range(4):
        tasks = [asyncio.create_task(queue.wait_for_turn(rank)) for rank in range(5)]
        for _ in range(cancel_delay_count):
            await asyncio.sleep(0)
        for task in tasks[:-1]:
            task.cancel()
        done, _ = await asyncio.wait(tasks[-1:], timeout=10)
        assert done
