"""An early round can end before the agent's next tick."""

import time

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.learning.variants.cameras import SAMPLE_INTERVAL_S
from mirabel.learning.variants.signatures import decode_signature
from mirabel.scheduling.report_timing import FLUSH_LABEL_COUNT, get_tick_interval_s
from tests.support.virtual_box import GLARE, NIGHT, PERIOD_S, create_box, draw_frames, run_phases


def get_signature_brightness(box):
    box.run_trainer()
    return decode_signature(box.trainer._core.job.focus.signature)[0] / 4 * 255


def test_box_with_an_earlier_input_alarm_trains_on_its_present_view_in_an_urgent_round(tmp_path):
    async def run_history(box):
        box.brightness = GLARE
        for _ in range(40):
            box.clock[0] += 0.25
            await box.run_processes()
        np.testing.assert_allclose(get_signature_brightness(box), GLARE, atol=5)
        box.brightness, cameras = NIGHT, box.state.cameras
        camera = cameras.record_request("front", (0, 1, 2), time.monotonic())
        # The clock stands still, so no tick observes these frames.
        for index, frame in enumerate(draw_frames(box.generator, NIGHT, 16), 1):
            time_s = time.monotonic() + 2 * SAMPLE_INTERVAL_S * index
            cameras.add_frame(camera, frame.tobytes(), time_s)
        box.coordinators.end_time_s = time.monotonic() + 3
        await box.run_agent()
        np.testing.assert_allclose(get_signature_brightness(box), NIGHT, atol=5)

    with create_box(tmp_path, 0, 1 << 20) as box:
        box.coordinators.pointer = replace(box.coordinators.pointer, trains_scales=True)
        run_phases(box, run_history)


@pytest.mark.parametrize("trains_scales", [False, True])
def test_trainer_of_scales_gets_labels_between_two_ticks_of_an_urgent_round(
    tmp_path, trains_scales
):
    async def run_history(box):
        box.brightness = NIGHT
        for _ in range(40):
            box.clock[0] += 0.25
            await box.run_processes()
        box.add_labels(NIGHT, 20)
        box.clock[0] += tick_interval_s
        await box.run_agent()  # a tick
        box.coordinators.end_time_s = time.monotonic() + 3
        await box.run_agent()
        box.add_labels(NIGHT, FLUSH_LABEL_COUNT)
        box.clock[0] += tick_interval_s / 4
        await box.run_agent()
        is_released = box.state.get_released_log_end() == box.state.get_label_log_end()
        assert is_released == trains_scales

    tick_interval_s = get_tick_interval_s(PERIOD_S)
    with create_box(tmp_path, 0, 1 << 20) as box:
        box.coordinators.pointer = replace(box.coordinators.pointer, trains_scales=trains_scales)
        run_phases(box, run_history)
