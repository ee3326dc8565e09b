import asyncio

from mirabel.coordinator.api.memory_budget import MemoryBudget


async def start_tasks(*coroutines):
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    await asyncio.sleep(0)
    return tasks


async def reserve_briefly(budget, size, started_at, order):
    async with budget.reserve_bytes(size, started_at):
        order.append(started_at)


async def test_the_oldest_request_goes_first_even_if_a_newer_one_would_fit():
    budget, order = MemoryBudget(10), []
    async with budget.reserve_bytes(6, 0):
        requests = [(20, 2), (1, 3), (5, 1)]
        tasks = await start_tasks(*(reserve_briefly(budget, *item, order) for item in requests))
        assert order == []
    await asyncio.gather(*tasks)
    assert order == [1, 2, 3]


async def test_only_older_requests_delay_a_wait_without_a_reservation():
    budget = MemoryBudget(10)
    async with budget.reserve_bytes(20, 0):
        _, older, newer = await start_tasks(
            reserve_briefly(budget, 1, 2, []),
            budget.wait_for_older_requests(1),
            budget.wait_for_older_requests(3),
        )
        assert (older.done(), newer.done()) == (True, False)
    await newer


async def test_a_cancellation_before_or_after_the_grant_leaks_nothing():
    budget, order = MemoryBudget(10), []
    async with budget.reserve_bytes(10, 0):
        tasks = await start_tasks(*(reserve_briefly(budget, 10, time, order) for time in (1, 2, 3)))
        tasks[0].cancel()
    tasks[1].cancel()
    await asyncio.wait(tasks, timeout=10)
    assert order == [3]
