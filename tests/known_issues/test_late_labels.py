from mirabel.box.storage.recent_answers import AnsweredRequest, RecentAnswers, compute_default_bytes
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the default store of answers lasts under 10 s at that rate")
def test_labels_that_are_10_s_late_find_their_frames_at_900_frames_a_second():
    model = Model(ModelSpec((TaskSpec("task", 2),), input_shape=(32, 32, 3)))
    answers, frame = RecentAnswers(compute_default_bytes(model), 120), bytes(32 * 32 * 3)
    for index in range(9000):
        answers.add_requests([AnsweredRequest(str(index), (0,), frame, [0], 1, 0)], index / 900)
    assert all(answers.find_requests(str(index)) for index in range(100))
