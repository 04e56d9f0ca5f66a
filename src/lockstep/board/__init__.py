"""The board: one run's task graphs on one node, in memory that its agent and workers share.

A worker that ends a short task fills its outputs and takes its next task here, without waking
the agent. The board decides nothing. The agent says which tasks are short, in what order they
run, and how many cores may run them.

It is Cython. `native.pyi` says what each call does, and `native.pyx` joins these files:

    In shared memory  layout, memory, ready, cells
    For the agent     board, mailbox, posting, queue
    For a worker      seat
"""

from lockstep.board.native import Board, Job, Mailbox, Posting, Queue, Seat, Space

__all__ = ["Board", "Job", "Mailbox", "Posting", "Queue", "Seat", "Space"]
