import asyncio

import pytest

from mirabel.box.agent.concurrency import DiskThread
from mirabel.box.agent.main import serve_agent
from mirabel.box.hooks import BoxHooks
from mirabel.box.supervisor import create_shared_state
from mirabel.box.training.channel import TrainerChannel
from mirabel.box.training.messages import Checkpoint, CheckpointHeader
from mirabel.wire.client import CoordinatorClient
from tests.support.fake_coordinator import serve_fake_fleet
from tests.support.learning import load_small_model
from tests.support.waiting import wait_until_async


class AgentDriver(BoxHooks):
    """Runs a real agent in the test's event loop, in place of its server and its trainer."""

    def __init__(self, fleet, directory):
        self.fleet = fleet
        self.directory = directory
        self.data_dir = directory / "data"
        self.receipts = []
        self._task = None
        self._disk = None

    def create_disk_thread(self):
        self._disk = DiskThread()
        return self._disk

    def create_client(self, *arguments):
        receipts = self.receipts

        class RecordingClient(CoordinatorClient):
            async def upload_update(self, *arguments):
                receipts.append(await super().upload_update(*arguments))

        return RecordingClient(*arguments)

    async def boot(self, **options):
        self.state = create_shared_state(self.fleet.model, self.data_dir)
        self.channel = TrainerChannel()
        await self.restart_agent(**options)

    async def restart_agent(self, **options):
        await self.stop()
        self.config = self.fleet.create_box_config(self.directory, **options)
        self.data_dir.mkdir(exist_ok=True)
        agent = serve_agent(self.config, self.fleet.model, self.state, self, self.channel)
        self._task = asyncio.create_task(agent)

    async def stop(self):
        task, self._task = self._task, None
        if task is not None:
            task.cancel()
            await asyncio.wait([task])
            assert task.cancelled(), task.exception()
        if self._disk is not None:  # a process that has ended writes nothing more
            await self._disk.run(lambda: None)

    def get_version(self):
        announcement = self.state.get_announcement()
        return announcement.version if announcement else 0

    async def wait_for_version(self, version, variant=0):
        await wait_until_async(lambda: self.get_version() >= version)
        await wait_until_async(lambda: self.state.get_announcement().variant == variant)
        announcement = self.state.get_announcement()
        assert announcement.version == version
        assert announcement.path.read_bytes() == self.fleet.get_model_bytes(version, variant)

    async def wait_for_requests(self, path, count):
        total_count = len(self.fleet.list_paths(path)) + count
        await wait_until_async(lambda: len(self.fleet.list_paths(path)) >= total_count)

    async def wait_for_result(self, round_number, result):
        await wait_until_async(
            lambda: any(
                (report.upload_round, report.upload_result) == (round_number, result)
                for report in self.fleet.reports
            )
        )

    async def receive_job(self):
        """Return a job for the fleet's open round."""
        while True:
            await wait_until_async(lambda: self.channel.wait_for_job(0))
            job = self.channel.receive_job()
            if job is not None and job.key.round == self.fleet.round:
                return job

    async def send_checkpoint(self, payload, is_step_pending=False):
        job = await self.receive_job()
        header = CheckpointHeader(job.key, is_step_pending)
        self.channel.send_message(Checkpoint(header, payload))


@pytest.fixture
async def fleet():
    async with serve_fake_fleet(load_small_model()) as fleet:
        yield fleet


@pytest.fixture
async def box(fleet, tmp_path, monkeypatch):
    driver = AgentDriver(fleet, tmp_path)
    monkeypatch.setattr("mirabel.box.agent.main.DiskThread", driver.create_disk_thread)
    yield driver
    await driver.stop()
