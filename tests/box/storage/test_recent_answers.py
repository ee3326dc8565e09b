import pytest

from mirabel.box.storage.recent_answers import AnsweredRequest, RecentAnswers, create_recent_answers
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec, TaskSpec


def create_request(index, frame):
    return AnsweredRequest(b"%d" % index, "frame", False, (0,), frame, [0], 1, 0)


def play_surge(get_delay_s, duration_s):
    """Return the times of the labels that found no frame."""
    model = Model(ModelSpec((TaskSpec("task", 2),), input_shape=(96, 96, 3)))
    answers, frame = create_recent_answers(model, None, 120), bytes(96 * 96 * 3)
    missed_times_s = []
    for index in range(250 * duration_s):
        answers.add_requests([create_request(index, frame)], now_s := index / 250)
        labelled_index = index - round(250 * get_delay_s(now_s))
        if labelled_index >= 0 and not answers.find_by_token(b"%d" % labelled_index):
            missed_times_s.append(now_s)
    return missed_times_s


def test_labels_that_slow_down_gradually_all_match():
    assert not play_surge(lambda now_s: now_s / 4, 100)


def test_labels_whose_delay_jumps_all_match():
    assert not play_surge(lambda now_s: 1 if now_s < 30 else 20, 70)


def test_the_default_size_keeps_a_surge_of_colour_frames_for_labels_that_are_20_s_late():
    model = Model(ModelSpec((TaskSpec("task", 2),), input_shape=(96, 96, 3)))
    answers, frame = create_recent_answers(model, None, 120), bytes(96 * 96 * 3)
    for index in range(250 * 60):
        answers.add_requests([create_request(index, frame)], index / 250)
        if index >= 250 * 20:
            assert answers.find_by_token(b"%d" % (index - 250 * 20))[0].inputs


def test_a_sample_of_the_labels_matches_when_they_come_later_than_the_memory_lasts():
    answers, frame, kept_count = RecentAnswers(1000 * 10_000, 120), bytes(10_000), 0
    for index in range(12_000):
        answers.add_requests([create_request(index, frame)], index / 250)
        kept_count += len(answers.find_by_token(b"%d" % (index - 2000)))
        assert answers.byte_count <= 1000 * 10_000
    assert kept_count > 300


@pytest.mark.parametrize(("prompt_interval", "late_fraction_min"), [(None, 0.33), (10, 0.07)])
def test_large_frames_are_sampled_for_the_delay_of_their_labels(prompt_interval, late_fraction_min):
    """The memory lasts 7 s. Labels come after 10 s, and with `prompt_interval` some after 4 s."""
    model = Model(ModelSpec((TaskSpec("task", 2),), input_shape=(224, 224, 3)))
    answers, frame, counts = create_recent_answers(model, None, 120), bytes(224 * 224 * 3), []
    for index in range(250 * 60):
        answers.add_requests([create_request(index, frame)], index / 250)
        assert answers.byte_count <= 256 << 20
        if index >= 2500:
            counts.append(len(answers.find_by_token(b"%d" % (index - 2500))))
        if prompt_interval and index >= 1000 and not index % prompt_interval:
            assert answers.find_by_token(b"%d" % (index - 1000))
    assert sum(counts[5000:]) > late_fraction_min * len(counts[5000:])


def test_requests_with_one_id_are_found_newest_first():
    answers = RecentAnswers(1 << 20, 120)
    requests = [AnsweredRequest(b"%d" % i, "id", True, (0,), b"row", [i], 1, 0) for i in range(3)]
    answers.add_requests(requests, 0.0)
    assert answers.find_by_id("id") == requests[::-1]


@pytest.mark.parametrize(("rate_per_s", "delay_s"), [(900, 10), (250, 115)])
def test_the_default_size_keeps_a_surge_of_small_frames_for_late_labels(rate_per_s, delay_s):
    model = Model(ModelSpec((TaskSpec("task", 2),), input_shape=(32, 32, 3)))
    answers, frame = create_recent_answers(model, None, 120), bytes(32 * 32 * 3)
    for index in range(60_000):
        request = create_request(index, frame)
        answers.add_requests([request], index / rate_per_s)
        if index >= rate_per_s * delay_s:
            assert answers.find_by_token(b"%d" % (index - rate_per_s * delay_s))
