"""A node's decisions. Events go in, effects come out, and time is passed in.

In reading order:

    The whole                  node, hardware, effects, follower, run
    A step, from task to disk  attempt, pipeline, flow, copies, handover, rebuilding, retries
    Who gets a core            lane, table, precedence
    Tasks on other nodes       shipping, homecoming
    Measuring                  costs, logs
"""
