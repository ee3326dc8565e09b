from mirabel.coordinator.transport.listener import create_event_loop


def pytest_asyncio_loop_factories(config, item):
    return {"uvloop": create_event_loop}
