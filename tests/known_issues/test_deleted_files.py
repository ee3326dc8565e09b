from mirabel.box.storage.label_log import LabelLogReader, LabelLogWriter, LabelRecord
from tests.support.known_issues import mark_known_issue
from tests.support.learning import create_data, load_small_model, serve_examples


@mark_known_issue("the writer keeps appending to the unlinked segment")
def test_label_that_follows_the_deletion_of_the_log_is_stored(tmp_path):
    model, writer = load_small_model(), LabelLogWriter(tmp_path, 1 << 20)
    examples = serve_examples(model, model.initialize_weights(1), create_data(3, seed=1), 0)
    writer.append_record(LabelRecord(1, examples))
    for path in tmp_path.glob("labels/*"):
        path.unlink()
    writer.append_record(LabelRecord(2, examples))
    writer.close()
    assert [record.wall_time_s for record in LabelLogReader(tmp_path).read_records()] == [2]
