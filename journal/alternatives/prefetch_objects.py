"""Read the cache lines of a wake-up's code and objects in one call, so that their misses overlap.

Call `install_prefetch` in a server, before its loop. It needs the object layout of CPython 3.11,
and can read freed memory. It gained at most 3%: ../serving-common-path.md.
"""

import ctypes
import functools
import gc
import itertools
import sys
import time
import types

import numpy as np

from mirabel.box.serving import event_loop

FIRST_TRACED_SLEEP, LAST_TRACED_SLEEP = 12, 20
MANAGED_DICT_FLAG = 16
BASE_ADDRESS = 4096


def read_word(address):
    return ctypes.c_size_t.from_address(address).value


class LineCollector:
    def __init__(self, globals_by_code):
        self.lines, self.visited = set(), {}
        self.codes = globals_by_code
        self.names = {name for code in globals_by_code for name in code.co_names}
        for code, variables in globals_by_code.items():
            self.add_range(id(code), sys.getsizeof(code))
            self.add_range(id(code.co_consts), sys.getsizeof(code.co_consts))
            self.add_dictionary(variables, code.co_names)

    def add_range(self, address, byte_count):
        self.lines.update(range(address >> 6, (address + byte_count + 63) >> 6))

    def add_dictionary(self, items, names):
        keys, values = read_word(id(items) + 32), read_word(id(items) + 40)
        entries = keys + 32 + (1 << ctypes.c_uint8.from_address(keys + 9).value)
        self.add_range(id(items), 48)
        self.add_range(keys, 32)
        for index, (name, value) in enumerate(items.items()):
            if name in names:
                self.add_range(values + 8 * index if values else entries + 16 * index, 8)
                self.add_object(value)

    def add_object(self, value):
        if id(value) in self.visited:
            return
        self.visited[id(value)] = value
        if isinstance(value, types.FunctionType):
            self.add_range(id(value), 136 * (value.__code__ in self.codes))
        elif isinstance(value, types.ModuleType):
            self.add_dictionary(vars(value), self.names)
        elif isinstance(value, type):
            for offset in (0, 168, 384):  # the header, the flags and the version tag
                self.add_range(id(value) + offset, 8)
            for name in self.names.intersection(vars(value)):
                self.add_object(vars(value)[name])
        else:
            self.add_range(id(value), 48)
            self.add_object(type(value))
            if is_instance_of_package(value):
                self.add_instance(value)

    def add_instance(self, value):
        self.add_range(id(value) - 32, 32)
        if not (values := read_word(id(value) - 32)):
            self.add_dictionary(vars(value), self.names)
            return
        self.add_range(values, 8 * len(attributes := gc.get_referents(value)))
        for attribute in attributes:
            self.add_object(attribute)


def is_instance_of_package(value):
    kind = type(value)
    return kind.__module__.startswith("mirabel") and kind.__flags__ & MANAGED_DICT_FLAG


def install_prefetch():
    globals_by_code, instances, counter = {}, {}, itertools.count(1)

    def record_frame(frame, event, _argument):
        if event == "return":
            globals_by_code[frame.f_code] = frame.f_globals
            instances.update({id(x): x for x in frame.f_locals.values()})

    def sleep_and_prefetch(prefetch, _objects, duration_s):
        time.sleep(duration_s)
        prefetch()

    def sleep_and_trace(duration_s):
        time.sleep(duration_s)
        if (count := next(counter)) == FIRST_TRACED_SLEEP:
            sys.setprofile(record_frame)
        elif count == LAST_TRACED_SLEEP:
            sys.setprofile(None)
            collector = LineCollector(globals_by_code)
            for value in filter(is_instance_of_package, instances.values()):
                collector.add_object(value)
            offsets = 64 * np.array(sorted(collector.lines)) - BASE_ADDRESS
            memory = np.frombuffer((ctypes.c_uint8 * (1 << 47)).from_address(BASE_ADDRESS), "u1")
            prefetch = functools.partial(memory.take, offsets, mode="wrap")
            clock.sleep = functools.partial(sleep_and_prefetch, prefetch, collector.visited)

    clock = event_loop.time = types.ModuleType("time")
    clock.monotonic, clock.sleep = time.monotonic, sleep_and_trace
