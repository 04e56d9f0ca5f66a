# Links between ranks that outlast their connections

## The problem

A link of `rank.connect` was one TCP connection. A reset cost `md` 30 s and a restart, and two in one step failed the run. As tasks, `md` [had lost nothing](lasting-links.md).

## Options

| Option | Verdict |
|---|---|
| Restart the gang at once | MPI needs that anyway. With a reset every 2 s, a step of 3 s never ends. |
| Number the messages above TLS, with receipts, as halo links do | A rank that only sends would have to read receipts from among data that it has not asked for. Kernels call `SSL_write` themselves, and would all change. Not built. |
| A ring as large as the socket buffers | Up to 10 MB for each link, and a node has hundreds. Not built. |
| **Keep the encrypted bytes that TCP has not acknowledged** | Chosen. The TLS session never learns of the reset. |

We had [written off](lasting-links.md#what-the-sender-keeps) TCP's acknowledgements, in the belief that a reset drops what the process has not read. Linux does not.
Of 3.9 MB that were sent before a reset, 128,512 bytes had been acknowledged, and exactly those could still be read. Where that fails, the two ends' counts show it, and the gang restarts.

So a sender copies each record once more, and asks the kernel what it may forget after every 64 KB.

## Who mends a link

A rank may have sent its last message and gone to sleep when that message is lost. So a thread watches the connections, and kernels now release the GIL.
A call is signed with the gang's key, and has a number that is taken once. A link that is down for 5 s counts as broken, and the gang restarts at no cost to the program's tries.

Something on the path may also acknowledge bytes and drop them. A rank that has waited for 2 s therefore asks, on another connection, how much was sent.
To reconnect on suspicion would have been simpler. But a rank that is suspended or hangs cannot answer, and its wait would have passed for a broken link.

Links are never closed before their process ends. Otherwise a rank that raised an error would break its neighbours' links, and the gang would restart for ever instead of failing.

## Measured

`md` on four nodes, with a reset every 2 s, made no recovery: see [the table](gang-health.md#measured).

## What is left

The same stream could lie below MPI's sockets, since their calls already pass through the preloaded library. That needs `epoll` and `poll` to be redirected too.
