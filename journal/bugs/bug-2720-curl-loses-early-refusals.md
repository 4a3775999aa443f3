# Bug 2720: over HTTP/2, curl lost the refusal of a long request

Found by a tester (a model), who tried the limits of HTTP/1.1 over HTTP/2. It was never released.

## How it showed

With TLS, curl now chooses HTTP/2. Given a body of 3 MB, or one of 300 kB and a wrong key, curl 7.88.1 printed `Stream error in the HTTP/2 framing layer` in place of the 413 or the 401.
That happened in 38 of 40 tries. The caller could then tell neither what was wrong, nor that the update had not run.

## Cause

A node that refused a request by its head sent `RST_STREAM(NO_ERROR)` just behind the reply, to stop the upload. RFC 9113 allows that, but this curl then drops the reply.

## Fix

The reset waits until the request is a second or two old, and is left out if the client has ended the stream by then. All 40 tries now show the refusal.
To send none would not do: [curl 8.10 then waits for it](https://github.com/curl/curl/issues/15316). That version was not tried here.

## Test

`Http2ServerTest.anOversizedBodyIsRefusedAndTheRestOfItIsNotWanted` asserts that the reset comes, but not with the reply.
