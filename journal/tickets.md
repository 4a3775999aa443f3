# Tickets, in place of telling a proxy from a node

A client may report a refusal unsettled only if no other try of its request can run. Two fixes tried to tell that from the connection:
[its ends](bugs/bug-553-proxy-at-a-nodes-address.md), and then [the node's URL too](bugs/bug-640-equal-ends-on-two-machines.md). A transparent proxy that has both still made a client report
a refusal for an update that ran. And a container's published port counted as a proxy, so a group with no leader gave `outcome_unknown` there.

| Option | |
|---|---|
| Leave that proxy outside the promises | A known wrong answer, with a warning as its fix |
| Bind the refusal to the TLS session | Exact only with TLS |
| **Let the request run only once** | Chosen. Nothing is guessed about the path |

**The rule.** A connection gives out tickets, each of a random name and a count. A node takes a request that bears one only if it is that connection's newest, and
then gives the next with the reply. So of all copies of the request, anywhere, at most one is taken. A restart forgets every ticket, which refuses more, never less.
A client trusts a refusal only if it sent a ticket and got the next. The one thing asked of a proxy is to pass on `Stillframe-` headers, as tokens already need.

**On a shared connection** many updates are under way at once, so a client cannot wait for each next ticket. The rule is therefore that a ticket's count must rise, and the client counts on by itself. The reply names the
count after its request's own, which no cache can fake. A ticket could have named its stream instead, but Node does not tell a stream's number before its head has left. An update whose shared connection
ends is in doubt, even if the other end says that it never began: that word may be a proxy's.

**Its price** is one round trip before a connection's first update. An address that gives no ticket, or refuses one, is asked for none for ten minutes.
It also gains something: an update to a frozen node, on a new connection, is now known not to have left.

`transparent-proxy-resends` failed before for both clients.
