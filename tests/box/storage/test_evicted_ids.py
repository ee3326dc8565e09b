from mirabel.box.storage.evicted_ids import EvictedIds


def test_only_the_newest_million_answers_are_kept():
    ids = EvictedIds()
    for number in range(300_000):
        ids.add_id(str(number), (0, 1, 2, 5))
    found = ids.find_task_indices(["0", "50000", "299999", "other"], count_max=256)
    assert found == {"50000": [0, 1, 2, 5], "299999": [0, 1, 2, 5]}


def test_search_for_a_constant_id_is_bounded():
    ids = EvictedIds()
    for _ in range(100_000):
        ids.add_id("frame", (1,))
    assert ids.find_task_indices(["frame"], count_max=3) == {"frame": [1, 1, 1]}
