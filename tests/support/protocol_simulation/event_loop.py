"""An event loop with virtual time, on which a process can be paused or killed between callbacks."""

import asyncio
import contextvars

CURRENT_PROCESS = contextvars.ContextVar("process", default=None)


class Process:
    """The callbacks of a stopped process are held. A killed one is stopped and never resumed."""

    def __init__(self):
        self.is_stopped = False
        self.has_hung_threads = False
        self.held_callbacks = []
        self._context = contextvars.Context()
        self._context.run(CURRENT_PROCESS.set, self)

    def start_task(self, coroutine):
        return asyncio.get_running_loop().create_task(coroutine, context=self._context.copy())

    def resume(self):
        self.is_stopped = False
        held, self.held_callbacks = self.held_callbacks, []
        for callback, arguments, context in held:
            asyncio.get_running_loop().call_soon(callback, *arguments, context=context)


class VirtualTimeLoop(asyncio.BaseEventLoop):
    def __init__(self, draw_thread_delay):
        super().__init__()
        self._now = 0.0
        self._selector = self
        self._draw_thread_delay = draw_thread_delay

    def time(self):
        return self._now

    def select(self, timeout):
        if timeout is None:
            raise RuntimeError("deadlock: no callback or timer is pending")
        self._now += timeout
        return []

    def call_soon(self, callback, *arguments, context=None):
        context = context or contextvars.copy_context()
        return super().call_soon(_run_or_hold, callback, arguments, context, context=context)

    def call_at(self, when, callback, *arguments, context=None):
        context = context or contextvars.copy_context()
        timer = super().call_at(when, self._fire_timer, context=context)
        timer._args = (timer, callback, arguments, context)
        return timer

    def run_in_executor(self, executor, function, *arguments):
        """Like a thread, the function runs some time later, even if its future is cancelled."""
        future = self.create_future()

        def run_function():
            process = CURRENT_PROCESS.get()
            if process is not None and process.has_hung_threads:
                self.call_later(0.25, run_function)
                return
            try:
                outcome = (future.set_result, function(*arguments))
            except Exception as error:
                outcome = (future.set_exception, error)
            self.call_later(
                self._draw_thread_delay(), lambda: future.done() or outcome[0](outcome[1])
            )

        self.call_later(self._draw_thread_delay(), run_function)
        return future

    def _fire_timer(self, timer, callback, arguments, context):
        # A timer can be cancelled while its process holds it.
        _run_or_hold(lambda: timer.cancelled() or callback(*arguments), (), context)

    def _process_events(self, events):
        pass

    def _write_to_self(self):
        pass


def _run_or_hold(callback, arguments, context):
    process = context.get(CURRENT_PROCESS)
    if process is not None and process.is_stopped:
        process.held_callbacks.append((callback, arguments, context))
    else:
        callback(*arguments)
