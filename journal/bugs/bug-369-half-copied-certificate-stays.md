# Bug 369: a node that got its new certificate before its key refused all HTTPS

Found by the tester of the operator's tools (a model).

## How it showed

After `rotate certificates --renamed`, `tls.pem` was copied 2 s before `tls.key`. The node failed every connection from then on.

## Cause

It took a pair that did not fit, and did not watch `tls.key`.

## Fix

Such a pair is refused, so the node keeps its old one and looks again. The same check no longer fails on another authority's RSA certificate in `ca.pem`.

## Test

`NodeKeysTest.aCertificateWaitsForItsKey`, seen to fail without the fix.

## Scripts

`half-copied-certificate-stays`.

## Cost

None.
