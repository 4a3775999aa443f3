# Bug 370: a link that broke in its handshake was not dialled again for 10 s

Found by the tester who checked a record against every promise (a model).

## How it showed

For 1.5 s, links were reset so that only the accepting end learned of it. The group had no leader for 8.6 to 8.9 s after the network had healed.

## Cause

The dialler's greeting had been acknowledged, so it sent nothing more, and waited out the handshake's 10 s.

## Fix

The kernel probes the peer each second until the link is made. A shorter timeout would have starved cold nodes.

## Test

`DialTest` checks the socket's options, and was seen to fail without the fix. Only the script can lose packets.

## Scripts

`cut-handshake-stalls-group`.

## Cost

None. It needs Linux, as the limit on a link's silence does.
