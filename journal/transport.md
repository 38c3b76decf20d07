# Calls between nodes

**In short.** Nodes call each other through a small protocol of our own on Netty, which needs less processor time than gRPC.

## The problem
On the freight night at scale 1, a worker spent more than half as much CPU on its virtual threads and I/O thread as on operators,
and the coordinator and the catalog spent theirs on little else. The profiles were flat: HPACK, streams, interceptors, buffer
pools, and the compilers at work on all of that. Stowage used nothing of gRPC but unary calls, deadlines and cancellation, with one
stream for backups.

## gRPC against calls of our own on Netty
Four workers on four shared cores, the same 80 jobs three times after a start, without an ahead-of-time cache. CPU seconds, two
runs of each, alternating. The commits are "Replace gRPC by calls of our own on Netty" and its parent. The machine's load was
about 100, which swells every figure; operators, which did not change, show the noise.

| | First 80: gRPC | Netty | Third 80: gRPC | Netty |
|---|---|---|---|---|
| Workers' I/O threads | 14.5, 14.4 | 7.9, 8.0 | 6.1, 6.4 | 3.7, 3.7 |
| Workers' virtual threads | 29.4, 31.7 | 22.3, 22.5 | 14.1, 14.6 | 11.1, 11.6 |
| Workers' compilers | 43.6, 51.9 | 39.0, 38.0 | 7.3, 12.3 | 9.2, 8.2 |
| Operators | 56.7, 58.1 | 57.2, 57.2 | 26.1, 26.5 | 25.2, 25.8 |
| Coordinator | 21.8, 22.6 | 17.7, 18.7 | 8.4, 8.9 | 7.3, 7.3 |
| Three catalog members | 22.1, 22.7 | 12.6, 13.2 | 8.4, 9.6 | 5.9, 6.3 |

The catalog gained most, since Ratis's messages go the same way.

## What had to be built again
- **Fairness between calls.** With whole messages in a row, 32 MB of rows would hold a ping up for 2.6 s at 100 Mbit/s, and a busy
  worker would be taken for silent. So long frames go in fragments of 64 KB, and short ones between them. That also keeps the
  memory outside the heap at a fragment or two for each connection. This was reasoned, and a test checks it; it was not seen to
  fail first.
- **Addressing a particular worker.** A header used to say which worker a call was for. Now a worker's service has the worker's
  name, so a call to an address that another node has taken over finds no method.
- **The backup's stream** became pages of a file.
- **The simulation's shim** now replaces only one method, which sends bytes, and needs one class fewer.

Blocking sockets on virtual threads would need no library at all. They were not tried: a caller must never block on a frozen peer,
so each connection would need a writer thread besides its reader, which is more hand-offs than Netty's and not fewer.
