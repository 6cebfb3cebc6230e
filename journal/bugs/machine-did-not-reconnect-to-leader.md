# A machine's chunk servers did not reconnect to the leader (not reproduced)

Seen once on [many machines](../many-machines.md), on a machine whose tunnels were faulty.

**Tried,** with three metadata servers, three chunk servers and a client as real processes in a network namespace. `nft` dropped every packet of their established connections to the leader,
in both directions and for good, while new connections worked.

| Case | The client is served after | All chunk servers are live after |
|---|---|---|
| established connections only, two runs | 6.2 and 6.1 s | 11.6 s |
| new connections too for 25 s, counted from their return | 47 ms | 1.0 s |

The leader stayed the same. Each side gives up a connection whose bytes are not acknowledged. Behind a tunnel or proxy that acknowledges them, a chunk server waits 60 s and a
client 30 s, as for a paused leader. That is longer than the 15 s after which that run declared servers dead, and is the likely explanation. The default of `dead.server.timeout` is longer.
