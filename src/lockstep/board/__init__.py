"""The board: one run's task graphs and blocks on one node, shared by its agent and workers.

A worker that ends a short task fills its outputs and takes its next task here, without waking
the agent. The agent says which tasks are short, in what order they run, and how many cores may
run them.

It is Cython. `native.pyi` says what each call does, and `native.pyx` joins these files:

    In shared memory  layout, memory, arena, ready, futures, sums, mailboxes, flow,
                      graph_reader, idle_time, notes
    For the agent     board, posting, queue
    For a worker      packing, prefetch, spinning, worker, apart, values, calls
    Between nodes     links
    For all           window, gates
"""

from lockstep.board.native import (
    BOARD_BYTES_MAX,
    GATE_BYTES,
    Attachment,
    Board,
    Broken,
    Caller,
    Gates,
    Job,
    Outputs,
    PostedGraph,
    Queue,
    Receiver,
    Sender,
    Stopwatch,
    TaskNotes,
    Values,
    Window,
    WorkerHandle,
    board_of,
    bytes_of,
    pack,
    suspended_s,
)

__all__ = [
    "BOARD_BYTES_MAX",
    "GATE_BYTES",
    "Attachment",
    "Board",
    "Broken",
    "Caller",
    "Gates",
    "Job",
    "Outputs",
    "PostedGraph",
    "Queue",
    "Receiver",
    "Sender",
    "Stopwatch",
    "TaskNotes",
    "Values",
    "Window",
    "WorkerHandle",
    "board_of",
    "bytes_of",
    "pack",
    "suspended_s",
]
