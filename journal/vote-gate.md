# Vote gate

## Problem

Raft assumes that a member never forgets. If A and B commit an entry while C is down, A stops, and B returns with an
empty or old disk, then B and C elect a leader that erases the entry. JRaft has no defence. The starting rule was: on
every start, ask enough members to overlap every majority, and take their greatest term and log position as floors.

## Where the starting rule was not enough

These came from reasoning about simultaneous starts. `VoteGateTest` has a row for each of the first three.

1. **Two damaged members vouch for each other.** Each answers "empty", both gates open, and the lagging third member
   wins. So a member that knows it lost state says so, and does not count. The knowledge must survive a restart, or
   the second start sees a valid empty log: hence the `incomplete` marker.
2. **That alone deadlocks a full restart with one damaged member**, because the two healthy members each need its
   answer. The damaged member can open first, on their answers. It then reports its floors in place of what it forgot,
   and counts.
3. **Two old disks out of five** each collect three answers from the other and from the two lagging members, ahead of
   the one current member that is merely slower. Requiring all four answers would make every cold start wait for all
   five machines. Chosen: three answers from open gates suffice at once; a quorum that includes a closed gate waits
   2 s for the rest.
4. **A wiped disk looks like a first start.** Blank members count only if every member has answered and no term has
   begun.
5. **Dropping appends below the term floor can last forever.** With five members the floor may come from a failed
   candidate that has since died, while the leader continues in a lower term. The gate answers with the floor term, as
   a member in that term would, and the leader steps down.
6. **The log floor may be an uncommitted entry of a member that then dies.** The gate is open and nobody can be
   elected. That wait has its own alert, and a second override drops the floor.

## Rejected

- Gating only after detected damage: no outage when one of three is down and another restarts, but blind to old disks.
- Treating a torn tail as lost state: a power loss on all members would then need an operator.
- Keeping the valid prefix of a damaged log: it saves one refill, and adds a third kind of state to reason about.

## A forgotten grant that only the leader knows

With five members, B acknowledges an entry to leader A, loses its disk, and opens its gate on the answers of C, D and E,
which lack the entry. Then C acknowledges it, A commits with {A, B, C}, and {B, D, E} can elect a leader without it. The
same order of votes gives two leaders in one term. This was first only documented as a limit. It is a real loss:
`forgottenAcknowledgementDoesNotCompleteMajority` lost an acknowledged entry on its first run.

| Option | Verdict |
|---|---|
| Require all four answers | One dead machine blocks every restart, which is why five are run at all. |
| Let grants expire, and make the gate wait longer | Safety would depend on clocks, and a suspended VM's clock stops. |
| The leader steps down at every restart of a follower | A failover per restart. |
| Hold each acknowledgement until a majority has arrived | Delays commits when followers' batches end at different indexes. |
| Vectors of boot ids in every response | Random ids have no order, and the vector is lost when its holder restarts. |
| **One restart token per member** | Chosen. |

A member's token changes when it starts, and before it answers a new boot id. C's late grant thus always carries a token
that A has not seen. A then counts nothing until the senders of its undecided grants have answered again with the same
boot id. Nothing is stored, and the cost is one repeated round trip after each restart.
