# A metadata server at another's old IP address counted as two members

**Found by** an independent, model-run test of the metadata servers. Two of five servers restarted, one on the other's
old IP address. The leader reached it under both names, and after a partition two leaders acknowledged edits.

**Cause.** JRaft compares a request's `peer_id` in its own request processors, which this transport bypasses. Probes named
no receiver, and all metadata servers have one certificate name. The vote gate and `set-members` (with `localhost:P` and
`127.0.0.1:P`) counted a server twice in the same way.

**Fix.** `MemberMessage.member_address` names the receiver of a request and the sender of a response. The header of the
call already named the cluster. A receiver refuses a request for another member, and takes the name from `peer_id` if an
earlier release sent it. A sender fails a response of another member, and reconnects at most once per second. An earlier
release does not name itself, so its boot id counts only for the first address that reached it.

**Cost.** One new wire field, which earlier releases ignore. A member must be spelled in the member list as in its own
`address` setting. The probes of a server that is not upgraded yet can still be misdirected.

**Test.** `MemberIdentityTest`, with senders and receivers of both releases.
