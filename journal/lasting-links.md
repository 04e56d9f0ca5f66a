# Links that outlive their connections

## The problem

A link was one TCP connection, and a broken halo link was one recovery of the whole run. With one reset every 2 s among 8 nodes, a run kept 44% of its speed.
512 nodes have some 13,000 halo links. A message that vanished on a live connection hung the run, because the leader's watch for stalls waits while anything is in flight.

## The design

A sender numbers what it sends, and keeps it until a receipt covers it. After a connection has ended it dials again, asks how far the receiver got, and sends the rest.
`net/resending.py` has the rules. Agents' links and the simulation use all of it. Halo links use its `Patience`, and count their blocks in `board/links.pxi`, without the GIL.

| A connection ends by | The link | Why |
|---|---|---|
| a reset, an end of file, a TLS error, or a gap in the numbers | dials again at once, and then after growing pauses | |
| 2 s without a receipt, although TCP has delivered every byte | the same, and doubles that wait | The other side may only be slow. |
| a refusal | breaks | The process is gone. A killed node was evicted after 80 ms. |
| a timeout, or no route | breaks | TCP has tried for 4 s already. A second try would double the time to resolve a cut between two nodes. |
| any cause, eight times in a row with no progress | breaks | A path that resets every connection is a cut. The pauses add up to 3.2 s. |

TLS cannot lose one message and deliver the next. What can happen is that something on the path acknowledges bytes and passes none on, and only a missing answer shows that.
Vaults and the link to the leader already repeated their requests on a new connection, so they needed only a limit for the answer, and no numbers.

## What the sender keeps

| Option | Outcome |
|---|---|
| Trust TCP's acknowledgements | Wrong: a reset also drops what the other kernel has acknowledged and the process has not read. |
| Copy the bytes into a ring as large as the socket buffers | It needs no receipts, but one more copy of every halo, and megabytes for each link. Not built. |
| Use the acknowledgements of flow control | A node withholds those on purpose, and never sends one for the last megabyte. Not built. |
| A receipt for every batch | One more write on the receiving core, just when a worker waits for it. Not built. |
| **Keep the block itself, and ask for a receipt every 256 KB or 50 ms** | Chosen. |

So a sender keeps what is in the socket buffers, and 256 KB more. A kept block stays on its pile, so flow control sees it. While a board is short of memory, every batch asks for a receipt.
A receipt cannot ring the sender's bell, so the sender looks after 60 ms, or after 1 ms if it holds much.

Several links may serve one pair of boards, so each counts for itself. The receiver's count is final only once the thread of the old connection has let go, so a new connection first shuts the old one down.

## Across generations

A generation's blocks are of no use to the next, but its connections are. A link ends with an empty batch, and the next link to that node begins with a new hello on the same connection.
A link that has not ended 0.25 s after its generation is cut off, since it keeps the old board's memory. We did not measure this apart: it saves a node up to 52 handshakes in a recovery.

## Measurements

With one reset every 2 s among 8 nodes, in steps of 6 s, the run kept 100% of its speed through 40 resets, with no recovery. That is one run.

Without faults, on two nodes of one core of a busy machine, 0.7.0 and this design ran in turn. These are microseconds for a timestep or a hop.

| Load | 0.7.0 | With receipts |
|---|---|---|
| `md`, 864 atoms | 277, 297, 253 | 312, 292, 291 |
| `md`, 32,000 atoms | 5,827, 5,651, 5,833 | 6,125, 4,812, 5,483 |
| A hop of 1 KB | 49, 51, 51 | 57, 45, 45 |
| A hop of 100 KB | 179, 191, 148 | 194, 193, 199 |
| A hop of 1 MB | 1,685, 1,511, 1,517 | 1,299, 1,666, 1,526 |

## What went wrong

At first an agent sent all unconfirmed parcels again without asking, which saves a round trip. On a path that reset each connection after 300 KB, the receipts were lost with it.
The sender repeated the same first parcels, saw no progress, and gave up. It now asks first, as halo links did from the start.

## What is left

A path that swallows the bytes of a TLS handshake is found only by the handshake's limit of 60 s. A vault's limit covers only its wait for a message, and not its handshake: [such a run waits for good](bugs/swallowed-handshake-holds-a-run.md).
