# Power cuts, lost racks and hundreds of machines

## The questions

One machine cannot answer these. Its nodes share a page cache, which a kill does not empty, and it holds neither 190 million atoms nor 1,000 nodes.

1. Do `md` and a script's gang give the bytes of a calm run after every machine loses its unsynced writes, and after a rack is lost? Six machines in three racks can tell.
2. Does one `md` run work on several hundred machines, and keep its bytes when a rack is lost?
3. Do 190 million atoms take the time and the memory for each atom that 19 million take? That needs about 30 machines of 32 GB.
4. On those machines, how busy are 1,000 nodes with sleeping tasks, and how long is the gap when a machine of 512 nodes fails?
