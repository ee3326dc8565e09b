"""A node's standard error, with a reader that has stopped."""

import json
import subprocess
import sys

PROLOGUE = """
import logging, os, sys, warnings
from mirabel.common.logs import configure_logging
from mirabel.common.processes import fork_process
configure_logging("node")
def write_lines(count, text=""):
    for index in range(count):
        logging.warning("event", extra={"index": index, "text": text})
"""


def start_node(code):
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    return subprocess.Popen([sys.executable, "-c", PROLOGUE + code], **pipes)


def test_unread_log_blocks_neither_a_process_nor_its_child_nor_their_exits():
    code = """
write_lines(200, "x" * 1000)
warnings.warn("from a library")
pid = fork_process(lambda: write_lines(200, "x" * 1000))
print("mirabel: the last message", file=sys.stderr)
sys.exit(7 + os.waitpid(pid, 0)[1])
"""
    with start_node(code) as process:
        try:
            assert process.wait(30) == 7
        finally:
            process.kill()


def test_lines_beyond_the_queue_are_dropped_and_counted():
    with start_node("write_lines(2000, 'x' * 1000); print(flush=True); input()") as process:
        process.stdout.readline()
        indices = []
        while (entry := json.loads(process.stderr.readline()))["event"] == "event":
            indices.append(entry["index"])
        process.communicate(b"\n")
    assert entry["event"] == "log_lines_dropped"
    assert 900 < len(indices) == 2000 - entry["line_count"]
    assert indices == sorted(indices)


def test_every_line_is_written_once_despite_a_fork_and_an_immediate_exit():
    code = "write_lines(500); os.waitpid(fork_process(lambda: write_lines(500)), 0); write_lines(1)"
    with start_node(code) as process:
        lines = process.communicate(timeout=30)[1].splitlines()
    assert sorted(json.loads(line)["index"] for line in lines) == sorted([0, *[*range(500)] * 2])
